package io.kindb.partition.leader.cascade;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.Tombstone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step at its row, with the result of its evaluation. */
final class RowStep {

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

  /** Runs once, when the step has finished or begun to wait. */
  @Nullable Runnable resultListener;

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

  /** Returns the length of the row that a SET NULL of {@code storedValue} writes. */
  int estimateWrittenLength(byte[] storedValue) {
    return edge.getChild().getRowCodec().estimateUpdatedLength(storedValue);
  }

  RowLockMode getLockMode() {
    return deletesRow() ? RowLockMode.DELETE : RowLockMode.UPDATE;
  }

  int getCost() {
    return Step.computeCost(edge);
  }

  /**
   * Two foreign keys can share a reverse index, so an entry alone does not identify a step. With
   * the depth, a step waits only for a tombstone below its sender, and no wait forms a cycle.
   */
  boolean isCreatorOf(Tombstone tombstone) {
    return tombstone.cascadeId().equals(run.request.cascade().id())
        && tombstone.depth() == run.request.depth()
        && isStepOf(tombstone.creatorEntryKey());
  }

  /**
   * Returns whether the row of {@code tombstone} was deleted while it held this step's reference.
   */
  boolean leadsTo(Tombstone tombstone) {
    return deletesRow()
        && (isStepOf(tombstone.creatorEntryKey())
            || tombstone.keptEntryKeys().stream().anyMatch(this::isStepOf));
  }

  private boolean isStepOf(byte[] entryKey) {
    return entryKey.length > 0
        && Keys.getRelationId(entryKey) == edge.getForeignKey().reverseIndexId()
        && Keys.getReferenceId(entryKey) == referenceId;
  }

  /** Forgets an evaluation whose writes were discarded. */
  void resetResult() {
    status = PartitionResponse.StepStatus.DONE;
    changedRow = false;
    localRowCount = 0;
    firstPages = List.of();
  }

  /** Returns the rows that the step's own log entry has changed. */
  int getChangedRowCount() {
    return localRowCount + (changedRow ? 1 : 0);
  }

  /** Reports that the step waits for a lock, or for its row's descendants. */
  void markWaiting() {
    run.markWaiting(index);
    notifyListener();
  }

  /** Reports that {@code cascade} may still have work below the row when the step finishes. */
  void addOverlap(CascadeAddress cascade) {
    status = PartitionResponse.StepStatus.OVERLAPPED;
    run.addOverlap(cascade);
  }

  void finish(long rowCount) {
    run.finishStep(index, status, rowCount);
    notifyListener();
  }

  /** Returns whether the step's request has been answered, so that its sender repeats the step. */
  boolean abandonIfAnswered() {
    if (run.response.isDone()) {
      notifyListener();
    }
    return run.response.isDone();
  }

  private void notifyListener() {
    Runnable listener = resultListener;
    resultListener = null;
    if (listener != null) {
      listener.run();
    }
  }
}
