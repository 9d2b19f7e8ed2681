package io.kindb.bench.history.check;

import io.kindb.bench.history.model.DeleteAction;
import io.kindb.bench.history.model.Exchange;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyState;
import io.kindb.bench.history.model.Guarantee;
import io.kindb.bench.history.model.Specification;
import io.kindb.bench.history.model.Transition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Searches for an order of one family's exchanges that respects real time and the specification.
 *
 * <p>Invariant: after each response, {@code candidates} holds every state that some order of the
 * completed exchanges and of a subset of the open ones ends in, up to steps that can still be taken
 * later. An exchange with an unknown outcome stays open forever.
 */
final class Linearizer {
  /**
   * An exchange, with the delete actions of links that it may follow.
   *
   * @param isCascadeCompletion whether this is the second effect of a delete that was acknowledged
   *     without a NOTICE
   */
  record Invocation(
      int id, Exchange exchange, Set<DeleteAction> linkActions, boolean isCascadeCompletion) {
    /** The id is unique in a family, and the search hashes an invocation for each candidate. */
    @Override
    public int hashCode() {
      return Long.hashCode(id * 0x9E37_79B9_7F4A_7C15L);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Invocation invocation && invocation.id == id;
    }
  }

  /** A state, and the open invocations that have taken effect in it. */
  private record Candidate(FamilyState state, Set<Invocation> applied) {}

  private final Specification specification;
  private final List<Invocation> openInvocations = new ArrayList<>(0);
  private List<Candidate> candidates = List.of(new Candidate(FamilyState.EMPTY, Set.of()));

  Linearizer(Family family) {
    specification = new Specification(family);
  }

  void startInvocation(Invocation invocation) {
    openInvocations.add(invocation);
  }

  /** Returns the violated guarantee if no order contains {@code completed}. */
  Optional<Guarantee> completeInvocation(Invocation completed) {
    var survivors = new LinkedHashSet<Candidate>();
    var visited = new HashSet<>(candidates);
    var queue = new ArrayDeque<>(candidates);
    while (!queue.isEmpty()) {
      Candidate candidate = queue.remove();
      if (candidate.applied().contains(completed)) {
        var applied = new HashSet<>(candidate.applied());
        applied.remove(completed);
        survivors.add(new Candidate(candidate.state(), Set.copyOf(applied)));
      } else {
        listSuccessors(candidate).stream().filter(visited::add).forEach(queue::add);
      }
    }
    if (survivors.isEmpty()) {
      var rejection =
          (Transition.Rejected) listTransitions(candidates.getFirst(), completed).getFirst();
      return Optional.of(rejection.guarantee());
    }
    openInvocations.remove(completed);
    candidates = List.copyOf(survivors);
    return Optional.empty();
  }

  List<FamilyState> listStates() {
    return candidates.stream().map(Candidate::state).distinct().toList();
  }

  private List<Candidate> listSuccessors(Candidate candidate) {
    var successors = new ArrayList<Candidate>();
    for (Invocation invocation : openInvocations) {
      if (candidate.applied().contains(invocation)) {
        continue;
      }
      for (Transition transition : listTransitions(candidate, invocation)) {
        if (transition instanceof Transition.Accepted(FamilyState state)) {
          var applied = new HashSet<>(candidate.applied());
          applied.add(invocation);
          successors.add(new Candidate(state, applied));
        }
      }
    }
    return successors;
  }

  private List<Transition> listTransitions(Candidate candidate, Invocation invocation) {
    if (invocation.isCascadeCompletion()) {
      return List.of(
          specification.applyCascadeCompletion(candidate.state(), invocation.exchange().request()));
    }
    return invocation.linkActions().stream()
        .map(
            action -> specification.applyExchange(candidate.state(), invocation.exchange(), action))
        .toList();
  }
}
