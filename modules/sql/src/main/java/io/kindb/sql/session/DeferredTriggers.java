package io.kindb.sql.session;

import io.kindb.catalog.Trigger;
import io.kindb.sql.execution.RoutineRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The firings of constraint triggers that one transaction block has deferred. */
final class DeferredTriggers {
  /**
   * What a savepoint restores.
   *
   * @param defersAll the last SET CONSTRAINTS ALL, or null
   * @param takenCount how many of the first firings have run
   */
  record State(@Nullable Boolean defersAll, int takenCount) {
    static final State INITIAL = new State(null, 0);
  }

  /** {@code isCurrent} becomes false when the causing write is undone. */
  private record Entry(RoutineRunner.Firing firing, BooleanSupplier isCurrent) {}

  private List<Entry> entries = List.of();
  private State state = State.INITIAL;

  /** Queues the triggers of {@code firing} that are deferred now, and returns the others. */
  List<Trigger> deferTriggers(RoutineRunner.Firing firing, BooleanSupplier isCurrent) {
    List<Trigger> deferred = firing.triggers().stream().filter(this::isDeferred).toList();
    if (deferred.isEmpty()) {
      return firing.triggers();
    }

    if (entries.isEmpty()) {
      entries = new ArrayList<>();
    }
    // Undone firings hold rows that the transaction's memory no longer counts.
    while (entries.size() > state.takenCount && !entries.getLast().isCurrent.getAsBoolean()) {
      entries.removeLast();
    }
    entries.add(
        new Entry(
            deferred.size() == firing.triggers().size() ? firing : firing.withTriggers(deferred),
            isCurrent));
    return firing.triggers().stream().filter(trigger -> !isDeferred(trigger)).toList();
  }

  private boolean isDeferred(Trigger trigger) {
    return trigger.isDeferrable()
        && (state.defersAll != null
            ? state.defersAll
            : trigger.timing() == Trigger.Timing.INITIALLY_DEFERRED);
  }

  boolean hasPending() {
    return entries.size() > state.takenCount;
  }

  List<RoutineRunner.Firing> takePending() {
    List<Entry> pending = entries.subList(state.takenCount, entries.size());
    state = new State(state.defersAll, entries.size());
    return pending.stream()
        .filter(entry -> entry.isCurrent.getAsBoolean())
        .map(Entry::firing)
        .toList();
  }

  void setAllDeferred(boolean isDeferred) {
    state = new State(isDeferred, state.takenCount);
  }

  State getState() {
    return state;
  }

  void restoreState(State savedState) {
    state = savedState;
  }

  void clear() {
    entries = List.of();
    state = State.INITIAL;
  }
}
