package io.kindb.bench.interleaving;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Tests a trace against the rules of {@link WaitExplanation}, by replaying it on the reference. */
record WaitClassifier(ReferenceSystem reference, Trace trace) {
  private static final int MAX_RESTART_REPLAY_COUNT = 60;

  /** The usual outcome of a race appears within the first replays, and a rare one may need all. */
  private static final int FIRST_RACE_COUNT = 3;

  private static final int MAX_RACE_COUNT = 300;

  Optional<WaitExplanation> findExplanation() throws SQLException {
    if (isEarlyDeadlock()) {
      return Optional.of(WaitExplanation.EARLY_DEADLOCK);
    }
    if (isReproducedByRace(FIRST_RACE_COUNT)) {
      return Optional.of(WaitExplanation.WAKEUP_RACE);
    }
    if (isReproducedByRestarts()) {
      return Optional.of(WaitExplanation.WAKEUP_ORDER);
    }
    return isReproducedByRace(MAX_RACE_COUNT)
        ? Optional.of(WaitExplanation.WAKEUP_RACE)
        : Optional.empty();
  }

  private boolean isReproducedByRace(int replayCount) throws SQLException {
    if (trace.entries().stream().allMatch(entry -> entry.subject().waitingSessions().size() < 2)) {
      return false;
    }
    for (int count = 0; count < replayCount; count++) {
      if (countMatchingSteps(Map.of()) == trace.entries().size()) {
        return true;
      }
    }
    return false;
  }

  private int countMatchingSteps(Map<Integer, List<Integer>> restarts) throws SQLException {
    try (var _ = new CaseRows(reference.sessions(), trace.tables(), trace.keys())) {
      return new TraceReplay(reference, trace, restarts).countMatchingSteps();
    }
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
      if (new TraceReplay(reference, trace, Map.of()).countMatchingSteps()
          != trace.entries().size() - 1) {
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

  /** Searches breadth-first, since most traces differ by one race. */
  private boolean isReproducedByRestarts() throws SQLException {
    int stepCount = trace.entries().size();
    var candidates = new ArrayDeque<>(listCandidates(Map.of(), stepCount - 1));
    for (int count = 0; count < MAX_RESTART_REPLAY_COUNT && !candidates.isEmpty(); count++) {
      Map<Integer, List<Integer>> restarts = candidates.remove();
      int matchCount = countMatchingSteps(restarts);
      if (matchCount == stepCount) {
        return true;
      }
      candidates.addAll(listCandidates(restarts, matchCount));
    }
    return false;
  }

  /** Returns {@code restarts} with one more restart, at a race that is not after the mismatch. */
  private List<Map<Integer, List<Integer>>> listCandidates(
      Map<Integer, List<Integer>> restarts, int mismatchIndex) {
    var candidates = new ArrayList<Map<Integer, List<Integer>>>();
    for (int index = mismatchIndex; index > 0; index--) {
      List<Integer> waiters = listWaitersByArrival(index);
      if (waiters.size() < 2 || restarts.containsKey(index) || !hasWokenWaiter(index, waiters)) {
        continue;
      }
      int stepIndex = index;
      // A canceled COMMIT cannot be sent again, so it continues before the restarted statements.
      waiters = waiters.stream().filter(session -> !isCommitting(session, stepIndex)).toList();
      boolean mayOvertake = !isStrictlyQueued(index);
      for (List<Integer> order : mayOvertake ? listPermutations(waiters) : List.of(waiters)) {
        var candidate = new TreeMap<>(restarts);
        candidate.put(index, order);
        candidates.add(candidate);
      }
    }
    return candidates;
  }

  /** Returns the sessions that wait before the step at {@code index}. */
  private List<Integer> listWaitersByArrival(int index) {
    return trace.entries().get(index - 1).subject().waitingSessions().stream()
        .sorted(Comparator.comparingInt(session -> trace.findLastStepIndex(session, index)))
        .toList();
  }

  private boolean isCommitting(int session, int index) {
    Step step = trace.entries().get(trace.findLastStepIndex(session, index)).step();
    return step.kind() == Step.Kind.CHECKED_COMMIT;
  }

  private boolean hasWokenWaiter(int index, List<Integer> waiters) {
    Trace.Entry entry = trace.entries().get(index);
    return entry.step().kind() == Step.Kind.UNLOCK
        || entry.step().kind() == Step.Kind.CHECKED_COMMIT
        || !entry.subject().waitingSessions().containsAll(waiters)
        || !entry.reference().waitingSessions().containsAll(waiters);
  }

  private boolean isStrictlyQueued(int index) {
    var lockingSessions = new TreeSet<Integer>();
    for (Trace.Entry entry : trace.entries().subList(0, index)) {
      int session = entry.step().session();
      if (!entry.inTransaction()) {
        lockingSessions.remove(session);
      }
      boolean isQueued =
          switch (entry.step().kind()) {
            case LOCK_FREE, UNLOCK, CHECKED_COMMIT -> true;
            case LOCK -> entry.inTransaction() && lockingSessions.add(session);
            case WRITE, UNORDERED -> false;
          };
      if (!isQueued) {
        return false;
      }
    }
    return true;
  }

  private static List<List<Integer>> listPermutations(List<Integer> sessions) {
    if (sessions.size() <= 1) {
      return List.of(sessions);
    }
    var permutations = new ArrayList<List<Integer>>();
    for (int first : sessions) {
      for (List<Integer> rest :
          listPermutations(sessions.stream().filter(session -> session != first).toList())) {
        permutations.add(Stream.concat(Stream.of(first), rest.stream()).toList());
      }
    }
    return permutations;
  }
}
