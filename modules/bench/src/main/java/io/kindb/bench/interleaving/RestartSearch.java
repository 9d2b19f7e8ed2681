package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Searches for restarts of waiting statements under which the reference gives the subject's whole
 * trace. It goes breadth-first, since most traces need one.
 */
record RestartSearch(ReferenceSystem reference, Trace trace) {
  private static final int MAX_REPLAY_COUNT = 100;

  /**
   * @param restarts as in {@link TraceReplay}
   * @param rule the rule that allows the last of them
   */
  private record Candidate(Map<Integer, List<Integer>> restarts, WaitExplanation rule) {}

  Optional<WaitExplanation> findExplanation() throws SQLException {
    int stepCount = trace.entries().size();
    var candidates = new ArrayDeque<>(listCandidates(Map.of(), stepCount - 1));
    for (int count = 0; count < MAX_REPLAY_COUNT && !candidates.isEmpty(); count++) {
      Candidate candidate = candidates.remove();
      int matchCount = new TraceReplay(reference, trace, candidate.restarts()).countMatchingSteps();
      if (matchCount == stepCount) {
        return Optional.of(candidate.rule());
      }
      candidates.addAll(listCandidates(candidate.restarts(), matchCount));
    }
    return Optional.empty();
  }

  /** Returns {@code restarts} with one more restart, at a step that is not after the mismatch. */
  private List<Candidate> listCandidates(Map<Integer, List<Integer>> restarts, int mismatchIndex) {
    var candidates = new ArrayList<Candidate>();
    for (int index = mismatchIndex; index > 0; index--) {
      if (!restarts.containsKey(index)) {
        for (var order : listAllowedOrders(index).entrySet()) {
          var extended = new TreeMap<>(restarts);
          extended.put(index, order.getKey());
          candidates.add(new Candidate(extended, order.getValue()));
        }
      }
    }
    return candidates;
  }

  /** Returns the lists of sessions that may be restarted at {@code index}, each with its rule. */
  private Map<List<Integer>, WaitExplanation> listAllowedOrders(int index) {
    var orders = new LinkedHashMap<List<Integer>, WaitExplanation>();
    List<Integer> waiters = listWaitersByArrival(index);

    orders.put(
        waiters.stream()
            .filter(session -> !getWaitingEntry(session, index).inTransaction())
            .toList(),
        WaitExplanation.AUTOCOMMIT_RESTART);
    if (waiters.size() > 1 && hasWokenWaiter(index, waiters)) {
      for (List<Integer> order :
          isStrictlyQueued(index) ? List.of(waiters) : listSelections(waiters)) {
        orders.putIfAbsent(order, WaitExplanation.WAKEUP_ORDER);
      }
    }
    if (trace.entries().get(index).reference().deadlocked()) {
      listSelections(waiters)
          .forEach(order -> orders.putIfAbsent(order, WaitExplanation.QUEUE_DEADLOCK));
    }
    if (index == trace.entries().size() - 1 && isGrantedSharedLock(trace.entries().get(index))) {
      orders.putIfAbsent(waiters, WaitExplanation.QUEUED_SHARED_LOCK);
    }
    if (commitsStep(index, Step::changesKey)) {
      orders.putIfAbsent(waiters, WaitExplanation.ROW_IDENTITY);
    }
    if (commitsDelete(index, trace.tables().getChildren())) {
      orders.putIfAbsent(
          waiters.stream()
              .filter(
                  session ->
                      trace.isRepeatableRead(session)
                          && getWaitingEntry(session, index).step().freesKey())
              .toList(),
          WaitExplanation.DELETED_CHILD);
    }
    if (commitsParentReplacement(index)) {
      orders.putIfAbsent(
          waiters.stream().filter(session -> isAcceptedReference(session, index)).toList(),
          WaitExplanation.REPLACED_PARENT);
    }
    orders.remove(List.of());
    return orders;
  }

  private boolean commitsParentReplacement(int index) {
    Step commit = trace.entries().get(index).step();
    String parents = trace.tables().getParents();
    return commit.sql().equals("COMMIT")
        && trace.listTransaction(commit.session(), index).stream()
            .map(entry -> entry.step().sql())
            .dropWhile(sql -> !sql.startsWith("DELETE FROM " + parents))
            .anyMatch(sql -> sql.startsWith("INSERT INTO " + parents));
  }

  /** Returns whether only the subject has accepted the READ COMMITTED write of {@code session}. */
  private boolean isAcceptedReference(int session, int index) {
    Trace.Entry entry = trace.entries().get(index);
    Step step = getWaitingEntry(session, index).step();
    Outcome outcome = entry.subject().responses().get(session);
    boolean hasWritten =
        (outcome instanceof Outcome.Rows rows && !rows.rows().isEmpty())
            || (outcome instanceof Outcome.RowCount(long count)
                && (count > 0 || step.kind() == Step.Kind.CHECKED_COMMIT));
    return hasWritten
        && !trace.isRepeatableRead(session)
        && entry.reference().getStatus(session).equals("23503");
  }

  private static boolean isGrantedSharedLock(Trace.Entry entry) {
    return entry.step().sql().matches("SELECT .* FOR (KEY )?SHARE.*")
        && entry.subject().responses().get(entry.step().session()) instanceof Outcome.Rows;
  }

  private boolean commitsDelete(int index, String tableName) {
    return commitsStep(index, step -> step.sql().startsWith("DELETE FROM " + tableName));
  }

  private boolean commitsStep(int index, Predicate<Step> condition) {
    Step step = trace.entries().get(index).step();
    return step.sql().equals("COMMIT")
        && trace.listTransaction(step.session(), index).stream()
            .anyMatch(earlier -> condition.test(earlier.step()));
  }

  /** Returns the sessions that wait before the step at {@code index}. */
  private List<Integer> listWaitersByArrival(int index) {
    return trace.entries().get(index - 1).subject().waitingSessions().stream()
        .sorted(Comparator.comparingInt(session -> trace.findLastStepIndex(session, index)))
        .toList();
  }

  private Trace.Entry getWaitingEntry(int session, int index) {
    return trace.entries().get(trace.findLastStepIndex(session, index));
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

  /** Returns every subset of {@code sessions} in every order. The others continue as they are. */
  private static List<List<Integer>> listSelections(List<Integer> sessions) {
    var selections = new ArrayList<List<Integer>>();
    for (int first : sessions) {
      for (List<Integer> rest :
          listSelections(sessions.stream().filter(session -> session != first).toList())) {
        selections.add(Stream.concat(Stream.of(first), rest.stream()).toList());
      }
    }
    selections.add(List.of());
    return selections;
  }
}
