package io.kindb.partition.leader.admission;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.cascade.CascadeExecutor;
import io.kindb.partition.leader.cascade.EntryPage;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.replication.Replica;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;

/** Answers the requests that count or list a cascade's steps, or that change its permit. */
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

  public Promise<PartitionResponse> listChildEntries(PartitionRequest.ListChildEntries request) {
    return leadership.storage.readWithoutBlocking(storage -> readChildEntries(storage, request));
  }

  private PartitionResponse readChildEntries(
      StorageReader storage, PartitionRequest.ListChildEntries request) {
    var entryKeysByPrefix = new ArrayList<List<byte[]>>(request.prefixes().size());
    int remainingCount = request.limit();
    for (byte[] prefix : request.prefixes()) {
      byte[] endKey = Bytes.computePrefixEnd(prefix);
      EntryPage page = EntryPage.read(storage, prefix, endKey, remainingCount);
      var entryKeys = new ArrayList<>(page.entryKeys());
      // The outcome of an acknowledged insert may still wait for a log entry.
      entryKeys.addAll(leadership.pendingWrites.listKeys(prefix, endKey, Long.MAX_VALUE));
      for (byte[] entryKey : entryKeys) {
        remainingCount -= Math.ceilDiv(entryKey.length, Keys.MAX_SHORT_KEY_LENGTH);
      }
      if (page.hasMore() || remainingCount <= 0) {
        break;
      }
      entryKeysByPrefix.add(entryKeys);
    }
    return new PartitionResponse.ChildEntries(entryKeysByPrefix);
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
