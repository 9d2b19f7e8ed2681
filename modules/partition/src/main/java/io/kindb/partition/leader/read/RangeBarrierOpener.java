package io.kindb.partition.leader.read;

import io.kindb.catalog.KeyCodec;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.lock.RangeBarriers;
import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.read.SnapshotView;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.storage.NonBlockingReader;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Answers {@link PartitionRequest.OpenRanges}. It waits for no commit, so barriers cannot deadlock.
 * The response needs no confirmation of the leader, since that of the close covers it.
 *
 * @param commits lists the commits that have arrived, and whose timestamps are not known yet
 */
public record RangeBarrierOpener(
    Leadership leadership, CatalogFence fence, Supplier<List<UndecidedCommit>> commits) {
  /** {@code requestedWrites} is empty once the commit has voted, and so has pending writes. */
  public record UndecidedCommit(
      LockOwner owner, int[] participantIds, List<Write> requestedWrites) {}

  public Promise<PartitionResponse> openBarrier(PartitionRequest.OpenRanges request) {
    return openBarrier(request, leadership.storage.openReader());
  }

  private Promise<PartitionResponse> openBarrier(
      PartitionRequest.OpenRanges request, NonBlockingReader storage) {
    if (!leadership.isActive()) {
      return Promise.of(leadership.createNotLeader());
    }
    var storedPages = new ArrayList<PartitionResponse.Page>();
    for (PartitionRequest.Scan scan : request.scans()) {
      PartitionResponse refusal = fence.findReadRefusal(scan);
      if (refusal != null) {
        return Promise.of(refusal);
      }
      storedPages.add(scanStoredEntries(storage, scan));
    }
    return storage.hasMisses()
        ? storage.loadMisses().then(_ -> openBarrier(request, storage))
        : Promise.of(reportCommits(request, storedPages));
  }

  private PartitionResponse reportCommits(
      PartitionRequest.OpenRanges request, List<PartitionResponse.Page> storedPages) {
    RangeBarriers.Barrier barrier =
        leadership.rangeBarriers.openBarrier(request.id(), request.timeoutMillis());
    List<KeySpan> spans =
        request.scans().stream().map(scan -> new KeySpan(scan.startKey(), scan.endKey())).toList();
    barrier.addRanges(request.rowKeys(), spans);

    var pendingOwners = new ArrayList<LockOwner>(0);
    for (KeySpan span : spans) {
      collectOwners(span.startKey(), span.endKey(), pendingOwners);
    }
    for (byte[] key : request.rowKeys()) {
      collectOwners(key, Bytes.computeSuccessor(key), pendingOwners);
    }
    var participantIds = new IntRBTreeSet();
    var requestedWrites = new ArrayList<Write>(0);
    for (UndecidedCommit commit : commits.get()) {
      if (pendingOwners.contains(commit.owner) || barrier.conflictsWith(commit.requestedWrites)) {
        barrier.recordReport(commit.owner);
        requestedWrites.addAll(commit.requestedWrites);
        participantIds.addAll(
            ParticipantLists.isWide(commit.participantIds)
                ? IntList.of(KeyCodec.ANY_PARTITION)
                : IntList.of(commit.participantIds));
      }
    }
    var pages = new ArrayList<PartitionResponse.Page>(spans.size());
    for (int index = 0; index < spans.size(); index++) {
      pages.add(
          addUnappliedEntries(request.scans().get(index), storedPages.get(index), requestedWrites));
    }
    return new PartitionResponse.RangesOpened(
        barrier.getToken(), participantIds.toIntArray(), pages);
  }

  private void collectOwners(byte[] startKey, byte[] endKey, List<LockOwner> owners) {
    leadership.pendingWrites.collectOwners(startKey, endKey, Long.MAX_VALUE, owners);
  }

  /** The page of a scan of rows is empty and unfinished. */
  private static PartitionResponse.Page scanStoredEntries(
      NonBlockingReader storage, PartitionRequest.Scan scan) {
    if (!(scan instanceof PartitionRequest.ScanEntries entries)) {
      return new PartitionResponse.Page(0, 0, List.of(), List.of(), /* hasMore= */ true);
    }
    return SnapshotView.scanStoredEntries(storage, entries);
  }

  private PartitionResponse.Page addUnappliedEntries(
      PartitionRequest.Scan scan, PartitionResponse.Page stored, List<Write> requestedWrites) {
    if (!(scan instanceof PartitionRequest.ScanEntries entries)) {
      return stored;
    }
    var span = new KeySpan(scan.startKey(), scan.endKey());
    List<byte[]> keys =
        leadership.pendingWrites.listKeys(scan.startKey(), scan.endKey(), Long.MAX_VALUE);
    for (Write write : requestedWrites) {
      if (write instanceof Write.PutEntry(byte[] key) && span.containsKey(key)) {
        keys.add(key);
      }
    }
    return SnapshotView.addEntries(stored, keys, entries);
  }
}
