package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Moves money between accounts in different partitions. Every read must see the same total (I6).
 */
final class TransferWorkload implements Workload {
  private static final int ACCOUNT_COUNT = 6;
  private static final long BALANCE = 100;

  private final RandomGenerator random;
  private final RunStatistics statistics;

  TransferWorkload(RandomGenerator random, RunStatistics statistics) {
    this.random = random;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    List.of(
            "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)",
            IntStream.rangeClosed(1, ACCOUNT_COUNT)
                .mapToObj(id -> "(%d, %d)".formatted(id, BALANCE))
                .collect(Collectors.joining(", ", "INSERT INTO accounts VALUES ", "")))
        .forEach(connection::query);
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(2, 400, this::runOperation));
  }

  private Promise<Unit> runOperation(Client client) {
    int source = 1 + random.nextInt(ACCOUNT_COUNT);
    int target = 1 + source % ACCOUNT_COUNT;
    String allIds =
        IntStream.rangeClosed(1, ACCOUNT_COUNT)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    return switch (random.nextInt(6)) {
      case 0 ->
          checkTotal(
              client,
              "SELECT balance FROM accounts"
                  + (source % 2 == 0 ? "" : " ORDER BY id DESC LIMIT 100"));
      case 1 ->
          checkTotal(client, "SELECT balance FROM accounts WHERE id IN (%s)".formatted(allIds));
      case 2 ->
          checkTotal(
              client,
              "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts WHERE id = %1$d; SELECT balance FROM accounts WHERE id <> %1$d; COMMIT"
                  .formatted(source));
      case 3 ->
          runQuery(
                  client,
                  "BEGIN; UPDATE accounts SET balance = balance - 3 WHERE id = %d; UPDATE accounts SET balance = balance + 3 WHERE id = %d; COMMIT"
                      .formatted(source, target))
              .map(_ -> Unit.VALUE);
      default ->
          runQuery(
                  client,
                  "UPDATE accounts SET balance = balance + CASE id WHEN %1$d THEN -7 ELSE 7 END WHERE id IN (%1$d, %2$d)"
                      .formatted(source, target))
              .map(_ -> Unit.VALUE);
    };
  }

  private Promise<Unit> checkTotal(Client client, String sql) {
    return runQuery(client, sql)
        .map(
            result -> {
              if (result.error() == null) {
                long total =
                    result.rows().stream()
                        .mapToLong(row -> (Long) requireNonNull(row.getFirst()))
                        .sum();
                checkInvariant(
                    total == ACCOUNT_COUNT * BALANCE,
                    "%s returned %s with total=%d",
                    sql,
                    result.rows(),
                    total);
                statistics.countEvent("snapshot total checked");
              }
              return Unit.VALUE;
            });
  }

  private static Promise<SqlResult> runQuery(Client client, String sql) {
    return client
        .execute(sql)
        .then(
            result ->
                result.isTransientFailure()
                    ? client.execute("ROLLBACK").map(_ -> result)
                    : Promise.of(result.requireSuccess()));
  }
}
