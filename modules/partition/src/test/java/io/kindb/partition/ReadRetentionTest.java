package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSession;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read retains no row outside its response, and is counted while it waits for the disk. */
class ReadRetentionTest extends PartitionTestBase {
  private static final int ROW_COUNT = 3;

  private final List<WeakReference<byte[]>> readValues = new ArrayList<>();
  private Promise<Unit> load = Promise.done();

  @BeforeEach
  void insertRows() {
    for (long id = 1; id <= ROW_COUNT; id++) {
      commit(insertParent(ALONE, id, 10));
    }
    partition.storageDecorator = this::trackReads;
    partition.replaceLeader();
    readValues.clear();
  }

  @Test
  void prefixOfAPageReleasesTheOtherRows() {
    var page =
        new PartitionResponse.Page(
                0,
                0,
                List.of(getParentKey(1), getParentKey(2)),
                List.of(trackCopy(new byte[1]), trackCopy(new byte[1 << 20])),
                false)
            .getPrefix(1);

    assertThat(countRetainedValues()).isEqualTo(1);
    assertThat(page.values()).containsExactly(new byte[1]);
  }

  @Test
  void batchReleasesItsRowsWhileItWaitsForTheDisk() {
    load = new Promise<>();

    verifyReleaseDuringLoad(sendBatch().map(result -> result.responses().getFirst()));
  }

  @Test
  void singleReadReleasesItsRowsWhileItWaitsForTheDisk() {
    load = new Promise<>();

    verifyReleaseDuringLoad(partition.send(createScan(TAG, ReadTime.LATEST)));
  }

  @Test
  void readsThatExceedTheDiskQueueShareAreRefused() {
    load = new Promise<>();
    MemoryBudget budget = partition.getEventLoop().getMemoryBudget();
    long shareBytes = budget.getShareBytes(MemoryClass.DISK_QUEUE);

    List<Promise<PartitionResponse>> responses = sendScans(ReadTime.LATEST);

    long waitingCount = responses.stream().filter(response -> !response.isDone()).count();
    assertThat(waitingCount).isBetween(shareBytes / 2_048, shareBytes / 1_536);
    assertThat(budget.getUsage(MemoryClass.DISK_QUEUE).reservedBytes())
        .isBetween(waitingCount * 1_536, shareBytes);
    assertThat(responses.getLast().getValue()).isInstanceOf(PartitionResponse.Overloaded.class);

    load.complete(Unit.VALUE);
    partition.simulation.runFor(1);
    assertThat(responses)
        .filteredOn(response -> response.getValue() instanceof PartitionResponse.Page)
        .hasSize((int) waitingCount);
    assertThat(budget.getUsage(MemoryClass.DISK_QUEUE).reservedBytes()).isZero();
  }

  @Test
  void fullBacklogOfScansRefusesBatchesButNoLookupOrCascade() {
    load = new Promise<>();
    sendScans(ReadTime.LATEST);

    Promise<ReadBatch.Answers> answers = sendBatch();
    Promise<PartitionResponse> lookup =
        partition.send(
            new PartitionRequest.GetRows(TAG, ReadTime.LATEST, List.of(getParentKey(1))));
    Promise<PartitionResponse> cascadeScan =
        partition.send(createScan(new FenceTag(1, /* cascadeStep= */ true), ReadTime.LATEST));
    load.complete(Unit.VALUE);
    partition.simulation.runFor(1);

    assertThat(answers.getValue().responses()).hasSize(1).containsOnlyNulls();
    assertThat(decodeValue(getParentKey(1), lookup.getValue())).isEqualTo(10L);
    assertThat(cascadeScan.getValue()).isInstanceOf(PartitionResponse.Page.class);
  }

  @Test
  void pinnedReadsThatExceedTheDiskQueueShareAreRefused() {
    partition.call(new PartitionRequest.Pin(7, commit(updateParent(ALONE, 1, 11))));

    List<PartitionResponse> responses =
        partition.simulation.await(Promise.all(sendScans(new ReadTime.Pinned(7))));

    assertThat(responses.getFirst()).isInstanceOf(PartitionResponse.Page.class);
    assertThat(responses.getLast()).isInstanceOf(PartitionResponse.Overloaded.class);
    assertThat(partition.simulation.await(partition.send(createScan(TAG, new ReadTime.Pinned(7)))))
        .isInstanceOf(PartitionResponse.Page.class);
  }

  /** Sends more scans at once than the share of 640 kB admits. */
  private List<Promise<PartitionResponse>> sendScans(ReadTime time) {
    var envelope = new PartitionRequest.Envelope(1, createScan(TAG, time));
    Messenger messenger = partition.getEventLoop().getMessenger();
    List<Promise<PartitionResponse>> responses =
        Stream.generate(() -> messenger.call(PartitionRequest.SERVICE, 1, 0, envelope, 60_000))
            .limit(1_000)
            .toList();
    partition.simulation.runFor(1);
    return responses;
  }

  private Promise<ReadBatch.Answers> sendBatch() {
    var item = new ReadBatch.Item(1, 0, createScan(TAG, ReadTime.LATEST));
    var batch = new ReadBatch(List.of(item), List.of(), /* allowsFollowerConfirmation= */ false);
    return partition.getEventLoop().getMessenger().call(ReadBatch.SERVICE, 1, 1, batch, 1_000);
  }

  private void verifyReleaseDuringLoad(Promise<PartitionResponse> response) {
    partition.simulation.runFor(1);
    assertThat(response.isDone()).isFalse();
    assertThat(readValues).hasSize(ROW_COUNT);
    assertThat(countRetainedValues()).isZero();

    load.complete(Unit.VALUE);
    partition.simulation.runFor(1);
    assertThat(((PartitionResponse.Page) response.getValue()).values()).hasSize(ROW_COUNT);
  }

  private static PartitionRequest.ScanRows createScan(FenceTag tag, ReadTime time) {
    return new PartitionRequest.ScanRows(
        tag,
        time,
        Keys.createRelationPrefix(1, TestPartition.PARENTS),
        Keys.createRelationPrefix(1, TestPartition.PARENTS + 1),
        /* descending= */ false,
        /* limit= */ 10,
        /* maxBytes= */ 1 << 10);
  }

  private long countRetainedValues() {
    System.gc();
    return readValues.stream().filter(reference -> !reference.refersTo(null)).count();
  }

  /** A store on disk also returns a new array for each read. */
  private byte[] trackCopy(byte[] value) {
    byte[] copy = value.clone();
    readValues.add(new WeakReference<>(copy));
    return copy;
  }

  private StorageSession trackReads(StorageSession session) {
    return (StorageSession)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {StorageSession.class},
            (_, method, arguments) ->
                method.getName().equals("openReader")
                    ? new TrackingReader(session)
                    : method.invoke(session, arguments));
  }

  /** Tracks the values of scans, and reports a miss until {@code load} is done. */
  private final class TrackingReader implements NonBlockingReader {
    private final StorageReader storage;

    TrackingReader(StorageReader storage) {
      this.storage = storage;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return storage.get(key);
    }

    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes) {
      return keys.stream().map(storage::get).toList();
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
      storage.scan(
          startKey, endKey, descending, (key, value) -> visitor.visit(key, trackCopy(value)));
    }

    @Override
    public int getMissCount() {
      return load.isDone() ? 0 : 1;
    }

    @Override
    public Promise<Unit> loadMisses() {
      return load;
    }
  }
}
