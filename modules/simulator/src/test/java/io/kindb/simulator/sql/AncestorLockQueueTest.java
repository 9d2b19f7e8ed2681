package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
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

  @Test
  void largeWriteWalksItsAncestorsOnlyTwiceHoweverManyAreBusy() {
    String series = createAccounts(5_000);
    var holders = new ArrayList<RecordingClient>();
    for (int id = 100; id <= 2_000; id += 100) {
      var holder = new RecordingClient(simulation, cluster.getSessionFactory(2));
      holder.executeQuery("BEGIN; SELECT FROM accounts WHERE id = %d FOR UPDATE".formatted(id));
      holders.add(holder);
    }
    var counter = new ReadCounter(simulation);
    client.executeQuery(
        "BEGIN; INSERT INTO fees SELECT g, g + 2000 FROM generate_series(1, 3000) g");
    client.executeQuery("ROLLBACK");
    long uncontendedReadCount = counter.getReadCount() * 5L / 3;

    counter = new ReadCounter(simulation);
    Promise<Unit> write =
        client.session.executeQuery("BEGIN; INSERT INTO fees SELECT g, g" + series + "; COMMIT");
    for (RecordingClient holder : holders) {
      simulation.runFor(1_000);
      holder.executeQuery("COMMIT");
    }
    simulation.await(write);

    assertThat((long) counter.getReadCount()).isLessThan(3 * uncontendedReadCount);
  }

  /** With the locks on its 48,000 ancestors, the write would exceed the limit of a transaction. */
  @Test
  void waitDoesNotCountTheAncestorsAgainstTheSizeLimit() {
    String series = createAccounts(24_000);
    other.executeQuery("BEGIN; SELECT FROM accounts WHERE id = 900 FOR UPDATE");
    Promise<Unit> write =
        client.session.executeQuery("BEGIN; INSERT INTO fees SELECT g, g" + series);
    simulation.runFor(5_000);
    assertThat(write.isDone()).isFalse();

    other.executeQuery("COMMIT");

    assertThatCode(() -> simulation.await(write)).doesNotThrowAnyException();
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
