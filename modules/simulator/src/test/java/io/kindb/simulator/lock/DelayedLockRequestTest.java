package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.RowLockTestBase;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first copy of a repeated lock request reaches the leader after the second was refused. */
class DelayedLockRequestTest extends RowLockTestBase {
  private static final long DELAY_MILLIS = 8_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void lateCopyKeepsNoLockAfterARollback(int id) {
    String query = "SELECT id FROM projects WHERE id = %d FOR UPDATE NOWAIT".formatted(id);
    client.query("BEGIN; " + query);
    delayNextLockRequest();
    otherClient.query("BEGIN; SAVEPOINT attempt");
    assertThat(format(simulation.await(otherClient.execute(query)))).isEqualTo("55P03");
    otherClient.query("ROLLBACK TO attempt");
    client.query("COMMIT");
    simulation.runFor(DELAY_MILLIS);

    assertThat(format(runUnblocked(thirdClient, query))).isEqualTo("[[%d]]", id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COMMIT", "ROLLBACK", "UPDATE projects SET counter = 1 WHERE id = 2; COMMIT"})
  void lateCopyKeepsNoLockAfterItsTransaction(String ending) {
    String query = "SELECT id FROM projects WHERE id = 1 FOR UPDATE SKIP LOCKED";
    client.query("BEGIN; " + query);
    delayNextLockRequest();
    assertThat(format(simulation.await(otherClient.execute("BEGIN; " + query))))
        .isEqualTo("SELECT 0");
    client.query("COMMIT");
    simulation.runFor(DELAY_MILLIS);
    otherClient.query(ending);

    assertThat(format(runUnblocked(thirdClient, query))).isEqualTo("[[1]]");
  }

  private void delayNextLockRequest() {
    var requestCount = new AtomicInteger();
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.AcquireLocks
                    && requestCount.incrementAndGet() == 1
                ? DELAY_MILLIS
                : 0);
  }
}
