package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the clients of one system see at the end of a step.
 *
 * @param responses by session, those that arrived during the step
 * @param deadlocked whether some waiting sessions form a cycle that has no victim
 */
record Observation(
    SortedMap<Integer, Outcome> responses, SortedSet<Integer> waitingSessions, boolean deadlocked) {
  boolean matchesObservation(Observation other) {
    return deadlocked == other.deadlocked
        && waitingSessions.equals(other.waitingSessions)
        && responses.keySet().equals(other.responses.keySet())
        && findDifferingSession(other).isEmpty();
  }

  /** Returns the first session that responds differently, or in only one of the observations. */
  OptionalInt findDifferingSession(Observation other) {
    return IntStream.range(0, SessionGroup.SIZE)
        .filter(
            session -> {
              Outcome outcome = responses.get(session);
              Outcome otherOutcome = other.responses.get(session);
              return (outcome == null || otherOutcome == null)
                  ? !Objects.equals(outcome, otherOutcome)
                  : !outcome.matchesOutcome(otherOutcome);
            })
        .findFirst();
  }

  /**
   * Returns the session that waits here but has responded in {@code other}, if nothing else
   * differs. If it has failed there, the sessions that its failure unblocked may have responded
   * too.
   */
  OptionalInt findDelayedSession(Observation other) {
    var otherResponses = new TreeMap<>(other.responses);
    List<Integer> delayed = waitingSessions.stream().filter(otherResponses::containsKey).toList();
    otherResponses.keySet().removeAll(waitingSessions);
    if (!matchesObservation(new Observation(otherResponses, waitingSessions, deadlocked))) {
      return OptionalInt.empty();
    }
    return delayed.stream()
        .filter(
            session ->
                delayed.size() == 1 || other.responses.get(session) instanceof Outcome.Failure)
        .mapToInt(session -> session)
        .findFirst();
  }

  /** Returns "ok", a SQLSTATE or "waits". */
  String getStatus(int session) {
    Outcome outcome = responses.get(session);
    return outcome == null ? "waits" : outcome.getStatus();
  }

  @Override
  public String toString() {
    var text = new StringJoiner("; ");
    responses.forEach(
        (session, outcome) ->
            text.add(Step.formatSession(session) + ": " + formatOutcome(outcome)));
    waitingSessions.forEach(session -> text.add(Step.formatSession(session) + " waits"));
    return text + (deadlocked ? "; deadlock" : "");
  }

  private static String formatOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Rows rows -> rows.rows().toString();
      case Outcome.RowCount(long count) -> "count " + count;
      case Outcome.Failure failure -> failure.toString();
    };
  }
}
