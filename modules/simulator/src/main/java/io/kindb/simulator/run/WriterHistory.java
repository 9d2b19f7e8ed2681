package io.kindb.simulator.run;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The successive states of the rows that one client owns. The times are those of a counter that
 * orders the starts and ends of all statements.
 */
final class WriterHistory {
  /** {@code id} is unique in both tables. */
  record Row(String table, long id, long topicId, long value) {}

  /** The times from {@code startTime} to {@code endTime}, inclusive. */
  record Interval(long startTime, long endTime) {
    boolean containsTime(long time) {
      return startTime <= time && time <= endTime;
    }
  }

  private static final long NEVER = Long.MAX_VALUE;

  private static final class State {
    final List<Row> rows;
    final long startTime;
    long acknowledgementTime = NEVER;

    /** The time at which the write was acknowledged, or a query had returned it. */
    long knownTime = NEVER;

    State(List<Row> rows, long startTime) {
      this.rows = rows;
      this.startTime = startTime;
    }
  }

  private final List<State> states = new ArrayList<>(List.of(new State(List.of(), 0)));

  /** Returns the rows after the last write, in the order of their ids. */
  List<Row> getRows() {
    return states.getLast().rows;
  }

  void startWrite(List<Row> newRows, long time) {
    states.add(new State(newRows, time));
  }

  void acknowledgeWrite(long time) {
    State state = states.getLast();
    state.acknowledgementTime = time;
    state.knownTime = Math.min(state.knownTime, time);
  }

  void discardWrite() {
    states.removeLast();
  }

  /**
   * Returns the times at which a query that ran during {@code query} may have taken a snapshot in
   * which {@code filter} selects {@code actualRows}. Records that the oldest such state is known.
   */
  List<Interval> recordQuery(Interval query, Predicate<Row> filter, List<Row> actualRows) {
    var intervals = new ArrayList<Interval>();
    State oldestMatch = null;
    long endTime = NEVER;
    for (State state : states.reversed()) {
      if (state.rows.stream().filter(filter).toList().equals(actualRows)) {
        intervals.add(new Interval(state.startTime, endTime));
        oldestMatch = state;
      }
      if (state.knownTime < query.startTime) {
        break;
      }
      endTime = state.acknowledgementTime;
    }
    if (oldestMatch != null) {
      oldestMatch.knownTime = Math.min(oldestMatch.knownTime, query.endTime);
    }
    return intervals;
  }
}
