package io.kindb.bench.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.interleaving.Step.Kind;
import io.kindb.bench.jdbc.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each rule explains its own kind of difference, and not a defect that resembles it. */
@Timeout(300)
class WaitClassifierTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  private static final TablePair TABLES =
      new TablePair(TablePair.Layout.SCATTERED, TablePair.Action.NO_ACTION);
  private static final Outcome DONE = new Outcome.RowCount(0);
  private static final Outcome WRITTEN = new Outcome.RowCount(1);
  private static final Outcome DEADLOCK = new Outcome.Failure("40P01", "", "", "", "");
  private static final Outcome LOCKED =
      new Outcome.Rows(List.of("BIGINT"), List.of(new ResultRow(List.of("0"))));

  private static InterleavingWorker worker;

  @BeforeAll
  static void connectWorker() throws Exception {
    var subject = new Database(List.of(POSTGRES.getHost()), "postgres", "kindb", "", List.of());
    InterleavingTester.recreateTables(subject, List.of(TABLES));
    InterleavingTester.recreateTables(POSTGRES.getDatabase(), List.of(TABLES));
    worker =
        new InterleavingWorker(
            new ComparisonSettings(subject, POSTGRES.getDatabase(), 0, 1, 1, 1, 0), 0);
  }

  @AfterAll
  static void closeWorker() throws Exception {
    worker.close();
  }

  @Test
  void waitersMayOvertakeAfterAWriteButNotAfterALock() throws Exception {
    Function<Step, List<Step>> createQueue =
        holder ->
            List.of(
                holder, createLock(1, 0, "UPDATE"), createLock(2, 0, "UPDATE"), createCommit(0));

    assertThat(
            classifyLastStep(createQueue.apply(createUpdate(0, 0)), Map.of(0, DONE, 2, LOCKED), 1))
        .isPresent();
    assertThat(
            classifyLastStep(
                createQueue.apply(createLock(0, 0, "UPDATE")), Map.of(0, DONE, 2, LOCKED), 1))
        .isEmpty();
  }

  @Test
  void noOrderGrantsAnExclusiveLockTwice() throws Exception {
    var steps =
        List.of(createUpdate(0, 0), createUpdate(1, 0), createUpdate(2, 0), createCommit(0));

    assertThat(classifyLastStep(steps, Map.of(0, DONE, 1, WRITTEN, 2, WRITTEN))).isEmpty();
  }

  @Test
  void deadlockMayBeFoundEarlyOnlyIfItIsInevitable() throws Exception {
    Function<Integer, List<Step>> createWaits =
        sharedKey ->
            List.of(
                createLock(0, 0, "SHARE"),
                createLock(1, sharedKey, "SHARE"),
                createUpdate(2, 1),
                createUpdate(1, 1),
                createUpdate(2, 0));

    assertThat(classifyLastStep(createWaits.apply(0), Map.of(1, WRITTEN, 2, DEADLOCK)))
        .contains(WaitExplanation.EARLY_DEADLOCK);
    assertThat(classifyLastStep(createWaits.apply(2), Map.of(1, WRITTEN, 2, DEADLOCK))).isEmpty();
  }

  private static Step createLock(int session, int key, String strength) {
    return new Step(
        session,
        Kind.LOCK,
        "SELECT id FROM %s WHERE id = %d FOR %s".formatted(TABLES.getParents(), key, strength));
  }

  private static Step createUpdate(int session, int key) {
    return new Step(
        session,
        Kind.WRITE,
        "UPDATE %s SET amount = 1 WHERE id = %d".formatted(TABLES.getParents(), key));
  }

  private static Step createCommit(int session) {
    return StepGenerator.createCommit(session, TABLES);
  }

  /** Runs {@code steps} in three transactions, and replaces the subject's last observation. */
  private static Optional<WaitExplanation> classifyLastStep(
      List<Step> steps, Map<Integer, Outcome> responses, Integer... waitingSessions)
      throws Exception {
    var script = new ArrayList<Step>();
    IntStream.range(0, 3)
        .forEach(session -> script.add(new Step(session, Kind.LOCK_FREE, "BEGIN")));
    script.addAll(steps);
    Trace trace = worker.replayScript(TABLES, new KeyRange(0), script);
    var entries = new ArrayList<>(trace.entries().subList(0, script.size()));
    Trace.Entry last = entries.removeLast();
    var observation =
        new Observation(new TreeMap<>(responses), new TreeSet<>(List.of(waitingSessions)), false);
    entries.add(new Trace.Entry(last.step(), last.inTransaction(), last.reference(), observation));
    return worker.findExplanation(new Trace(TABLES, trace.keys(), entries));
  }
}
