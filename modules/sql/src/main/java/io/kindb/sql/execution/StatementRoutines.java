package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Orders the function calls and BEFORE triggers of one {@link StatementExecution}. */
final class StatementRoutines {

  private final Frame frame;
  private final RoutineRunner runner;
  private @Nullable TriggerQueue queue;

  private Promise<Unit> lastCall = Promise.done();

  StatementRoutines(StatementExecution execution) {
    frame = execution.getRootFrame();
    runner = requireNonNull(execution.getInvocation().routines());
  }

  /** Starts {@code call} when the earlier ones have ended. */
  <T> Promise<T> runSerially(Supplier<Promise<T>> call) {
    Promise<T> result =
        lastCall.then(_ -> frame.getExecution().runExclusively(frame.checkRunning(call).get()));
    lastCall = result.handle(_ -> Promise.done(), _ -> Promise.done());
    return result;
  }

  /** Fires the BEFORE triggers of {@code firing}, and yields the change to write, if any. */
  Promise<Optional<Firing>> fireBefore(Firing firing) {
    Promise<Optional<Firing>> result = Promise.of(Optional.of(firing));
    for (Trigger trigger : firing.triggers()) {
      if (trigger.isBefore()) {
        result =
            result.then(
                change ->
                    change.isEmpty()
                        ? Promise.of(change)
                        : fireIfSelected(change.orElseThrow(), trigger));
      }
    }
    return result;
  }

  private Promise<Optional<Firing>> fireIfSelected(Firing firing, Trigger trigger) {
    return runner
        .testCondition(frame, firing, trigger)
        .then(
            holds ->
                holds
                    ? runSerially(() -> runner.fireTrigger(frame, firing, trigger))
                    : Promise.of(Optional.of(firing)));
  }

  TriggerQueue getQueue() {
    if (queue == null) {
      queue = new TriggerQueue(frame, runner);
    }
    return queue;
  }

  @Nullable TriggerQueue findQueue() {
    return queue;
  }

  /** Runs the events that follow the statement's own writes. */
  Promise<Unit> finishWrites() {
    return queue == null ? Promise.done() : lastCall.then(_ -> getQueue().runEvents());
  }
}
