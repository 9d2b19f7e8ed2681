package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write with many ancestors keeps the locks that it has waited for. */
class AncestorLockQueueTest extends MemoryTestBase {

  /** The larger {@code rowCount} exceeds the share of {@code ancestor_waits}. */
  @ParameterizedTest
  @ValueSource(ints = {300, 5_000})
  void laterWaiterDoesNotOvertakeTheWrite(int rowCount) {
    String series = createAccounts(rowCount);
    String lockAccount = "BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE";
    other.executeQuery(lockAccount);
    Promise<Unit> write =
        client.session.executeQuery("BEGIN; INSERT INTO fees SELECT g, g" + series + "; COMMIT");
    simulation.runFor(5_000);
    var laterClient = new RecordingClient(simulation, cluster.getSessionFactory(2));
    Promise<Unit> laterLock = laterClient.session.executeQuery(lockAccount);
    simulation.runFor(1_000);
    assertThat(write.isDone()).isFalse();

    other.executeQuery("COMMIT");
    simulation.runFor(10_000);

    assertThat(write.isDone()).isTrue();
    simulation.await(laterLock);
    assertThat(client.queryValue("SELECT count(*) FROM fees")).isEqualTo(String.valueOf(rowCount));
  }

  @Test
  @ExpectedFailure("between attempts, the write keeps only the awaited lock, out of key order")
  void largeWriteDoesNotDeadlockWithLocksInKeyOrder() {
    String series = createAccounts(5_000);
    String lockAccount = "SELECT FROM accounts WHERE id = %d FOR UPDATE;";
    other.executeQuery("BEGIN;" + lockAccount.formatted(900));
    Promise<Unit> write =
        client.session.executeQuery("BEGIN; INSERT INTO fees SELECT g, g" + series + "; COMMIT");
    simulation.runFor(5_000);
    var laterClient = new RecordingClient(simulation, cluster.getSessionFactory(2));
    Promise<Unit> orderedLocks =
        laterClient.session.executeQuery(
            "BEGIN;" + lockAccount.formatted(1) + lockAccount.formatted(900) + "COMMIT");
    simulation.runFor(2_000);

    other.executeQuery("COMMIT");

    assertThatCode(() -> simulation.await(Promise.all(List.of(write, orderedLocks))))
        .doesNotThrowAnyException();
  }

  /** Returns a FROM clause that generates the accounts' numbers. */
  private String createAccounts(int rowCount) {
    client.executeQuery(
        """
        CREATE TABLE customers (id int PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY,
          customer_id int REFERENCES customers ON DELETE CASCADE, number int UNIQUE);
        CREATE TABLE fees (id int PRIMARY KEY, account_number int REFERENCES accounts (number))
        """);
    String series = " FROM generate_series(1, %d) g".formatted(rowCount);
    client.executeQuery("INSERT INTO customers SELECT g" + series);
    client.executeQuery("INSERT INTO accounts SELECT g, g, g" + series);
    return series;
  }
}
