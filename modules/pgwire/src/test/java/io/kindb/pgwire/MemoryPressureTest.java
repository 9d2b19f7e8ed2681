package io.kindb.pgwire;

import static io.kindb.pgwire.ProtocolClient.STARTUP;
import static io.kindb.pgwire.ProtocolClient.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.HeapGovernor;
import io.kindb.runtime.MemoryUse;
import io.kindb.simulator.runtime.SimulatedHeap;
import io.kindb.sql.session.TransactionStatus;
import java.util.ArrayList;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemoryPressureTest {
  private static final byte[] QUERY = encodeMessage('Q', "select");
  private static final byte[][] PIPELINE = Collections.nCopies(200, QUERY).toArray(byte[][]::new);

  private final ProtocolClient client = new ProtocolClient();
  private final SimulatedHeap heap = new SimulatedHeap();
  private HeapGovernor governor;

  @BeforeEach
  void openSession() {
    client.channel.freezeTime();
    client.exchange(STARTUP);
    client.exchange(PIPELINE);
    governor = new HeapGovernor(heap, client.session.getAccount().getBudget());
  }

  @Test
  void connectionOutsideATransactionIsNotReadUntilThePressureEnds() {
    setLivePercent(90);

    assertThat(client.exchange(PIPELINE)).isEmpty();
    client.advanceMillis(120_000);
    assertThat(client.receive()).isEmpty();
    assertThat(client.channel.config().isAutoRead()).isFalse();

    setLivePercent(50);
    client.advanceMillis(200);
    assertThat(client.receive()).isEqualTo("CZ".repeat(200));
    assertThat(client.channel.config().isAutoRead()).isTrue();
  }

  @Test
  void commitAndTerminatePassUnderPressure() {
    client.session.status = TransactionStatus.IN_BLOCK;
    setLivePercent(90);
    assertThat(client.exchange(encodeMessage('Q', "COMMIT"))).isEqualTo("CZ");

    client.session.status = TransactionStatus.IDLE;
    client.exchange(encodeMessage('X'));
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void longPipelineYieldsTheEventLoop() {
    client.session.operations.clear();
    var operationCounts = new ArrayList<Integer>();
    client.channel.eventLoop().execute(() -> operationCounts.add(client.session.operations.size()));

    String responses =
        client.exchange(Collections.nCopies(1_000, ProtocolClient.SYNC).toArray(byte[][]::new));

    assertThat(responses).isEqualTo("Z".repeat(1_000));
    assertThat(operationCounts).containsExactly(256);
  }

  @Test
  void countsUnsentOutputBelowTheWaterMark() {
    client.stopReading();

    client.exchange(PIPELINE);

    assertThat(client.channel.isWritable()).isTrue();
    assertThat(
            client
                .session
                .getAccount()
                .getBudget()
                .getUsage(MemoryUse.CLIENT_OUTPUT)
                .reservedBytes())
        .isGreaterThan(200 * 6);
  }

  private void setLivePercent(int livePercent) {
    heap.setUsage(livePercent, 0);
    governor.checkHeap();
  }
}
