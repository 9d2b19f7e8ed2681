package io.kindb.partition.protocol;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import org.jspecify.annotations.Nullable;

/** What the child's partition needs of one reverse-index entry under a tombstone. */
public record Step(int foreignKeyId, long referenceId, byte[] primaryKey) {
  /** A step costs 1 more for each such part of its row. */
  public static final int ROW_BYTES_PER_COST = 1_024;

  private static final int SEEK_COST = 2;

  /** Returns the work of a step on {@code edge}, in point reads. Each child range takes a seek. */
  public static int computeCost(Edge edge) {
    boolean deletesRow = edge.getDeleteBehavior() == DeleteBehavior.CASCADE;
    return 1 + (deletesRow ? SEEK_COST * edge.getChild().getChildEdges().size() : 0);
  }

  public static boolean mayCreateTombstone(Edge edge) {
    return edge.getDeleteBehavior() == DeleteBehavior.CASCADE && edge.getChild().hasCascadeSteps();
  }

  /**
   * Returns the row that a step on {@code edge} changes, or null if the row is absent or no longer
   * holds {@code referenceId}. Every way of applying a step starts here (I8).
   */
  public static @Nullable Row findTargetRow(
      Edge edge, byte[] rowKey, byte @Nullable [] storedValue, long referenceId) {
    Row row =
        storedValue == null ? null : edge.getChild().getRowCodec().decodeRow(rowKey, storedValue);
    return row != null && edge.getReverseIndex().confirmReference(referenceId, row) ? row : null;
  }

  public static Step forEntry(int foreignKeyId, byte[] entryKey) {
    return new Step(foreignKeyId, Keys.getReferenceId(entryKey), Keys.getPrimaryKey(entryKey));
  }
}
