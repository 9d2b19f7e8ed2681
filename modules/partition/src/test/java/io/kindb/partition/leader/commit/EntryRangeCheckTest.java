package io.kindb.partition.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.Condition;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageSession;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sliced check agrees with {@link Condition.NoEntries#isViolatedIn}. */
class EntryRangeCheckTest {
  private static final int ENTRY_COUNT = 40_000;
  private static final int PREFIX_LENGTH = 14;

  /** Odd ids are ignored but not stored. The slices end at the ids 32,766 and 65,534. */
  @ParameterizedTest
  @CsvSource({"-1, false", "1, false", "0, true", "32766, true", "32768, true", "79998, true"})
  void findsAnEntryThatIsNotIgnored(int omittedId, boolean isViolated) {
    var simulation = new Simulation(1);
    var process = simulation.addNode(1).start();
    StorageSession storage = process.getStorage().getSession(process.getEventLoop(0));
    var ignoredKeys = new ArrayList<byte[]>();
    for (int id = 2 * ENTRY_COUNT - 1; id >= 0; id--) {
      if (id % 2 == 0) {
        storage.put(createKey(7, id), new byte[0]);
      }
      if (id != omittedId) {
        ignoredKeys.add(createKey(7, id));
      }
    }
    storage.put(createKey(8, 0), new byte[0]);
    var condition =
        new Condition.NoEntries(Arrays.copyOf(createKey(7, 0), PREFIX_LENGTH), ignoredKeys);

    var check = new EntryRangeCheck(condition);
    for (NonBlockingReader reader = storage.openReader(); !check.isDone(); ) {
      check.scanSlice(reader);
      if (reader.hasMisses()) {
        simulation.await(reader.loadMisses());
      }
    }

    assertThat(check.isViolated()).isEqualTo(isViolated).isEqualTo(condition.isViolatedIn(storage));
  }

  private static byte[] createKey(long parentId, int id) {
    return ByteBuffer.allocate(PREFIX_LENGTH + Integer.BYTES)
        .putShort((short) 1)
        .putInt(1)
        .putLong(parentId)
        .putInt(id)
        .array();
  }
}
