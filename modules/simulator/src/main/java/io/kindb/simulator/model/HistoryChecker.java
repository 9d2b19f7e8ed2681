package io.kindb.simulator.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a history is linearizable. It follows the events in order, keeping every
 * configuration that explains them, and linearizes a call only when some return requires it.
 */
public final class HistoryChecker {
  private static final int REPORTED_EVENT_COUNT = 60;

  /** A state, and the open calls that have already taken effect in it. */
  private record Configuration(ModelState state, BitSet linearizedCallIds) {}

  private final History history;
  private final List<Call> openCalls = new ArrayList<>();
  private final Map<Integer, Set<Integer>> changingColumnsByCallId = new HashMap<>();
  private Set<Integer> changingColumns = Set.of();
  private Set<Configuration> configurations;

  private HistoryChecker(History history) {
    this.history = history;
    configurations =
        Set.of(
            new Configuration(
                ModelState.createEmpty(history.schema, history.initialActions), new BitSet()));
  }

  /** Throws an {@link AssertionError} that describes the first call that cannot be explained. */
  public static void checkHistory(History history) {
    var checker = new HistoryChecker(history);
    for (int index = 0; index < history.events.size(); index++) {
      checker.handleEvent(index);
    }
  }

  private void handleEvent(int eventIndex) {
    History.Event event = history.events.get(eventIndex);
    Call call = history.calls.get(event.callId());
    boolean hasEffect = !(call.outcome() instanceof Outcome.Refused);
    if (event.isReturn() && hasEffect) {
      Set<Configuration> next = linearizeThrough(call);
      if (next.isEmpty()) {
        throw new AssertionError(describeViolation(eventIndex));
      }
      configurations = next;
      openCalls.remove(call);
    } else if (hasEffect) {
      openCalls.add(call);
    }
    recordChangingColumns(call, event.isReturn());
  }

  /** Notes, for each open call, the columns whose schema change overlaps it. */
  private void recordChangingColumns(Call call, boolean isReturn) {
    if (call.operation() instanceof Operation.SetAction change) {
      changingColumns = isReturn ? Set.of() : Set.of(change.column());
    }
    for (Call open : openCalls) {
      changingColumnsByCallId
          .computeIfAbsent(open.id(), _ -> new HashSet<>())
          .addAll(changingColumns);
    }
  }

  /** Returns the configurations in which {@code returned} has taken effect. */
  private Set<Configuration> linearizeThrough(Call returned) {
    var results = new LinkedHashSet<Configuration>();
    var visited = new HashSet<>(configurations);
    var queue = new ArrayDeque<>(configurations);
    while (!queue.isEmpty()) {
      Configuration configuration = queue.remove();
      if (configuration.linearizedCallIds.get(returned.id())) {
        Configuration closed = closeCall(configuration, returned);
        results.add(closed);
        // Other calls may also take effect between a delete and the end of its cascade.
        if (closed.state.equals(configuration.state)) {
          continue;
        }
      }
      for (Call call : openCalls) {
        Configuration next = linearizeCall(configuration, call);
        if (next != null && visited.add(next)) {
          queue.add(next);
        }
      }
    }
    return results;
  }

  private @Nullable Configuration linearizeCall(Configuration configuration, Call call) {
    if (configuration.linearizedCallIds.get(call.id())) {
      return null;
    }
    ModelState state =
        Transition.applyCall(
            history.schema,
            configuration.state,
            call,
            changingColumnsByCallId.getOrDefault(call.id(), Set.of()));
    if (state == null) {
      return null;
    }
    var callIds = (BitSet) configuration.linearizedCallIds.clone();
    callIds.set(call.id());
    openCalls.stream()
        .filter(open -> skipsReplacement(open, call))
        .forEach(open -> callIds.set(open.id()));
    return new Configuration(state, callIds);
  }

  /**
   * As in PostgreSQL, a write whose row a transaction deletes does not act on the row that the same
   * transaction inserts. It takes effect between the two, when the key has no row. A recorded
   * transaction has only inserts that added their row.
   */
  private static boolean skipsReplacement(Call waiter, Call holder) {
    return waiter.outcome() instanceof Outcome.NoRow
        && waiter.operation() instanceof Operation.Write write
        && !isInsert(write)
        && holder.operation() instanceof Operation.Transaction(List<Operation.Write> writes)
        && writes.stream()
            .dropWhile(
                other ->
                    !(other instanceof Operation.Delete || other instanceof Operation.DeleteRows))
            .anyMatch(other -> isInsert(other) && other.row() == write.row());
  }

  private static boolean isInsert(Operation.Write write) {
    return write instanceof Operation.Insert || write instanceof Operation.InsertIfAbsent;
  }

  private static Configuration closeCall(Configuration configuration, Call call) {
    var callIds = (BitSet) configuration.linearizedCallIds.clone();
    callIds.clear(call.id());
    boolean cascadeComplete =
        call.outcome() instanceof Outcome.Applied applied && applied.cascadeComplete();
    return new Configuration(
        cascadeComplete ? configuration.state.completeCascade(call.id()) : configuration.state,
        callIds);
  }

  private String describeViolation(int eventIndex) {
    var report =
        new StringBuilder("the last call below is not linearizable in " + history.schema + "\n");
    for (History.Event event :
        history.events.subList(Math.max(0, eventIndex - REPORTED_EVENT_COUNT), eventIndex + 1)) {
      Call call = history.calls.get(event.callId());
      report.append(
          "%8d ms #%d %s%s%n"
              .formatted(
                  event.timeMillis(),
                  call.id(),
                  call.operation(),
                  event.isReturn() ? " -> " + call.outcome() : ""));
    }
    ModelState state = configurations.iterator().next().state;
    report.append(
        "open calls: %s%none of %d states: %s%n"
            .formatted(openCalls, configurations.size(), state.actions()));
    for (int row = 0; row < state.rows().size(); row++) {
      if (!state.rows().get(row).equals(RowState.ABSENT)) {
        report.append("  row %d: %s%n".formatted(row, state.rows().get(row)));
      }
    }
    return report.toString();
  }
}
