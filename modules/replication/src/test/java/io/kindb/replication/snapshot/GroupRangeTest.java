package io.kindb.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.storage.StorageSession;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupRangeTest {
  private static final short GROUP_ID = 1;

  @ParameterizedTest
  @CsvSource({"0, 0", "1000, 0", "1001, 1"})
  void onlyALargeGroupOnTheDiskGetsARangeDeletion(int keyCount, int expectedRangeDeletionCount) {
    var simulation = new Simulation(1);
    SimulatedNode node = simulation.addNode(1);
    node.setStorageMissPercent(100);
    SimulatedProcess process = node.start();
    StorageSession session = process.getStorage().getSession(process.getEventLoops().getFirst());
    for (int index = 0; index < keyCount; index++) {
      session.put(ByteBuffer.allocate(6).putShort(GROUP_ID).putInt(index).array(), new byte[1]);
    }
    var methodNames = new ArrayList<String>();
    InvocationHandler recorder =
        (_, method, arguments) -> {
          methodNames.add(method.getName());
          return method.invoke(session, arguments);
        };
    var recordingSession =
        (StorageSession)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {StorageSession.class}, recorder);
    GroupRange range = GroupRange.of(GROUP_ID);

    Promise<Unit> deletion = range.deleteAllAfterReading(recordingSession);

    assertThat(deletion.isDone()).isFalse();
    simulation.await(deletion);
    assertThat(Collections.frequency(methodNames, "deleteRange"))
        .isEqualTo(expectedRangeDeletionCount);
    assertThat(session.scanKeys(range.startKey(), range.endKey(), 1)).isEmpty();
  }
}
