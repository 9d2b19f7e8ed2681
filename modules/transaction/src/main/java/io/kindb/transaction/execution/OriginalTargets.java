package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The rows that an UPDATE or DELETE has selected at one snapshot. An attempt at a later snapshot
 * writes only those, which it identifies by their whole creation stamps. Lineages can collide, so
 * they only exclude rows.
 */
final class OriginalTargets {
  private final LongSet creationStamps = new LongOpenHashSet(1);
  private final LongSet lineages = new LongOpenHashSet(0);
  private int tableId;
  private boolean complete;

  void addRow(TableSchema table, Row row) {
    tableId = table.getId();
    creationStamps.add(row.creationStamp());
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

  private boolean containsLineage(Row row) {
    if (lineages.isEmpty()) {
      creationStamps.forEach(stamp -> lineages.add(Row.getLineage(stamp)));
    }
    return lineages.contains(Row.getLineage(row.creationStamp()));
  }

  /** The key stamp of a rewrite's copy is the creation stamp of its source. */
  boolean containsRow(TableSchema table, Row row) {
    return creationStamps.contains(row.creationStamp())
        || (table.getId() != tableId && creationStamps.contains(row.keyStamp()));
  }
}
