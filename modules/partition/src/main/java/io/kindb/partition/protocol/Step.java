package io.kindb.partition.protocol;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;

/** What the child's partition needs of one reverse-index entry under a tombstone. */
public record Step(int foreignKeyId, long referenceId, byte[] primaryKey) {
  private static final int SEEK_COST = 2;

  /** Returns the work of a step on {@code edge}, in point reads. Each child range takes a seek. */
  public static int computeCost(Edge edge) {
    boolean deletesRow = edge.getDeleteBehavior() == DeleteBehavior.CASCADE;
    return 1 + (deletesRow ? SEEK_COST * edge.getChild().getChildEdges().size() : 0);
  }

  public static boolean mayCreateTombstone(Edge edge) {
    return edge.getDeleteBehavior() == DeleteBehavior.CASCADE && edge.getChild().hasCascadeSteps();
  }

  public static Step forEntry(int foreignKeyId, byte[] entryKey) {
    return new Step(foreignKeyId, Keys.getReferenceId(entryKey), Keys.getPrimaryKey(entryKey));
  }
}
