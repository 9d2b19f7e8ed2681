package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Interleaves a {@link RandomMigration}, {@link RandomRelatedMigration} or {@link
 * RandomTimestampMigration} with its writers at the boundaries of its statements. The sessions that
 * commit must get the results and leave the rows of some serial order.
 *
 * <p>The system properties {@code kindb.firstSeed} and {@code kindb.seedCount} select other seeds.
 */
class MigrationInterleavingTest {
  private static final long FIRST_SEED = Long.getLong("kindb.firstSeed", 1);
  private static final long SEED_COUNT = Long.getLong("kindb.seedCount", 200);

  /**
   * The statements of one seed.
   *
   * @param setupFormatter takes the number of writers
   * @param writerGenerator takes the number of a writer
   * @param overlapsCommit whether the last writer may start during the block's COMMIT
   */
  private record Workload(
      IntFunction<String> setupFormatter,
      List<String> tableNames,
      Supplier<List<String>> blockGenerator,
      IntFunction<List<String>> writerGenerator,
      boolean overlapsCommit) {}

  @Test
  void committedSessionsHaveASerialOrder() {
    checkSeeds(
        random -> {
          var migration = new RandomMigration(random);
          return createWorkload(migration::generateBlock, migration::generateWriter);
        });
  }

  @Test
  void blockWithSeveralBackfillsHasASerialOrder() {
    checkSeeds(
        random -> {
          var migration = new RandomMigration(random);
          return createWorkload(
              migration::generateBackfillBlock, migration::generateTwoTableWriter);
        });
  }

  @Test
  void blockWithRelatedTablesAndFunctionsHasASerialOrder() {
    checkSeeds(
        random -> {
          var migration = new RandomRelatedMigration(random);
          return new Workload(
              RandomRelatedMigration::formatSetup,
              RandomRelatedMigration.TABLE_NAMES,
              migration::generateBlock,
              migration::generateWriter,
              migration.changesRule());
        });
  }

  @Test
  void backfillWithAnIndexedTimestampHasASerialOrder() {
    checkSeeds(
        random -> {
          var migration = new RandomTimestampMigration(random);
          return new Workload(
              RandomTimestampMigration::formatSetup,
              RandomTimestampMigration.VIEW_NAMES,
              migration::generateBlock,
              migration::generateWriter,
              /* overlapsCommit= */ true);
        });
  }

  private static Workload createWorkload(
      Supplier<List<String>> blockGenerator, IntFunction<List<String>> writerGenerator) {
    return new Workload(
        RandomMigration::formatSetup,
        RandomMigration.TABLE_NAMES,
        blockGenerator,
        writerGenerator,
        /* overlapsCommit= */ false);
  }

  private static void checkSeeds(Function<RandomGenerator, Workload> workloadFactory) {
    var violations = new ArrayList<String>();
    int concurrentCommitCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      var run = new InterleavedRun(seed, workloadFactory);
      Outcome actual = run.interleaveSessions();
      List<Outcome> expected = run.runSerialOrdersUntil(actual);
      if (!expected.contains(actual)) {
        violations.add(
            "seed=%d queries=%s actual=%s expected=%s%n"
                .formatted(seed, run.queryLog, actual, expected));
      }
      Set<Integer> committed = actual.resultsBySession.keySet();
      concurrentCommitCount +=
          committed.contains(InterleavedRun.BLOCK) && committed.size() > 1 ? 1 : 0;
    }

    assertThat(violations).isEmpty();
    assertThat(concurrentCommitCount).isGreaterThanOrEqualTo((int) SEED_COUNT / 5);
  }

  /** The responses to the sessions that committed, and the final rows. */
  private record Outcome(SortedMap<Integer, List<String>> resultsBySession, List<String> tables) {}

  /** One cluster with the block as session 0, and the writers as the following sessions. */
  private static final class InterleavedRun {
    static final int BLOCK = 0;

    /** A query that takes longer is assumed to wait for another session. */
    private static final long QUERY_TIMEOUT_MILLIS = 500;

    /** Conflicts, and writes that arrive after their table or column is gone. */
    private static final Set<SqlState> EXPECTED_STATES =
        EnumSet.of(
            SqlState.SUCCESSFUL_COMPLETION,
            SqlState.SERIALIZATION_FAILURE,
            SqlState.DEADLOCK_DETECTED,
            SqlState.FEATURE_NOT_SUPPORTED,
            SqlState.UNDEFINED_TABLE,
            SqlState.UNDEFINED_COLUMN);

    final List<String> queryLog = new ArrayList<>();
    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final Workload workload;
    private final List<List<String>> scripts = new ArrayList<>();
    private final List<SimulatedConnection> connections = new ArrayList<>();
    private final SortedMap<Integer, List<Promise<SqlResult>>> responsesBySession = new TreeMap<>();

    InterleavedRun(long seed, Function<RandomGenerator, Workload> workloadFactory) {
      random = new SplittableRandom(seed);
      cluster = SimulatedCluster.startWithOneLoop(seed, 3, 3);
      simulation = cluster.getSimulation();
      workload = workloadFactory.apply(random);
      if (workload.overlapsCommit) {
        cluster.waitUntilLatestVersionIsActive();
      }
      int writerCount = random.nextInt(1, 3);
      for (int session = 0; session <= writerCount; session++) {
        scripts.add(
            session == BLOCK
                ? workload.blockGenerator.get()
                : workload.writerGenerator.apply(session));
        connections.add(cluster.connect(session));
      }
    }

    /** Half of the open transactions commit after the block. */
    Outcome interleaveSessions() {
      resetTables();
      int blockLength = scripts.get(BLOCK).size();
      var schedule = new ArrayList<>(Collections.nCopies(blockLength, BLOCK));
      for (int session = 1; session < scripts.size(); session++) {
        schedule.add(random.nextInt(1, schedule.size()), session);
        if (scripts.get(session).size() > 1) {
          schedule.add(
              random.nextBoolean() ? schedule.size() : random.nextInt(1, schedule.size()), session);
        }
      }
      boolean overlapsCommit = workload.overlapsCommit && random.nextBoolean();
      if (overlapsCommit) {
        int lastSession = scripts.size() - 1;
        schedule.removeIf(session -> session == lastSession);
        schedule.addAll(
            schedule.lastIndexOf(BLOCK) + 1,
            Collections.nCopies(scripts.getLast().size(), lastSession));
      }
      for (int index = 0; index < schedule.size(); index++) {
        Promise<SqlResult> response = sendNextQuery(schedule.get(index));
        if (overlapsCommit && index == schedule.lastIndexOf(BLOCK)) {
          waitUntilRowsAreCommitted(response);
        } else {
          // A short timeout lets the next query overlap this one.
          simulation.tryRunUntil(
              response::isDone, random.nextInt(4) == 0 ? random.nextInt(20) : QUERY_TIMEOUT_MILLIS);
        }
      }
      return collectOutcome();
    }

    /** Returns between the block's decision and its publication, unless it fails or waits. */
    private void waitUntilRowsAreCommitted(Promise<SqlResult> commit) {
      boolean[] isCommitted = {false};
      cluster.addEffectListener(effect -> isCommitted[0] |= effect instanceof Effect.Resolve);
      simulation.tryRunUntil(() -> isCommitted[0] || commit.isDone(), QUERY_TIMEOUT_MILLIS);
    }

    /**
     * Runs the sessions that committed in {@code actual}, each writer before or after the block.
     */
    List<Outcome> runSerialOrdersUntil(Outcome actual) {
      var outcomes = new ArrayList<Outcome>();
      var orders = new LinkedHashSet<List<Integer>>();
      for (int lateMask = 0; lateMask < 1 << scripts.size(); lateMask += 2) {
        var order = new ArrayList<Integer>();
        for (int session : actual.resultsBySession.keySet()) {
          order.add((lateMask & (1 << session)) == 0 ? 0 : order.size(), session);
        }
        orders.add(order);
      }
      for (List<Integer> order : orders) {
        if (!outcomes.contains(actual)) {
          resetTables();
          order.forEach(
              session ->
                  scripts.get(session).forEach(sql -> simulation.await(sendQuery(session, sql))));
          outcomes.add(collectOutcome());
        }
      }
      return outcomes;
    }

    private void resetTables() {
      responsesBySession.clear();
      connections.get(BLOCK).query(workload.setupFormatter.apply(scripts.size() - 1));
    }

    private Promise<SqlResult> sendNextQuery(int session) {
      String sql =
          scripts.get(session).get(responsesBySession.getOrDefault(session, List.of()).size());
      queryLog.add(session + ": " + sql);
      return sendQuery(session, sql);
    }

    /**
     * Sends {@code sql} once the session's previous query has been answered, or ROLLBACK after an
     * error.
     */
    private Promise<SqlResult> sendQuery(int session, String sql) {
      List<Promise<SqlResult>> responses =
          responsesBySession.computeIfAbsent(session, _ -> new ArrayList<>());
      SimulatedConnection connection = connections.get(session);
      responses.add(
          responses.isEmpty()
              ? connection.execute(sql)
              : responses
                  .getLast()
                  .then(_ -> connection.execute(hasFailed(responses) ? "ROLLBACK" : sql)));
      return responses.getLast();
    }

    private static boolean hasFailed(List<Promise<SqlResult>> responses) {
      return responses.stream()
          .anyMatch(response -> response.isDone() && response.getValue().error() != null);
    }

    private Outcome collectOutcome() {
      var resultsBySession = new TreeMap<Integer, List<String>>();
      responsesBySession.forEach(
          (session, responses) -> {
            List<SqlResult> results = responses.stream().map(simulation::await).toList();
            assertThat(results)
                .as("seed=%d queries=%s", simulation.getSeed(), queryLog)
                .allMatch(result -> EXPECTED_STATES.contains(result.getSqlState()));
            if (!hasFailed(responses)) {
              resultsBySession.put(
                  session,
                  results.stream().map(result -> describeResult(session, result)).toList());
            }
          });
      return new Outcome(
          resultsBySession,
          workload.tableNames.stream()
              .map(
                  name ->
                      name
                          + connections
                              .get(BLOCK)
                              .awaitResult("SELECT * FROM %s ORDER BY id".formatted(name))
                              .rows())
              .toList());
    }

    /** The row count of a backfill includes the rows that are deleted before the block commits. */
    private static String describeResult(int session, SqlResult result) {
      return session == BLOCK ? result.rows().toString() : result.commandTag() + result.rows();
    }
  }
}
