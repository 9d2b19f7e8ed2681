package io.kindb.bench.interleaving;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.OptionalInt;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;

/** Runs the steps of one case on both systems, until they differ. Not thread-safe. */
final class LockstepRun {
  private final ReferenceSystem reference;
  private final SubjectSystem subject;
  private final Trace trace;

  LockstepRun(ReferenceSystem reference, SubjectSystem subject, TablePair tables, KeyRange keys) {
    this.reference = reference;
    this.subject = subject;
    trace = new Trace(tables, keys, new ArrayList<>(), null);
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

  /** Runs {@code step} if it is comparable now, and returns whether it did. */
  boolean tryStep(Step step) throws SQLException {
    if (trace.hasDifference() || isWaiting(step.session()) || !createFilter().isComparable(step)) {
      return false;
    }
    boolean inTransaction = getTransactionState(step.session()) != TransactionState.IDLE;
    subject.sessions().startStatement(step.session(), step.sql());
    reference.sessions().startStatement(step.session(), step.sql());
    Observation expected =
        reference.sessions().takeObservation(reference.resolveDeadlocks(subject::waitForVictim));
    if (step.sql().equals("COMMIT")
        && expected.waitingSessions().stream().anyMatch(trace::isRepeatableRead)) {
      subject.waitForStaleWaiters();
    }
    Observation actual = subject.observeStep(expected.waitingSessions());
    trace.entries().add(new Trace.Entry(step, inTransaction, expected, actual));
    return true;
  }

  /** Commits every transaction, which ends every wait, and compares the final rows. */
  Trace finishCase() throws SQLException {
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
    return new Trace(trace.tables(), trace.keys(), trace.entries(), findDelayedResponse());
  }

  private Trace.@Nullable DelayedResponse findDelayedResponse() throws SQLException {
    Trace.Entry last = trace.entries().getLast();
    OptionalInt delayedOnSubject = last.subject().findDelayedSession(last.reference());
    if (delayedOnSubject.isPresent()) {
      return subject.sessions().finishAlone(delayedOnSubject.getAsInt());
    }
    OptionalInt delayedOnReference = last.reference().findDelayedSession(last.subject());
    return delayedOnReference.isPresent()
        ? reference.sessions().finishAlone(delayedOnReference.getAsInt())
        : null;
  }

  private StepFilter createFilter() throws SQLException {
    var openSessions = new TreeSet<Integer>();
    for (int session = 0; session < SessionGroup.SIZE; session++) {
      if (isWaiting(session) || getTransactionState(session) != TransactionState.IDLE) {
        openSessions.add(session);
      }
    }
    return new StepFilter(trace, openSessions);
  }
}
