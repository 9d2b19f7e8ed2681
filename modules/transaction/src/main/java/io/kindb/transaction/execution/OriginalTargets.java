package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.transaction.TargetFilter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a statement found in the attempt that waited for a lock. A later attempt reads a
 * new snapshot, and must not update or delete the rows that the lock's holder has inserted.
 *
 * <p>A row is <i>unknown</i> if that attempt did not find it and it is newer than that snapshot. It
 * is skipped if the attempt had found all its targets. Otherwise it may be an updated target too:
 * it is refused after a possible primary-key update, and else accepted.
 */
final class OriginalTargets {
  /** A lineage has 24 bits. With more pairs of known and unknown rows, a match proves no move. */
  private static final long MAX_LINEAGE_PAIR_COUNT = 64;

  private final LongSet creationStamps = new LongOpenHashSet(1);
  private final LongSet lineages = new LongOpenHashSet(0);

  /** The catalog of the attempt that waited, or null before {@link #freezeTargets}. */
  private @Nullable Schema schema;

  private long timestamp;

  /** The table of the first scan, if that has found all its targets. Otherwise 0. */
  private int completeTableId;

  private int scanCount;
  private boolean refusesUnknownRows;
  private boolean hasAwaitedSchemaChange;

  void beginAttempt() {
    scanCount = 0;
    if (schema == null) {
      creationStamps.clear();
      completeTableId = 0;
    }
  }

  /** Makes the current attempt the original one, unless an earlier attempt is. */
  void freezeTargets(Schema attemptSchema, long snapshotTimestamp) {
    if (schema == null && snapshotTimestamp != 0) {
      schema = attemptSchema;
      timestamp = snapshotTimestamp;
      creationStamps.forEach(stamp -> lineages.add(Row.getLineage(stamp)));
    }
  }

  boolean isFrozen() {
    return schema != null;
  }

  /** Records why an attempt's body has failed. */
  void recordFailure(RetryException.Reason reason) {
    refusesUnknownRows |= schema != null && reason == RetryException.Reason.KEY_CONFLICT;
    // The rows that the holder of a table lock inserts must not be skipped.
    if (reason == RetryException.Reason.SCHEMA_CHANGING) {
      hasAwaitedSchemaChange |= schema != null;
    }
  }

  void recordRow(Row row) {
    if (schema == null || row.version() <= timestamp) {
      creationStamps.add(row.creationStamp());
    }
  }

  TargetFilter createFilter(TableSchema table) {
    boolean isFirstScan = scanCount++ == 0;
    return (rows, isComplete) -> {
      rows.forEach(this::recordRow);
      if (schema == null && isFirstScan && isComplete) {
        completeTableId = table.getId();
      }
      return acceptsAllRows(table)
          ? List.of()
          : listUnknownRows(rows, isFirstScan && completeTableId == table.getId());
    };
  }

  /** A rewritten table has a new id, and its rows have new stamps. */
  private boolean acceptsAllRows(TableSchema table) {
    TableSchema original = schema == null ? null : schema.findTable(table.getId());
    return original == null || hasAwaitedSchemaChange;
  }

  private List<Integer> listUnknownRows(List<Row> rows, boolean canSkip) {
    var unknownIndexes = new ArrayList<Integer>();
    boolean hasLineageMatch = false;
    for (int index = 0; index < rows.size(); index++) {
      long stamp = rows.get(index).creationStamp();
      if (creationStamps.contains(stamp)) {
        continue;
      }
      if (lineages.contains(Row.getLineage(stamp))) {
        hasLineageMatch = true;
      } else {
        unknownIndexes.add(index);
      }
    }
    long pairCount = (long) lineages.size() * unknownIndexes.size();
    if (canSkip
        ? hasLineageMatch && pairCount > MAX_LINEAGE_PAIR_COUNT
        : refusesUnknownRows && !unknownIndexes.isEmpty()) {
      throw new RetryException(RetryException.Reason.KEY_CONFLICT)
          .toSqlException()
          .withField(
              SqlException.Field.DETAIL,
              "A matching row may have been inserted while the statement waited for a row lock.");
    }
    return canSkip ? unknownIndexes : List.of();
  }
}
