package io.kindb.bench.interleaving;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.core.TransactionState;

/** Runs the steps of one case on both systems, until they differ. Not thread-safe. */
final class LockstepRun {
  private final ReferenceSystem reference;
  private final SubjectSystem subject;
  private final Trace trace;

  LockstepRun(ReferenceSystem reference, SubjectSystem subject, TablePair tables, KeyRange keys) {
    this.reference = reference;
    this.subject = subject;
    trace = new Trace(tables, keys, new ArrayList<>());
  }

  Trace getTrace() {
    return trace;
  }

  boolean isWaiting(int session) {
    return reference.sessions().getRunningSessions().contains(session);
  }

  TransactionState getTransactionState(int session) throws SQLException {
    return reference.sessions().getSession(session).getTransactionState();
  }

  /** Runs {@code step} if PostgreSQL specifies its outcome now, and returns whether it did. */
  boolean tryStep(Step step) throws SQLException {
    if (trace.hasDifference() || isWaiting(step.session()) || !isSpecified(step)) {
      return false;
    }
    boolean inTransaction = getTransactionState(step.session()) != TransactionState.IDLE;
    subject.sessions().startStatement(step.session(), step.sql());
    reference.sessions().startStatement(step.session(), step.sql());
    Observation expected =
        reference.sessions().takeObservation(reference.resolveDeadlocks(subject::waitForVictim));
    Observation actual = subject.observeStep(expected.waitingSessions());
    trace.entries().add(new Trace.Entry(step, inTransaction, expected, actual));
    return true;
  }

  /** Commits every transaction, which ends every wait, and compares the final rows. */
  void finishCase() throws SQLException {
    for (int round = 0; round < SessionGroup.SIZE; round++) {
      for (int session = 0; session < SessionGroup.SIZE; session++) {
        if (!isWaiting(session)
            && getTransactionState(session) != TransactionState.IDLE
            && !tryStep(StepGenerator.createCommit(session, trace.tables()))) {
          tryStep(new Step(session, Step.Kind.UNLOCK, "ROLLBACK"));
        }
      }
    }
    tryStep(new Step(0, Step.Kind.LOCK_FREE, trace.tables().formatScan(trace.keys())));
  }

  /** Nothing may depend on the locks that a statement with unordered locks holds while it waits. */
  private boolean isSpecified(Step step) {
    List<Step.Kind> waitingKinds =
        reference.sessions().getRunningSessions().stream()
            .map(session -> trace.findLastStepIndex(session, trace.entries().size() - 1))
            .map(index -> trace.entries().get(index).step().kind())
            .toList();
    return switch (step.kind()) {
      case UNLOCK -> true;
      case UNORDERED -> waitingKinds.isEmpty();
      case LOCK_FREE, LOCK, WRITE, CHECKED_COMMIT -> !waitingKinds.contains(Step.Kind.UNORDERED);
    };
  }
}
