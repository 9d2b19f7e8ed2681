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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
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
  private static final TablePair SET_NULL_TABLES =
      new TablePair(TablePair.Layout.SCATTERED, TablePair.Action.SET_NULL);
  private static final TablePair CASCADE_TABLES =
      new TablePair(TablePair.Layout.SCATTERED, TablePair.Action.CASCADE);
  private static final Outcome DONE = new Outcome.RowCount(0);
  private static final Outcome WRITTEN = new Outcome.RowCount(1);
  private static final Outcome DEADLOCK = new Outcome.Failure("40P01", "", "", "", "");
  private static final Outcome LOCKED =
      new Outcome.Rows(List.of("BIGINT"), List.of(new ResultRow(List.of("0"))));

  private static final Outcome DUPLICATE = new Outcome.Failure("23505", "", "", "", "");
  private static final Outcome ORPHAN = new Outcome.Failure("23503", "", "", "", "");
  private static final int AUTOCOMMIT_SESSION = 3;

  /** Puts session 2 under REPEATABLE READ, and takes its snapshot. */
  private static final Step SNAPSHOT = new Step(2, Kind.LOCK_FREE, "SELECT 1");

  private static InterleavingWorker worker;

  @BeforeAll
  static void connectWorker() throws Exception {
    var subject = new Database(List.of(POSTGRES.getHost()), "postgres", "kindb", "", List.of());
    var tables = List.of(TABLES, SET_NULL_TABLES, CASCADE_TABLES);
    InterleavingTester.recreateTables(subject, tables);
    InterleavingTester.recreateTables(POSTGRES.getDatabase(), tables);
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

  @Test
  void onlyAnAutocommitWriteWithoutEffectMaySkipItsWait() throws Exception {
    Step delete = createWrite(0, "DELETE FROM %s WHERE id = 2");
    String duplicate = "INSERT INTO %s VALUES (2, 9, 0)";

    assertThat(classifyLastStep(List.of(delete, createWrite(3, duplicate)), Map.of(3, DUPLICATE)))
        .contains(WaitExplanation.AUTOCOMMIT_WITHOUT_EFFECT);
    assertThat(classifyLastStep(List.of(delete, createWrite(1, duplicate)), Map.of(1, DUPLICATE)))
        .isEmpty();
    assertThat(
            classifyLastStep(List.of(createUpdate(0, 0), createUpdate(3, 0)), Map.of(3, WRITTEN)))
        .isEmpty();
  }

  @Test
  void onlyAWriteThatViolatesAKeyMayWaitNeedlessly() throws Exception {
    Step lock = createLock(0, 0, "UPDATE");

    assertThat(
            classifyLastStep(
                List.of(lock, createWrite(1, "INSERT INTO %s VALUES (0, 9, 0)")), Map.of(), 1))
        .contains(WaitExplanation.ORDER_OF_CHECKS);
    assertThat(classifyLastStep(List.of(lock, createUpdate(1, 1)), Map.of(), 1)).isEmpty();
  }

  @Test
  void duplicateMayFailBeforeItsWaitIfTheHolderKeepsTheKey() throws Exception {
    var steps = List.of(createUpdate(0, 0), createWrite(1, "INSERT INTO %s VALUES (0, 9, 0)"));

    assertThat(classifyLastStep(steps, Map.of(1, DUPLICATE)))
        .contains(WaitExplanation.ORDER_OF_CHECKS);
  }

  @Test
  void deadlockAmongHoldersNeedsAVictim() throws Exception {
    var steps =
        List.of(createUpdate(0, 0), createUpdate(1, 1), createUpdate(0, 1), createUpdate(1, 0));

    assertThat(classifyLastStep(steps, Map.of(), 0, 1)).isEmpty();
  }

  @Test
  void onlyAnAutocommitWaiterMayHoldNothing() throws Exception {
    Function<Integer, List<Step>> createWait =
        session ->
            List.of(
                createUpdate(0, 1),
                new Step(
                    session,
                    Kind.LOCK,
                    "SELECT id FROM " + TABLES.getParents() + " ORDER BY id FOR UPDATE"),
                createUpdate(1, 0));

    assertThat(classifyLastStep(createWait.apply(3), Map.of(1, WRITTEN), 3))
        .contains(WaitExplanation.AUTOCOMMIT_RESTART);
    assertThat(classifyLastStep(createWait.apply(2), Map.of(1, WRITTEN), 2)).isEmpty();
  }

  @Test
  void waiterMaySeeTheReplacementOfAMovedRowButNotOfADeletedOne() throws Exception {
    Step move = createWrite(0, "UPDATE %s SET id = 8, code = 8 WHERE id = 2");
    Step delete = createWrite(0, "DELETE FROM %s WHERE id = 2");
    Step insert = createWrite(0, "INSERT INTO %s VALUES (2, 2, 0)");
    Map<Integer, Outcome> responses = Map.of(0, DONE, 1, WRITTEN);

    assertThat(
            classifyLastStep(List.of(move, insert, createUpdate(1, 2), createCommit(0)), responses))
        .contains(WaitExplanation.ROW_IDENTITY);
    assertThat(
            classifyLastStep(
                List.of(delete, insert, createUpdate(1, 2), createCommit(0)), responses))
        .isEmpty();
    assertThat(classifyLastStep(List.of(delete, createUpdate(1, 2), createCommit(0)), responses))
        .isEmpty();
  }

  @Test
  void conflictMayBecomeATrueViolationButNotALostUpdate() throws Exception {
    var orphan =
        List.of(
            SNAPSHOT,
            createWrite(3, "DELETE FROM %s WHERE id = 2"),
            createWrite(2, "INSERT INTO %2$s VALUES (9, 2, 0)"));

    assertThat(classifyLastStep(orphan, Map.of(2, ORPHAN)))
        .contains(WaitExplanation.CHECK_OF_NEWEST_ROWS);
    assertThat(classifyLastStep(orphan, Map.of(2, DUPLICATE))).isEmpty();
    assertThat(
            classifyLastStep(
                List.of(SNAPSHOT, createUpdate(3, 0), createUpdate(2, 0)), Map.of(2, WRITTEN)))
        .isEmpty();
  }

  @Test
  void keyChangeMayPassAfterDeletedChildren() throws Exception {
    assertThat(classifyKeyChangeAfterChildDelete(SET_NULL_TABLES))
        .contains(WaitExplanation.CHECK_OF_NEWEST_ROWS);
    assertThat(classifyKeyChangeAfterChildDelete(CASCADE_TABLES))
        .contains(WaitExplanation.DELETED_CHILD);
  }

  @Test
  void cascadingKeyChangeMayNotPassAnInsertedChild() throws Exception {
    assertThat(classifyKeyChangeAfterChildInsert("")).isEmpty();
  }

  @Test
  void cascadingKeyChangeMayNotPassAChildInsertedWithDoNothing() throws Exception {
    assertThat(classifyKeyChangeAfterChildInsert(" ON CONFLICT DO NOTHING")).isEmpty();
  }

  private static Optional<WaitExplanation> classifyKeyChangeAfterChildInsert(String onConflict)
      throws Exception {
    String children = CASCADE_TABLES.getChildren();
    var steps =
        List.of(
            SNAPSHOT,
            createWrite(0, "INSERT INTO " + children + " VALUES (9, 0, 5)" + onConflict),
            createWrite(2, "UPDATE " + CASCADE_TABLES.getParents() + " SET id = 5 WHERE id = 0"),
            createCommit(0));
    return classifyLastStep(CASCADE_TABLES, steps, Map.of(0, DONE, 2, WRITTEN));
  }

  @Test
  void cascadeMayPassADeletedChildButNotAnUpdatedOne() throws Exception {
    String children = CASCADE_TABLES.getChildren();
    Step childDelete = createWrite(0, "DELETE FROM " + children + " WHERE id = 0");
    Step childUpdate = createWrite(0, "UPDATE " + children + " SET amount = 1 WHERE id = 1");
    Step cascade = createWrite(2, "DELETE FROM " + CASCADE_TABLES.getParents() + " WHERE id = 0");
    Map<Integer, Outcome> responses = Map.of(0, DONE, 2, WRITTEN);

    assertThat(
            classifyLastStep(
                CASCADE_TABLES,
                List.of(SNAPSHOT, childDelete, cascade, createCommit(0)),
                responses))
        .contains(WaitExplanation.DELETED_CHILD);
    assertThat(
            classifyLastStep(
                CASCADE_TABLES,
                List.of(SNAPSHOT, childDelete, childUpdate, cascade, createCommit(0)),
                responses))
        .isEmpty();
  }

  private static Optional<WaitExplanation> classifyKeyChangeAfterChildDelete(TablePair tables)
      throws Exception {
    var steps =
        List.of(
            SNAPSHOT,
            createWrite(
                3,
                "INSERT INTO " + tables.getParents() + " VALUES (0, 0, 5) ON CONFLICT DO NOTHING"),
            createWrite(0, "DELETE FROM " + tables.getChildren() + " WHERE parent_id = 0"),
            createWrite(2, "UPDATE " + tables.getParents() + " SET id = 5 WHERE id = 0"),
            createCommit(0));
    return classifyLastStep(tables, steps, Map.of(0, DONE, 2, WRITTEN));
  }

  @Test
  void waitingReferenceMayPassOnlyIfItsParentIsInsertedAgain() throws Exception {
    Step delete = createWrite(0, "DELETE FROM %s WHERE id = 2");
    Step insert = createWrite(0, "INSERT INTO %s VALUES (2, 2, 0)");
    Step reference = createWrite(1, "INSERT INTO %2$s VALUES (9, 2, 0)");
    Map<Integer, Outcome> responses = Map.of(0, DONE, 1, WRITTEN);

    assertThat(classifyLastStep(List.of(delete, reference, insert, createCommit(0)), responses))
        .contains(WaitExplanation.REPLACED_PARENT);
    assertThat(classifyLastStep(List.of(delete, reference, createCommit(0)), responses)).isEmpty();
  }

  @Test
  void waitingReferenceMayNotSkipItsRowAfterAPlainDelete() throws Exception {
    Step delete = createWrite(0, "DELETE FROM %s WHERE id = 2");
    Step reference = createWrite(1, "INSERT INTO %2$s SELECT 9, id, 0 FROM %1$s WHERE id = 2");
    Step otherInsert = createWrite(0, "INSERT INTO %s VALUES (7, 7, 0)");
    Map<Integer, Outcome> responses = Map.of(0, DONE, 1, new Outcome.RowCount(0));

    assertThat(classifyLastStep(List.of(delete, reference, createCommit(0)), responses)).isEmpty();
    assertThat(
            classifyLastStep(List.of(delete, reference, otherInsert, createCommit(0)), responses))
        .isEmpty();
  }

  @Test
  void referenceMayNotPassUnderAReplacedParent() throws Exception {
    var steps =
        List.of(
            SNAPSHOT,
            createWrite(3, "DELETE FROM %s WHERE id = 2"),
            createWrite(3, "INSERT INTO %s VALUES (2, 2, 0)"),
            createWrite(2, "INSERT INTO %2$s VALUES (9, 2, 0)"));

    assertThat(classifyLastStep(steps, Map.of(2, WRITTEN))).isEmpty();
  }

  @Test
  void lockedRowMayGiveAConflictOnlyIfItHasChanged() throws Exception {
    Step holder = createLock(0, 0, "KEY SHARE");
    Map<Integer, Outcome> conflict = Map.of(2, new Outcome.Failure("40001", "", "", "", ""));

    for (String policy : List.of("NOWAIT", "SKIP LOCKED")) {
      Step request = createLock(2, 0, "UPDATE " + policy);
      assertThat(classifyLastStep(List.of(SNAPSHOT, holder, createUpdate(3, 0), request), conflict))
          .contains(WaitExplanation.LOCKED_OLD_VERSION);
      assertThat(classifyLastStep(List.of(SNAPSHOT, holder, request), conflict)).isEmpty();
    }
  }

  @Test
  void keyShareLockMaySkipButNotReturnARowWhoseNewerVersionIsLocked() throws Exception {
    var steps =
        List.of(
            SNAPSHOT,
            createUpdate(3, 0),
            createLock(0, 0, "UPDATE"),
            createLock(2, 0, "KEY SHARE SKIP LOCKED"));

    assertThat(classifyLastStep(steps, Map.of(2, new Outcome.Rows(List.of("BIGINT"), List.of()))))
        .contains(WaitExplanation.IGNORED_WAIT_POLICY);
    assertThat(classifyLastStep(steps, Map.of(2, LOCKED))).isEmpty();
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

  private static Step createWrite(int session, String format) {
    return new Step(
        session, Kind.WRITE, format.formatted(TABLES.getParents(), TABLES.getChildren()));
  }

  /**
   * Runs {@code steps}, and replaces the subject's last observation. Sessions 0 to 2 are in
   * transaction blocks. A session that waits on only one system later gets the other's response.
   */
  private static Optional<WaitExplanation> classifyLastStep(
      List<Step> steps, Map<Integer, Outcome> responses, Integer... waitingSessions)
      throws Exception {
    return classifyLastStep(TABLES, steps, responses, waitingSessions);
  }

  private static Optional<WaitExplanation> classifyLastStep(
      TablePair tables,
      List<Step> steps,
      Map<Integer, Outcome> responses,
      Integer... waitingSessions)
      throws Exception {
    var script = new ArrayList<Step>();
    for (int session = 0; session < AUTOCOMMIT_SESSION; session++) {
      script.add(
          new Step(
              session,
              Kind.LOCK_FREE,
              session == 2 && steps.contains(SNAPSHOT)
                  ? "BEGIN ISOLATION LEVEL REPEATABLE READ"
                  : "BEGIN"));
    }
    script.addAll(steps);
    Trace trace = worker.replayScript(tables, new KeyRange(0), script);
    var entries = new ArrayList<>(trace.entries().subList(0, script.size()));
    Trace.Entry last = entries.removeLast();
    var observation =
        new Observation(new TreeMap<>(responses), new TreeSet<>(List.of(waitingSessions)), false);
    // Without the subject's victim, the reference stays deadlocked.
    boolean lacksVictim =
        responses.isEmpty()
            && ReferenceSystem.findVictim(last.reference().responses(), Set.of(waitingSessions))
                .isPresent();
    Observation reference =
        lacksVictim
            ? new Observation(new TreeMap<>(), observation.waitingSessions(), true)
            : last.reference();
    entries.add(new Trace.Entry(last.step(), last.inTransaction(), reference, observation));
    int session = last.step().session();
    Outcome expected = reference.responses().get(session);
    Outcome actual = responses.get(session);
    var delayed =
        (expected == null) == (actual == null)
            ? null
            : new Trace.DelayedResponse(session, expected == null ? actual : expected);
    return worker.findExplanation(new Trace(tables, trace.keys(), entries, delayed));
  }
}
