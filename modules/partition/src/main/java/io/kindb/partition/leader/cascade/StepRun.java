package io.kindb.partition.leader.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Step;
import io.kindb.runtime.Promise;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One {@code ApplySteps} request, whose steps are taken in order into batches. */
final class StepRun {
  final PartitionRequest.ApplySteps request;
  final Schema schema;
  final Promise<PartitionResponse> response = new Promise<>();

  private final Iterator<Step> steps;
  private final PartitionResponse.StepStatus[] statuses;
  private final Set<CascadeAddress> overlaps = new LinkedHashSet<>(0);
  private @Nullable String failure;
  private int takenCount;
  private int unfinishedCount;
  private long rowCount;
  private int maxRowBytes;

  StepRun(PartitionRequest.ApplySteps request, Schema schema) {
    this.request = request;
    this.schema = schema;
    steps = request.steps().decodeSteps().iterator();
    unfinishedCount = request.steps().count();
    statuses = new PartitionResponse.StepStatus[unfinishedCount];
    Arrays.fill(statuses, PartitionResponse.StepStatus.PENDING);
  }

  /** The steps of an answered request are not started, since the sender repeats them. */
  boolean hasUntakenStep() {
    return takenCount < statuses.length && !response.isDone();
  }

  /**
   * Returns null, and finishes the step, if its foreign key no longer exists. The key was dropped
   * after the cascade had completed, so the step is a repetition.
   */
  @Nullable RowStep takeStep(int partitionId) {
    Step step = steps.next();
    Edge edge = schema.findEdge(step.foreignKeyId());
    if (edge == null) {
      finishStep(takenCount++, PartitionResponse.StepStatus.DONE, 0);
      return null;
    }
    byte[] rowKey = Keys.createRowKey(partitionId, edge.getChild().getId(), step.primaryKey());
    return new RowStep(this, takenCount++, edge, step.referenceId(), rowKey);
  }

  void finishStep(int index, PartitionResponse.StepStatus status, long changedRowCount) {
    rowCount += changedRowCount;
    setStatus(index, status);
  }

  void markWaiting(int index) {
    if (statuses[index] == PartitionResponse.StepStatus.PENDING) {
      setStatus(index, PartitionResponse.StepStatus.WAITING);
    }
  }

  /** Only a long poll awaits the steps that are waiting. */
  private void setStatus(int index, PartitionResponse.StepStatus status) {
    boolean settlesStep =
        request.longPoll()
            ? status != PartitionResponse.StepStatus.WAITING
            : statuses[index] != PartitionResponse.StepStatus.WAITING;
    statuses[index] = status;
    if (settlesStep && --unfinishedCount == 0) {
      respond();
    }
  }

  void recordTransactionRow(int sizeBytes) {
    maxRowBytes = Math.max(maxRowBytes, sizeBytes);
  }

  void addOverlap(CascadeAddress cascade) {
    overlaps.add(cascade);
  }

  void setFailure(RuntimeException exception) {
    failure = exception.toString();
  }

  void respond() {
    if (!response.isDone()) {
      response.complete(
          new PartitionResponse.StepResults(
              List.of(statuses), rowCount, List.copyOf(overlaps), maxRowBytes, failure));
    }
  }
}
