package io.kindb.partition.leader;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import java.util.List;

/** One step at its row, with the result of its evaluation. */
final class RowStep {
  private static final int SEEK_COST = 2;

  final StepRun run;
  final Edge edge;
  final long referenceId;
  final byte[] rowKey;

  PartitionResponse.StepStatus status = PartitionResponse.StepStatus.DONE;
  boolean changedRow;

  /** The descendants that were changed in the same log entry. */
  int localRowCount;

  /** The entries that were read for each range of the tombstone that the step creates. */
  List<EntryPage> firstPages = List.of();

  private final int index;

  RowStep(StepRun run, int index, Edge edge, long referenceId, byte[] rowKey) {
    this.run = run;
    this.index = index;
    this.edge = edge;
    this.referenceId = referenceId;
    this.rowKey = rowKey;
  }

  boolean deletesRow() {
    return edge.getDeleteBehavior() == DeleteBehavior.CASCADE;
  }

  /** Returns the work of the evaluation, in point reads. Each child range takes a seek. */
  int getCost() {
    return computeCost(edge);
  }

  static int computeCost(Edge edge) {
    boolean deletesRow = edge.getDeleteBehavior() == DeleteBehavior.CASCADE;
    return 1 + (deletesRow ? SEEK_COST * edge.getChild().getChildEdges().size() : 0);
  }

  boolean isCreatorOf(Tombstone tombstone) {
    byte[] entryKey = tombstone.creatorEntryKey();
    return entryKey.length > 0
        && Keys.getRelationId(entryKey) == edge.getForeignKey().reverseIndexId()
        && Keys.getReferenceId(entryKey) == referenceId;
  }

  void finish(long descendantCount) {
    run.finishStep(index, status, descendantCount + localRowCount + (changedRow ? 1 : 0));
  }
}
