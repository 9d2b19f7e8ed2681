package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Replays a trace on the reference alone, and compares it with what the subject did. The replay can
 * <em>restart</em> waiters: it cancels their statements before a step, and sends them again one by
 * one after it.
 *
 * @param restarts by step index, the waiting sessions in the order in which they are restarted
 */
record TraceReplay(ReferenceSystem reference, Trace trace, Map<Integer, List<Integer>> restarts) {
  private static final String SAVEPOINT = "SAVEPOINT before_wait";
  private static final String QUERY_CANCELED = "57014";

  /** Calls {@link #replaySteps} on the case's initial rows. */
  int countMatchingSteps() throws SQLException {
    try (var _ = new CaseRows(reference.sessions(), trace.tables(), trace.keys())) {
      return replaySteps();
    }
  }

  /** Runs steps until one differs from the subject's, and returns how many did not. */
  int replaySteps() throws SQLException {
    int index = 0;
    while (index < trace.entries().size() && replayStep(index)) {
      index++;
    }
    return index;
  }

  private boolean replayStep(int index) throws SQLException {
    Observation expected = trace.entries().get(index).subject();
    List<Integer> waiterIndexes = listRestartedStatements(index);
    for (int waiterIndex : waiterIndexes.stream().sorted(Comparator.reverseOrder()).toList()) {
      if (!undoStatement(trace.entries().get(waiterIndex))) {
        return false;
      }
    }
    boolean deadlocked = false;
    for (int statementIndex : Stream.concat(Stream.of(index), waiterIndexes.stream()).toList()) {
      startStatement(statementIndex, index);
      deadlocked =
          reference.resolveDeadlocks(
              cycle -> ReferenceSystem.findVictim(expected.responses(), cycle));
    }
    return reference.sessions().takeObservation(deadlocked).matchesObservation(expected);
  }

  /** Returns the indexes of the steps whose statements are restarted at {@code index}. */
  private List<Integer> listRestartedStatements(int index) {
    return restarts.getOrDefault(index, List.of()).stream()
        .map(session -> trace.findLastStepIndex(session, index))
        .toList();
  }

  private void startStatement(int statementIndex, int currentIndex) throws SQLException {
    Trace.Entry entry = trace.entries().get(statementIndex);
    int session = entry.step().session();
    boolean isRestartedLater =
        restarts.keySet().stream()
            .anyMatch(
                index ->
                    index > currentIndex
                        && listRestartedStatements(index).contains(statementIndex));
    if (isRestartedLater && entry.inTransaction()) {
      reference.sessions().getSession(session).executeSql(SAVEPOINT);
    }
    // A canceled COMMIT cannot be sent again, so only its checks wait.
    boolean runsOnlyChecks = isRestartedLater && entry.step().kind() == Step.Kind.CHECKED_COMMIT;
    reference
        .sessions()
        .startStatement(
            session, runsOnlyChecks ? "SET CONSTRAINTS ALL IMMEDIATE" : entry.step().sql());
  }

  /** Returns false if the statement has finished. */
  private boolean undoStatement(Trace.Entry entry) throws SQLException {
    SessionGroup sessions = reference.sessions();
    int session = entry.step().session();
    sessions.cancelStatement(session);
    Outcome outcome = sessions.getResponses().remove(session);
    if (outcome == null || !outcome.getStatus().equals(QUERY_CANCELED)) {
      return false;
    }
    if (entry.inTransaction()) {
      sessions
          .getSession(session)
          .executeSql("ROLLBACK TO " + SAVEPOINT + "; RELEASE " + SAVEPOINT);
    }
    return true;
  }
}
