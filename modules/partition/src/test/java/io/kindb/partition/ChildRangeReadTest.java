package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSession;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A delete of many rows bounds its reads and loads of child ranges. */
class ChildRangeReadTest extends PartitionTestBase {
  private static final int PARENT_COUNT = 3_000;
  private static final int MAX_LOADED_RANGE_COUNT = 65_536;

  private boolean missesEveryRange;
  private int readRangeCount;
  private int loadedRangeCount;

  @Test
  void everyEmptyRangeIsRead() {
    prepareDelete(/* childCount= */ 0);

    assertThat(readRangeCount).isEqualTo(PARENT_COUNT);
  }

  @Test
  void rangesAreOnlySampledAfterManyWithChildren() {
    prepareDelete(/* childCount= */ PARENT_COUNT);

    assertThat(readRangeCount).isBetween(1_024, 1_024 + PARENT_COUNT / 50);
  }

  @Test
  void deleteStopsLoadingRangesThatKeepMissing() {
    missesEveryRange = true;

    prepareDelete(/* childCount= */ 0);

    assertThat(loadedRangeCount).isEqualTo(MAX_LOADED_RANGE_COUNT);
  }

  /** Prepares the delete of all parents, of which the first {@code childCount} have one child. */
  private void prepareDelete(int childCount) {
    for (int id = 0; id < PARENT_COUNT; id++) {
      commit(insertParent(ALONE, id, 0));
      if (id < childCount) {
        commit(insertChild(ALONE, createRow(TestPartition.CHILDREN, id, id)));
      }
    }
    partition.storageDecorator = this::countReads;
    partition.replaceLeader();
    prepare(mergePrepares(PARENT_COUNT, id -> deleteRow(getParentKey(id))));
  }

  private StorageSession countReads(StorageSession session) {
    return (StorageSession)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {StorageSession.class},
            (_, method, arguments) ->
                method.getReturnType() == NonBlockingReader.class
                    ? new CountingReader(session)
                    : method.invoke(session, arguments));
  }

  private final class CountingReader implements NonBlockingReader {
    private final StorageReader storage;
    private int missCount;

    CountingReader(StorageReader storage) {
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
      if (Keys.getRelationId(startKey) == TestPartition.REVERSE_INDEX) {
        readRangeCount++;
        // Without the bound, the misses end too, and the assertion fails instead of hanging.
        if (missesEveryRange && loadedRangeCount <= MAX_LOADED_RANGE_COUNT) {
          missCount++;
          return;
        }
      }
      storage.scan(startKey, endKey, descending, visitor);
    }

    @Override
    public int getMissCount() {
      return missCount;
    }

    @Override
    public Promise<Unit> loadMisses() {
      loadedRangeCount += missCount;
      missCount = 0;
      return Promise.done();
    }
  }
}
