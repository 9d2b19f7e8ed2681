package io.kindb.bench.interleaving;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The sessions that each waiting session waits for. */
record WaitGraph(SortedMap<Integer, Set<Integer>> blockersBySession) {
  /** Returns the sessions that wait for themselves through others. */
  Set<Integer> findDeadlockedSessions() {
    return blockersBySession.keySet().stream()
        .filter(session -> findTransitiveBlockers(session).contains(session))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Set<Integer> findTransitiveBlockers(int session) {
    var blockers = new TreeSet<Integer>();
    var pending = new ArrayDeque<>(List.of(session));
    while (!pending.isEmpty()) {
      for (int blocker : blockersBySession.getOrDefault(pending.remove(), Set.of())) {
        if (blockers.add(blocker)) {
          pending.add(blocker);
        }
      }
    }
    return blockers;
  }
}
