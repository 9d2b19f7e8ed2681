package io.kindb.partition.leader.admission;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.cascade.CascadeExecutor;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;

/** Answers the requests that count a cascade's steps, or that change its permit. */
public final class AdmissionHandler {
  private final Leadership leadership;
  private final CascadeExecutor executor;
  private final CascadePermitTable permitTable;

  public AdmissionHandler(Leadership leadership, CascadeExecutor executor) {
    this.leadership = leadership;
    this.executor = executor;
    permitTable =
        leadership.term == Replica.FIRST_ELECTED_TERM
            ? CascadePermitTable.createForFirstLeader(leadership.getMonotonicMillis())
            : new CascadePermitTable(leadership.getMonotonicMillis());
  }

  public void handleTick() {
    permitTable.pollOverdueHolders(leadership.getMonotonicMillis()).forEach(this::removeIfReleased);
  }

  public Promise<PartitionResponse> countChildren(PartitionRequest.CountChildren request) {
    return ChildCounter.countChildren(leadership, request).map(count -> count);
  }

  /** A deposed leader has missed the grants of its successor. */
  public Promise<PartitionResponse> updatePermit(PartitionRequest.UpdateCascadePermit update) {
    if (!permitTable.updatePermit(update, leadership.getMonotonicMillis())) {
      return Promise.of(new PartitionResponse.TimedOut());
    }
    return update.action() == PartitionRequest.UpdateCascadePermit.Action.ACQUIRE
        ? leadership.confirmResponse(PartitionResponse.DONE)
        : Promise.of(PartitionResponse.DONE);
  }

  public Promise<PartitionResponse> sampleEntries(PartitionRequest.SampleEntries request) {
    return leadership
        .storage
        .readWithoutBlocking(
            storage -> storage.scanKeys(request.startKey(), request.endKey(), request.limit()))
        .map(keys -> new PartitionResponse.EntrySample(keys.size(), request.selectKeys(keys)));
  }

  private void removeIfReleased(CascadePermitTable.OverdueHolder holder) {
    executor
        .confirmPermitRelease(holder.age(), holder.partitionId())
        .onValue(
            isReleased -> {
              if (isReleased) {
                permitTable.removeHolder(holder);
              }
            });
  }
}
