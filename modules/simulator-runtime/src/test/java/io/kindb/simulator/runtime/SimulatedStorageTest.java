package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.storage.Storage;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedStorageTest extends StorageContractTest {
  @Override
  protected Storage openStorage(SimulatedProcess process) {
    return process.getStorage();
  }

  @Override
  protected void eraseStore() {
    node.wipeDisk();
  }

  @Test
  void crashKeepsAnyPrefixOfTheUnflushedWrites() {
    var survivorCounts = new TreeSet<Integer>();
    for (byte group = 0; group < 100; group++) {
      for (byte i = 0; i < 3; i++) {
        session.put(new byte[] {0, group, i}, new byte[0]);
      }
      session.submit();
      stopNode();
      startNode();
      int count = scan(session, new byte[] {0, group}, new byte[] {0, group, 3}, false, 10).size();
      assertThat(
              scan(session, new byte[] {0, group}, new byte[] {0, group, (byte) count}, false, 10))
          .hasSize(count);
      survivorCounts.add(count);
    }
    assertThat(survivorCounts).containsExactly(0, 1, 2, 3);
  }
}
