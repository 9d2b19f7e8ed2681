package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSession;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read retains no row outside its response, since no reservation counts such a row. */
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
    var batch = new ReadBatch(List.of(new ReadBatch.Item(1, 0, createScan())), List.of(), false);

    Promise<ReadBatch.Answers> answers =
        partition.getEventLoop().getMessenger().call(ReadBatch.SERVICE, 1, 1, batch, 1_000);

    verifyReleaseDuringLoad(answers.map(result -> result.responses().getFirst()));
  }

  @Test
  void singleReadReleasesItsRowsWhileItWaitsForTheDisk() {
    load = new Promise<>();

    verifyReleaseDuringLoad(partition.send(createScan()));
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

  private PartitionRequest.ScanRows createScan() {
    return new PartitionRequest.ScanRows(
        TAG,
        ReadTime.LATEST,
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
