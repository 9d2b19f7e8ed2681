package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tests a trace against the rules of {@link WaitExplanation}, by replaying it on the reference. */
record WaitClassifier(ReferenceSystem reference, Trace trace) {
  @FunctionalInterface
  private interface Experiment {
    boolean confirmsRule() throws SQLException;
  }

  /** The usual outcome of a race appears within the first replays, and a rare one may need all. */
  private static final int FIRST_RACE_COUNT = 3;

  private static final int MAX_RACE_COUNT = 300;

  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String LOCK_NOT_AVAILABLE = "55P03";

  Optional<WaitExplanation> findExplanation() throws SQLException {
    if (isEarlyDeadlock()) {
      return Optional.of(WaitExplanation.EARLY_DEADLOCK);
    }
    if (isReproducedByRace(FIRST_RACE_COUNT)) {
      return Optional.of(WaitExplanation.WAKEUP_RACE);
    }
    if (ignoresWaitPolicy()) {
      return Optional.of(WaitExplanation.IGNORED_WAIT_POLICY);
    }
    if (isLockedOldVersion()) {
      return Optional.of(WaitExplanation.LOCKED_OLD_VERSION);
    }
    if (isOvertakingWaiter() || isReorderedByKeyShareLock()) {
      return Optional.of(WaitExplanation.OVERTAKING_WAITER);
    }
    if (isCheckOfNewestRows()) {
      return Optional.of(WaitExplanation.CHECK_OF_NEWEST_ROWS);
    }
    if (isAutocommitWithoutEffect()) {
      return Optional.of(WaitExplanation.AUTOCOMMIT_WITHOUT_EFFECT);
    }
    if (waitsBeforeStop()
        || IntStream.range(0, SessionGroup.SIZE).anyMatch(this::conflictsBeforeViolation)
        || stopsBeforeWait()) {
      return Optional.of(WaitExplanation.ORDER_OF_CHECKS);
    }
    Optional<WaitExplanation> explanation = new RestartSearch(reference, trace).findExplanation();
    return explanation.isEmpty() && isReproducedByRace(MAX_RACE_COUNT)
        ? Optional.of(WaitExplanation.WAKEUP_RACE)
        : explanation;
  }

  private boolean isEarlyDeadlock() throws SQLException {
    Trace.Entry last = trace.entries().getLast();
    var victim =
        ReferenceSystem.findVictim(last.subject().responses(), last.reference().waitingSessions());
    if (victim.isEmpty()) {
      return false;
    }
    return runAtDifference(
        () -> {
          for (int session = 0; session < SessionGroup.SIZE; session++) {
            if (!reference.sessions().getRunningSessions().contains(session)) {
              reference.sessions().getSession(session).endTransaction();
              if (reference
                  .waitUntilSettled()
                  .findDeadlockedSessions()
                  .contains(victim.get().getKey())) {
                return true;
              }
            }
          }
          return false;
        });
  }

  private boolean hasRace() {
    return trace.entries().stream().anyMatch(entry -> entry.subject().waitingSessions().size() > 1);
  }

  private boolean isReproducedByRace(int replayCount) throws SQLException {
    if (!hasRace()) {
      return false;
    }
    for (int count = 0; count < replayCount; count++) {
      if (isReproduced(trace)) {
        return true;
      }
    }
    return false;
  }

  private boolean isOvertakingWaiter() {
    int lastIndex = trace.entries().size() - 1;
    Trace.Entry last = trace.entries().getLast();
    Trace.DelayedResponse delayed = findConfirmedDelay(last.reference());
    if (delayed == null || !hasNoRow(delayed.outcome()) || !last.step().sql().equals("COMMIT")) {
      return false;
    }
    int arrivalIndex = trace.findLastStepIndex(delayed.session(), lastIndex);
    return trace.entries().get(arrivalIndex).step().sql().contains("AND amount")
        && last.subject().responses().keySet().stream()
            .anyMatch(session -> trace.findLastStepIndex(session, lastIndex) < arrivalIndex);
  }

  /** Applies only if no waiter conflicts with a key-share lock, which can then be left out. */
  private boolean isReorderedByKeyShareLock() throws SQLException {
    int lastIndex = trace.entries().size() - 1;
    if (!trace.entries().getLast().step().sql().equals("COMMIT") || lastIndex == 0) {
      return false;
    }
    List<Step> waiters =
        trace.entries().get(lastIndex - 1).subject().waitingSessions().stream()
            .map(session -> getLastEntry(session).step())
            .toList();
    if (waiters.size() < 2
        || waiters.stream()
            .anyMatch(step -> step.freesKey() || step.sql().contains("FOR UPDATE"))) {
      return false;
    }
    Trace unlocked = trace;
    for (Trace.Entry entry : trace.entries()) {
      Step step = entry.step();
      if (step.sql().contains("FOR KEY SHARE") && !entry.hasWaited()) {
        String query = step.sql().replaceFirst(" FOR KEY SHARE.*", "");
        unlocked = unlocked.replaceStep(step, new Step(step.session(), Step.Kind.LOCK_FREE, query));
      }
    }
    return !unlocked.equals(trace)
        && new WaitClassifier(reference, unlocked).isReproducedByRace(MAX_RACE_COUNT);
  }

  private boolean ignoresWaitPolicy() throws SQLException {
    Trace.Entry last = trace.entries().getLast();
    Step step = last.step();
    var stronger = new Step(step.session(), step.kind(), step.sql().replace("KEY SHARE", "SHARE"));
    return last.step().sql().matches(".* FOR KEY SHARE (NOWAIT|SKIP LOCKED)")
        && last.reference()
            .findDelayedSession(last.subject())
            .equals(OptionalInt.of(step.session()))
        && (isReproduced(trace.replaceStep(step, stronger))
            || (trace.isRepeatableRead(step.session()) && isReproducedAtNewSnapshot(stronger)));
  }

  private boolean isReproducedAtNewSnapshot(Step step) throws SQLException {
    Outcome actual = trace.entries().getLast().subject().responses().get(step.session());
    SessionGroup sessions = reference.sessions();
    return runBeforeLastStep(
        () -> {
          sessions.getSession(step.session()).endTransaction();
          reference.waitUntilSettled();
          sessions.startStatement(step.session(), step.sql());
          reference.waitUntilSettled();
          Outcome outcome = sessions.getResponses().get(step.session());
          return outcome != null && actual != null && outcome.matchesOutcome(actual);
        });
  }

  private boolean isLockedOldVersion() throws SQLException {
    Trace.Entry last = trace.entries().getLast();
    int session = last.step().session();
    Outcome expected = last.reference().responses().get(session);
    if (!last.step().sql().matches("SELECT .* (NOWAIT|SKIP LOCKED)")
        || !last.subject().getStatus(session).equals(SERIALIZATION_FAILURE)
        || !(expected instanceof Outcome.Rows
            || last.reference().getStatus(session).equals(LOCK_NOT_AVAILABLE))) {
      return false;
    }
    return runBeforeLastStep(
        () -> {
          reference.sessions().finishAlone(session);
          return isConflict(
              reference.sessions().getSession(session).runStatement(last.step().sql()));
        });
  }

  private boolean isCheckOfNewestRows() throws SQLException {
    Trace.Entry last = trace.entries().getLast();
    Trace readCommitted = trace;
    for (var response : last.subject().responses().entrySet()) {
      int session = response.getKey();
      if (last.reference().getStatus(session).equals(SERIALIZATION_FAILURE)
          && !isConflict(response.getValue())
          && (isViolation(response.getValue())
              || (canConflictOnlyInCheck(getLastEntry(session).step())
                  && !mayReferenceReplacedParent(session)))) {
        Step begin = trace.listTransaction(session, trace.entries().size() - 1).getFirst().step();
        readCommitted =
            readCommitted.replaceStep(begin, new Step(session, Step.Kind.LOCK_FREE, "BEGIN"));
      }
    }
    return !readCommitted.equals(trace)
        && (isReproduced(readCommitted)
            || new RestartSearch(reference, readCommitted).findExplanation().isPresent());
  }

  /** Excludes a statement that may meet another session's write to its own row: a lost update. */
  private boolean canConflictOnlyInCheck(Step step) {
    boolean changesKey = step.freesKey() && step.sql().startsWith("UPDATE");
    return step.kind() == Step.Kind.CHECKED_COMMIT
        || (step.sql().startsWith("INSERT INTO " + trace.tables().getChildren())
            && !step.sql().contains("ON CONFLICT"))
        || (changesKey
            && trace.listConcurrentSteps(step.session()).stream()
                .noneMatch(other -> mayWriteSameRow(step, other)));
  }

  /** READ COMMITTED accepts a parent that has taken the key of the snapshot's parent. */
  private boolean mayReferenceReplacedParent(int session) {
    Step last = getLastEntry(session).step();
    List<Step> checkedSteps =
        last.kind() == Step.Kind.CHECKED_COMMIT
            ? trace.listTransaction(session, trace.entries().size() - 1).stream()
                .map(Trace.Entry::step)
                .toList()
            : List.of(last);
    return checkedSteps.stream()
            .anyMatch(
                step ->
                    writesChildren(step)
                        && (step.sql().startsWith("INSERT")
                            || step.sql().contains("SET parent_id")))
        && trace.listConcurrentSteps(session).stream()
            .anyMatch(other -> other.freesKey() && !writesChildren(other));
  }

  /** A write to a parent may also write its children, by an action. */
  private boolean mayWriteSameRow(Step keyChange, Step other) {
    if (!other.sql().matches("(INSERT|UPDATE|DELETE).*")) {
      return false;
    }
    boolean writesChildren = writesChildren(keyChange);
    if (writesChildren == writesChildren(other)) {
      return !other.sql().contains("DO NOTHING") && keyChange.mayNameSameRow(other);
    }
    return writesChildren
        ? trace.tables().changesChildrenOnDelete() && other.freesKey()
        : trace.tables().changesChildrenOnUpdate();
  }

  private boolean writesChildren(Step write) {
    return write
        .sql()
        .matches("(INSERT INTO|UPDATE|DELETE FROM) " + trace.tables().getChildren() + ".*");
  }

  private boolean isAutocommitWithoutEffect() {
    Trace.DelayedResponse delayed = findConfirmedDelay(trace.entries().getLast().subject());
    return delayed != null
        && !getLastEntry(delayed.session()).inTransaction()
        && !getLastEntry(delayed.session()).step().sql().startsWith("SELECT")
        && (isViolation(delayed.outcome()) || hasNoRow(delayed.outcome()));
  }

  private boolean waitsBeforeStop() {
    Trace.DelayedResponse delayed = findConfirmedDelay(trace.entries().getLast().reference());
    if (delayed == null) {
      return false;
    }
    Step step = getLastEntry(delayed.session()).step();
    return isStoppedByKey(delayed)
        || (isConflict(delayed.outcome()) && step.kind() == Step.Kind.UNORDERED);
  }

  /**
   * A lock that the subject takes before its check can close a cycle, or meet a row that is newer
   * than the snapshot.
   */
  private boolean conflictsBeforeViolation(int session) {
    Trace.Entry last = trace.entries().getLast();
    Outcome expected = last.reference().responses().get(session);
    int lastIndex = trace.entries().size() - 1;
    boolean isPossible =
        switch (last.subject().getStatus(session)) {
          case ReferenceSystem.DEADLOCK_DETECTED ->
              session == last.step().session()
                  && lastIndex > 0
                  && !trace.entries().get(lastIndex - 1).subject().waitingSessions().isEmpty();
          case SERIALIZATION_FAILURE ->
              getLastEntry(session).step().kind() == Step.Kind.UNORDERED
                  && trace.isRepeatableRead(session);
          default -> false;
        };
    if (expected == null || !isViolation(expected) || !isPossible) {
      return false;
    }
    var responses = new TreeMap<>(last.subject().responses());
    responses.put(session, expected);
    return last.reference()
        .matchesObservation(new Observation(responses, last.subject().waitingSessions(), false));
  }

  /**
   * The reference must fail or skip the statement whether the other sessions roll back or commit.
   */
  private boolean stopsBeforeWait() throws SQLException {
    Trace.DelayedResponse delayed = findConfirmedDelay(trace.entries().getLast().subject());
    if (delayed == null || !(isStoppedByKey(delayed) || isConflict(delayed.outcome()))) {
      return false;
    }
    SessionGroup sessions = reference.sessions();
    return runAtDifference(
        () -> {
          for (int count = 0; count < SessionGroup.SIZE * SessionGroup.SIZE; count++) {
            int session = count % SessionGroup.SIZE;
            if (session != delayed.session() && !sessions.getRunningSessions().contains(session)) {
              sessions.startStatement(session, "COMMIT");
              reference.waitUntilSettled();
            }
          }

          Outcome outcome = sessions.getResponses().get(delayed.session());
          // A session that is deadlocked with this one cannot commit before it.
          return outcome == null
              ? reference.waitUntilSettled().findDeadlockedSessions().contains(delayed.session())
              : (outcome.matchesOutcome(delayed.outcome()) || isConflict(outcome));
        });
  }

  /** Returns the delayed response, if the other system gave the same one in {@code immediate}. */
  private Trace.@Nullable DelayedResponse findConfirmedDelay(Observation immediate) {
    Trace.DelayedResponse delayed = trace.delayedResponse();
    Outcome outcome = delayed == null ? null : immediate.responses().get(delayed.session());
    return delayed != null && outcome != null && outcome.matchesOutcome(delayed.outcome())
        ? delayed
        : null;
  }

  private boolean isReproduced(Trace expected) throws SQLException {
    return new TraceReplay(reference, expected, Map.of()).countMatchingSteps()
        == expected.entries().size();
  }

  /** Replays the trace up to its difference, and repeats that if a race ends in another way. */
  private boolean runAtDifference(Experiment experiment) throws SQLException {
    for (int count = 0; count < (hasRace() ? MAX_RACE_COUNT : 1); count++) {
      try (var _ = new CaseRows(reference.sessions(), trace.tables(), trace.keys())) {
        int matchCount = new TraceReplay(reference, trace, Map.of()).replaySteps();
        if (matchCount >= trace.entries().size() - 1) {
          return matchCount < trace.entries().size() && experiment.confirmsRule();
        }
      }
    }
    return false;
  }

  private boolean runBeforeLastStep(Experiment experiment) throws SQLException {
    List<Trace.Entry> entries = trace.entries().subList(0, trace.entries().size() - 1);
    var prefix = new Trace(trace.tables(), trace.keys(), entries, null);
    try (var _ = new CaseRows(reference.sessions(), trace.tables(), trace.keys())) {
      return new TraceReplay(reference, prefix, Map.of()).replaySteps() == entries.size()
          && experiment.confirmsRule();
    }
  }

  private Trace.Entry getLastEntry(int session) {
    return trace.entries().get(trace.findLastStepIndex(session, trace.entries().size() - 1));
  }

  /** Returns whether the statement violated a constraint, or ON CONFLICT skipped it. */
  private boolean isStoppedByKey(Trace.DelayedResponse response) {
    return isViolation(response.outcome())
        || (hasNoRow(response.outcome())
            && getLastEntry(response.session()).step().sql().contains("ON CONFLICT"));
  }

  private static boolean isConflict(Outcome outcome) {
    return outcome.getStatus().equals(SERIALIZATION_FAILURE);
  }

  private static boolean isViolation(Outcome outcome) {
    return outcome.getStatus().startsWith("23");
  }

  private static boolean hasNoRow(Outcome outcome) {
    return outcome.equals(new Outcome.RowCount(0))
        || (outcome instanceof Outcome.Rows rows && rows.rows().isEmpty());
  }
}
