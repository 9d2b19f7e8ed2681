package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SqlResult;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockingSubqueryTest extends RowLockTestBase {
  /** Each query counts the rows of one transaction, which commits beside its first lock request. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM (SELECT id FROM lines WHERE id = 1 UNION ALL (SELECT id FROM (SELECT id FROM orders WHERE id = 1 FOR UPDATE) o)) s",
        "SELECT count(l.id) + count(o.id) FROM (VALUES (1)) v LEFT JOIN lines l ON l.id = 1 LEFT JOIN (SELECT id FROM orders WHERE id = 1 FOR SHARE) o ON true",
        "WITH o AS (SELECT id FROM orders WHERE id = 1 FOR UPDATE) SELECT count(*) FROM (SELECT id FROM lines WHERE id = 1 UNION ALL TABLE o) s"
      })
  void lockedKeyIsReadAtTheSnapshotOfTheOtherTables(String query) {
    client.query(
        "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY)");
    otherClient.query("BEGIN; INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1)");
    var requestCount = new AtomicInteger();
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.AcquireLocks
                    && requestCount.incrementAndGet() == 1
                ? 500
                : 0);
    Promise<SqlResult> result = client.execute(query);
    simulation.runFor(100);

    otherClient.query("COMMIT");

    assertThat(format(simulation.await(result))).isIn("[[0]]", "[[2]]");
  }
}
