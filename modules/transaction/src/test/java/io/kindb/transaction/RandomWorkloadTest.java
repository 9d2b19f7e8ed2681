package io.kindb.transaction;

import static io.kindb.catalog.ReferentialAction.CASCADE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Concurrent transactions on a few keys of a random constraint graph, on a lossy network with node
 * crashes. Whatever commits, no orphan, missing entry or duplicate key may exist at any time. The
 * system property {@code kindb.seedCount} selects a longer run.
 */
class RandomWorkloadTest {
  private static final int TABLE_COUNT = 4;
  private static final int KEY_COUNT = 6;
  private static final int SESSION_COUNT = 6;
  private static final List<String> REFERENCE_COLUMNS = List.of("first_id", "second_id");
  private static final List<String> COLUMNS = List.of("id", "code", "first_id", "second_id");
  private static final Set<SqlState> EXPECTED_ERRORS =
      EnumSet.of(
          SqlState.UNIQUE_VIOLATION,
          SqlState.FOREIGN_KEY_VIOLATION,
          SqlState.SERIALIZATION_FAILURE,
          SqlState.DEADLOCK_DETECTED,
          SqlState.STATEMENT_COMPLETION_UNKNOWN);

  private RandomGenerator random;
  private boolean stopped;
  private int commitCount;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("kindb.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void constraintsHoldUnderConcurrencyAndFaults(int seed) {
    random = new SplittableRandom(seed);
    var cluster = new TestCluster(createCatalog(), seed);
    TestClient auditor = cluster.addClient();
    List<Promise<Unit>> sessions =
        Stream.generate(cluster::addClient).limit(SESSION_COUNT).map(this::runSession).toList();
    cluster.simulation.runFor(2_000);
    assertThat(auditor.audit().findings()).isEmpty();

    int nodeId = 1 + random.nextInt(3);
    cluster.simulation.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
    cluster.getNode(nodeId).crash();
    cluster.simulation.runFor(3_000);
    cluster.startNode(nodeId);
    cluster.simulation.runFor(3_000);
    cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    cluster.simulation.runFor(2_000);

    stopped = true;
    cluster.simulation.await(Promise.all(sessions));
    cluster.waitUntilIdle();
    assertThat(auditor.audit().findings()).isEmpty();
    assertThat(commitCount).isPositive();
  }

  private CatalogBuilder createCatalog() {
    var catalog = new CatalogBuilder();
    for (int index = 0; index < TABLE_COUNT; index++) {
      catalog
          .addTable("t" + index, "code", "first_id", "second_id")
          .addIndex("t" + index, "code", Index.Kind.UNIQUE);
    }
    for (int index = 0; index < TABLE_COUNT; index++) {
      for (String column : REFERENCE_COLUMNS) {
        catalog.addForeignKey(
            "t" + index,
            column,
            "t" + random.nextInt(Math.min(TABLE_COUNT, index + 2)),
            random.nextBoolean() ? CASCADE : select(List.of(ReferentialAction.values())),
            options -> {
              options.parentColumn = random.nextInt(3) == 0 ? "code" : "id";
              options.onUpdate = select(List.of(ReferentialAction.values()));
              options.timing = select(List.of(ForeignKey.Timing.values()));
            });
      }
    }
    return catalog;
  }

  private Promise<Unit> runSession(TestClient client) {
    client.cascadeWaitMillis = 0;
    return Promise.repeatWhile(
        () ->
            runTransaction(client)
                .handle(
                    _ -> {
                      commitCount++;
                      return Promise.of(!stopped);
                    },
                    failure ->
                        failure instanceof SqlException error
                                && EXPECTED_ERRORS.contains(error.getSqlState())
                            ? Promise.of(!stopped)
                            : Promise.failed(failure)));
  }

  private Promise<Unit> runTransaction(TestClient client) {
    if (random.nextInt(3) > 0) {
      return client.start(createStatement()).map(_ -> Unit.VALUE);
    }
    client.begin();
    List<StatementBody<?>> bodies =
        Stream.<StatementBody<?>>generate(this::createStatement).limit(4).toList();
    Promise<Unit> executed = Promise.done();
    for (StatementBody<?> body : bodies) {
      // A failed statement leaves no changes, as if it were rolled back to a savepoint.
      executed =
          executed.then(
              _ ->
                  client
                      .start(body)
                      .handle(_ -> Promise.done(), RandomWorkloadTest::ignoreSqlError));
    }
    return executed.then(_ -> client.startCommit());
  }

  private static Promise<Unit> ignoreSqlError(RuntimeException failure) {
    return failure instanceof SqlException ? Promise.done() : Promise.failed(failure);
  }

  private StatementBody<?> createStatement() {
    String table = "t" + random.nextInt(TABLE_COUNT);
    int id = random.nextInt(KEY_COUNT);
    String column = select(COLUMNS);
    return switch (random.nextInt(10)) {
      case 0, 1, 2, 3 ->
          Statements.insertRow(table, id, selectValue(), selectValue(), selectValue());
      case 4, 5, 6, 7 ->
          Statements.setColumn(
              table,
              id,
              column,
              column.equals("id") ? (Integer) random.nextInt(KEY_COUNT) : selectValue());
      case 8 -> Statements.deleteRow(table, id);
      default -> Statements.selectRows(table, List.of(id));
    };
  }

  private Integer selectValue() {
    return random.nextInt(3) == 0 ? null : random.nextInt(KEY_COUNT);
  }

  private <T> T select(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
