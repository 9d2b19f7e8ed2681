package io.kindb.bench.interleaving;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.comparison.Outcome;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Tests a trace against the rules of {@link WaitExplanation}, by replaying it on the reference. */
record WaitClassifier(ReferenceSystem reference, Trace trace) {
  /** The usual outcome of a race appears within the first replays, and a rare one may need all. */
  private static final int FIRST_RACE_COUNT = 3;

  private static final int MAX_RACE_COUNT = 300;

  private static final String SERIALIZATION_FAILURE = "40001";

  Optional<WaitExplanation> findExplanation() throws SQLException {
    if (isEarlyDeadlock()) {
      return Optional.of(WaitExplanation.EARLY_DEADLOCK);
    }
    if (isReproducedByRace(FIRST_RACE_COUNT)) {
      return Optional.of(WaitExplanation.WAKEUP_RACE);
    }
    if (isConflictOnOldVersion()) {
      return Optional.of(WaitExplanation.CHECK_OF_NEWEST_ROWS);
    }
    Optional<WaitExplanation> explanation = explainDelayedResponse();
    if (explanation.isEmpty()) {
      explanation = new RestartSearch(reference, trace).findExplanation();
    }
    return explanation.isEmpty() && isReproducedByRace(MAX_RACE_COUNT)
        ? Optional.of(WaitExplanation.WAKEUP_RACE)
        : explanation;
  }

  private boolean isReproducedByRace(int replayCount) throws SQLException {
    if (trace.entries().stream().allMatch(entry -> entry.subject().waitingSessions().size() < 2)) {
      return false;
    }
    for (int count = 0; count < replayCount; count++) {
      if (new TraceReplay(reference, trace, Map.of()).countMatchingSteps()
          == trace.entries().size()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Covers a write without an effect, to which one system responds only after the others' rollback.
   */
  private Optional<WaitExplanation> explainDelayedResponse() {
    Trace.DelayedResponse delayed = trace.delayedResponse();
    if (delayed == null) {
      return Optional.empty();
    }
    Trace.Entry last = trace.entries().getLast();
    Trace.Entry statement =
        trace.entries().get(trace.findLastStepIndex(delayed.session(), trace.entries().size() - 1));
    boolean hasSubjectWaited = last.subject().waitingSessions().contains(delayed.session());
    Outcome immediate =
        requireNonNull(
            (hasSubjectWaited ? last.reference() : last.subject())
                .responses()
                .get(delayed.session()));
    if (!immediate.matchesOutcome(delayed.outcome())
        || statement.step().sql().startsWith("SELECT")) {
      return Optional.empty();
    }
    boolean isViolation = immediate.getStatus().startsWith("23");
    boolean hasNoRow =
        immediate.equals(new Outcome.RowCount(0))
            || (immediate instanceof Outcome.Rows rows && rows.rows().isEmpty());
    if (hasSubjectWaited) {
      boolean skipsConflict = hasNoRow && statement.step().sql().contains("ON CONFLICT");
      return isViolation || skipsConflict
          ? Optional.of(WaitExplanation.ORDER_OF_CHECKS)
          : Optional.empty();
    }
    if (isViolation
        && statement.step().kind() == Step.Kind.CHECKED_COMMIT
        && countWrites(delayed.session()) > 1) {
      return Optional.of(WaitExplanation.ORDER_OF_CHECKS);
    }
    return !statement.inTransaction() && (isViolation || hasNoRow)
        ? Optional.of(WaitExplanation.AUTOCOMMIT_WITHOUT_EFFECT)
        : Optional.empty();
  }

  private boolean isConflictOnOldVersion() throws SQLException {
    int lastIndex = trace.entries().size() - 1;
    Trace.Entry last = trace.entries().get(lastIndex);
    for (var response : last.subject().responses().entrySet()) {
      int session = response.getKey();
      List<Step> transaction = trace.listTransaction(session, lastIndex);
      boolean isConstraintCheck =
          response.getValue().getStatus().startsWith("23")
              || transaction.getLast().kind() == Step.Kind.CHECKED_COMMIT;
      if (isConstraintCheck && last.reference().getStatus(session).equals(SERIALIZATION_FAILURE)) {
        Trace readCommitted =
            trace.replaceStep(
                transaction.getFirst(), new Step(session, Step.Kind.LOCK_FREE, "BEGIN"));
        return new TraceReplay(reference, readCommitted, Map.of()).countMatchingSteps() > lastIndex;
      }
    }
    return false;
  }

  private long countWrites(int session) {
    return trace.listTransaction(session, trace.entries().size() - 1).stream()
        .filter(step -> step.sql().matches("(INSERT|UPDATE|DELETE).*"))
        .count();
  }

  private boolean isEarlyDeadlock() throws SQLException {
    Trace.Entry last = trace.entries().getLast();
    var victim =
        ReferenceSystem.findVictim(last.subject().responses(), last.reference().waitingSessions());
    if (victim.isEmpty()) {
      return false;
    }
    SessionGroup sessions = reference.sessions();
    try (var _ = new CaseRows(sessions, trace.tables(), trace.keys())) {
      if (new TraceReplay(reference, trace, Map.of()).replaySteps() != trace.entries().size() - 1) {
        return false;
      }
      for (int session = 0; session < SessionGroup.SIZE; session++) {
        if (!last.reference().waitingSessions().contains(session)) {
          sessions.getSession(session).endTransaction();
          if (reference
              .waitUntilSettled()
              .findDeadlockedSessions()
              .contains(victim.get().getKey())) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
