package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The rows that an UPDATE or DELETE has selected at one snapshot. An attempt at a later snapshot
 * writes only those, which it identifies by their whole creation stamps.
 */
final class OriginalTargets {
  /** A lineage has 24 bits, so it decides only this many pairs of a target and an unknown row. */
  private static final int MAX_IDENTIFYING_LINEAGE_COUNT = 64;

  private final LongSet creationStamps = new LongOpenHashSet(1);

  /** The creation stamps that a table rewrite gives the targets. */
  private final LongSet rewrittenStamps = new LongOpenHashSet(1);

  private final LongSet lineages = new LongOpenHashSet(0);
  private int tableId;
  private boolean complete;

  /** How many matching rows later attempts have skipped. */
  private long skippedRowCount;

  void addRow(TableSchema table, Row row) {
    tableId = table.getId();
    if (creationStamps.add(row.creationStamp())) {
      rewrittenStamps.add(Row.deriveStamp(row.key()));
    }
  }

  /** Records that there is no further target, and that each has qualified by its own values. */
  void recordCompletion() {
    complete = true;
  }

  boolean isComplete() {
    return complete;
  }

  /** Returns whether {@code row} is certainly no target, not even under a new primary key. */
  boolean excludesRow(Row row) {
    return complete && !containsLineage(row);
  }

  void recordSkippedRows(int rowCount) {
    skippedRowCount += rowCount;
  }

  /**
   * Returns whether a plain scan has found few targets and few other rows, and {@code row} has the
   * lineage of a target.
   */
  boolean hasLineageOf(Row row) {
    return complete
        && creationStamps.size() * (1 + skippedRowCount) <= MAX_IDENTIFYING_LINEAGE_COUNT
        && containsLineage(row);
  }

  private boolean containsLineage(Row row) {
    if (lineages.isEmpty()) {
      creationStamps.forEach(stamp -> lineages.add(Row.getLineage(stamp)));
    }
    return lineages.contains(Row.getLineage(row.creationStamp()));
  }

  /** Throws SQLSTATE 40001 unless {@code row} is certainly a target. */
  void checkRow(TableSchema table, Row row) {
    if (!creationStamps.contains(row.creationStamp())
        && (table.getId() == tableId || !rewrittenStamps.contains(row.creationStamp()))) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT)
          .toSqlException()
          .withField(
              SqlException.Field.DETAIL,
              "A matching row may have been inserted while the statement waited for a row lock.");
    }
  }
}
