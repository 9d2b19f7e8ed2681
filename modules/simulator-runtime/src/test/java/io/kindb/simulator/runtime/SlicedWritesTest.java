package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Slices;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.SortedWrites;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are applied in slices behave as if they had been applied at once. */
class SlicedWritesTest {
  private static final int GROUP_ID = 1;
  private static final int KEY_COUNT = 10_000;
  private static final int HEAP_BYTES = 1 << 20;

  private record WriteList(List<byte[]> keys, List<byte[]> values) implements SortedWrites {
    @Override
    public int getCount() {
      return keys.size();
    }

    @Override
    public byte[] getKey(int index) {
      return keys.get(index);
    }

    @Override
    public byte[] getValue(int index) {
      return values.get(index);
    }

    @Override
    public long getHeapBytes() {
      return HEAP_BYTES;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addNode(1).start();
  private final EventLoop loop = process.getEventLoop(0);
  private final StorageSession session = process.getStorage().getSession(loop);
  private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Bytes.ORDER);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void randomOperationsMatchTheModel(boolean isCached) {
    if (isCached) {
      session.cacheGroup(GROUP_ID);
    }
    var random = new SplittableRandom(1);
    for (int step = 0; step < 6_000; step++) {
      int id = random.nextInt(KEY_COUNT);
      byte[] key = createKey(id);
      byte[] endKey = createKey(id + 1 + random.nextInt(40));
      if (step % 150 == 0) {
        writeRandomKeys(random);
      } else if (step % 20 == 0) {
        simulation.await(Slices.awaitNextIteration(loop));
      }
      switch (random.nextInt(8)) {
        case 0 -> {
          session.put(key, endKey);
          model.put(key, endKey);
        }
        case 1 -> {
          session.delete(key);
          model.remove(key);
        }
        case 2 -> {
          session.deleteRange(key, endKey);
          model.subMap(key, endKey).clear();
        }
        case 3, 4 ->
            assertThat(session.scanKeys(key, endKey, KEY_COUNT))
                .containsExactlyElementsOf(model.subMap(key, endKey).keySet());
        default -> assertThat(session.get(key)).isEqualTo(model.get(key));
      }
    }
  }

  @Test
  void snapshotHasAllWrites() {
    writeRandomKeys(new SplittableRandom(1));

    try (StorageSnapshot snapshot = session.createSnapshot(GROUP_ID)) {
      model.forEach((key, value) -> assertThat(snapshot.get(key)).isEqualTo(value));
    }
  }

  @Test
  void wideScanWaitsForTheSlicesWhichHoldTheirMemory() {
    writeRandomKeys(new SplittableRandom(1));
    NonBlockingReader reader = session.openReader();

    assertThat(reader.scanKeys(createKey(0), createKey(KEY_COUNT), KEY_COUNT)).isEmpty();
    assertThat(reader.hasMisses()).isTrue();
    assertThat(getReservedBytes()).isEqualTo(HEAP_BYTES);
    simulation.await(reader.loadMisses());

    assertThat(session.hasSlicedWrites()).isFalse();
    assertThat(getReservedBytes()).isZero();
    assertThat(session.scanKeys(createKey(0), createKey(KEY_COUNT), KEY_COUNT))
        .hasSize(model.size());
  }

  private long getReservedBytes() {
    return loop.getMemoryBudget().getUsage(MemoryClass.COMMITS).reservedBytes();
  }

  private void writeRandomKeys(RandomGenerator random) {
    var writes = new WriteList(new ArrayList<>(), new ArrayList<>());
    for (int id = 0; id < KEY_COUNT; id += random.nextInt(1, 3)) {
      byte[] key = createKey(id);
      byte[] value = random.nextBoolean() ? null : createKey(random.nextInt());
      writes.keys.add(key);
      writes.values.add(value);
      model.compute(key, (_, _) -> value);
    }
    session.writeInSlices(writes);
  }

  private static byte[] createKey(int id) {
    return ByteBuffer.allocate(14).putShort((short) GROUP_ID).putInt(7).putLong(id).array();
  }
}
