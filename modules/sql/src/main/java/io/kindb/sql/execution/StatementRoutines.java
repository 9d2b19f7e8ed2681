package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Orders the function calls of one {@link StatementExecution}, and fires the triggers that follow
 * its writes.
 */
final class StatementRoutines {

  /** A firing takes about as long as reading this many rows. */
  private static final int ROWS_PER_FIRING = 16;

  private final Frame frame;
  private final RoutineRunner runner;
  private final List<Firing> afterFirings = new ArrayList<>();

  /** For each of the first {@link #afterFirings}, the number of writes up to its own. */
  private final IntList writeCounts = new IntArrayList(0);

  private Promise<Unit> lastCall = Promise.done();
  private boolean watchesActions;
  private boolean hasUnappliedWrites;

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
    return fireBefore(firing, (change, trigger) -> runner.fireTrigger(frame, change, trigger));
  }

  /** As {@link #fireBefore(Firing)}, with {@code call} for each selected trigger. */
  Promise<Optional<Firing>> fireBefore(
      Firing firing, BiFunction<Firing, Trigger, Promise<Optional<Firing>>> call) {
    Promise<Optional<Firing>> result = Promise.of(Optional.of(firing));
    for (Trigger trigger : firing.triggers()) {
      if (trigger.isBefore()) {
        result =
            result.then(
                change ->
                    change.isEmpty()
                        ? Promise.of(change)
                        : fireIfSelected(change.orElseThrow(), trigger, call));
      }
    }
    return result;
  }

  private Promise<Optional<Firing>> fireIfSelected(
      Firing firing, Trigger trigger, BiFunction<Firing, Trigger, Promise<Optional<Firing>>> call) {
    return testCondition(firing, trigger)
        .then(
            holds ->
                holds
                    ? runSerially(() -> call.apply(firing, trigger))
                    : Promise.of(Optional.of(firing)));
  }

  private Promise<Boolean> testCondition(Firing firing, Trigger trigger) {
    return trigger.condition() == null
        ? Promise.of(true)
        : runner.testCondition(frame, firing, trigger);
  }

  /**
   * Queues the other triggers of a row that has just been written, if their conditions hold now.
   */
  Promise<Unit> queueAfter(Firing firing) {
    var selected = new ArrayList<Trigger>(0);
    return Batches.forEachSerially(
            firing.triggers(),
            trigger ->
                (trigger.isBefore() ? Promise.of(false) : testCondition(firing, trigger))
                    .map(
                        holds -> {
                          if (holds) {
                            selected.add(trigger);
                          }
                          return Unit.VALUE;
                        }))
        .map(
            unit -> {
              if (!selected.isEmpty()) {
                afterFirings.add(firing.withTriggers(shareTriggerList(selected)));
                writeCounts.add(frame.getNestedStatements().getWriteCount());
              }
              return unit;
            });
  }

  /** The rows count in the transaction's size, so a queued firing adds only its list. */
  private List<Trigger> shareTriggerList(List<Trigger> triggers) {
    if (!afterFirings.isEmpty() && afterFirings.getLast().triggers().equals(triggers)) {
      return afterFirings.getLast().triggers();
    }
    frame.reserveMemory((long) Integer.BYTES * triggers.size());
    return List.copyOf(triggers);
  }

  /**
   * Fires the triggers of {@code tableIds} for the rows that the referential actions of {@code
   * cause} change.
   */
  void watchActions(ActionTriggers.Change cause, Set<Integer> tableIds) {
    if (!tableIds.isEmpty()) {
      var check = new LateTriggerCheck(frame.getCatalog(), runner.getUse());
      frame.getNestedStatements().addViolationCheck(error -> check.checkViolation(cause, error));
      frame.getNestedStatements().watchActions(tableIds);
      watchesActions = true;
    }
  }

  /** Applies the statement's writes with their actions, and then fires the remaining triggers. */
  Promise<Unit> finishWrites() {
    if (afterFirings.isEmpty() && !watchesActions) {
      return Promise.done();
    }
    return lastCall
        .then(_ -> fireBeforeForeignKeys())
        .then(_ -> applyWrites(frame.getNestedStatements().getWriteCount()))
        .then(
            _ -> {
              var projection = new WriteProjection(frame.getNestedStatements(), afterFirings);
              Supplier<Promise<Unit>> firings =
                  () ->
                      Batches.forEachSerially(
                          afterFirings, firing -> fireAfter(firing, projection));
              return afterFirings.size() > 1
                  ? runner.runWithInsertBatch(frame, firings)
                  : firings.get();
            });
  }

  /** Fires the {@link EarlyTriggers} of the statement's own rows, and keeps the others queued. */
  private Promise<Unit> fireBeforeForeignKeys() {
    EarlyTriggers.Selection selection =
        new EarlyTriggers(frame.getCatalog(), runner.getUse())
            .selectTriggers(afterFirings, frame.getNestedStatements().getWriteCount());
    return switch (selection) {
      case NONE -> Promise.done();
      case UP_TO_LAST_EARLY -> fireUpToLastEarly();
      case ROW_BY_ROW ->
          frame
              .getNestedStatements()
              .separateWrites()
              .then(
                  isSeparated ->
                      isSeparated
                          ? fireRowByRow()
                          : Promise.failed(
                              EarlyTriggers.createRefusal("a row that takes the key of another")));
    };
  }

  private Promise<Unit> fireRowByRow() {
    List<Firing> firings = List.copyOf(afterFirings);
    afterFirings.clear();
    var projection = new WriteProjection(frame.getNestedStatements(), firings);
    IntIterator remainingCounts = new IntArrayList(writeCounts).iterator();
    frame
        .getNestedStatements()
        .addViolationCheck(
            violation -> {
              if (hasUnappliedWrites) {
                EarlyTriggers.checkViolation(firings, violation);
              }
            });
    return Batches.forEachSerially(
        firings,
        firing -> {
          int writeCount = remainingCounts.nextInt();
          Map<Boolean, List<Trigger>> triggersByEarliness =
              firing.triggers().stream().collect(partitioningBy(EarlyTriggers::isEarly));
          Firing later = firing.withTriggers(requireNonNull(triggersByEarliness.get(false)));
          // The rows since the last firing have no triggers.
          return applyWrites(writeCount - 1)
              .then(_ -> fireTriggers(firing, requireNonNull(triggersByEarliness.get(true))))
              .then(_ -> applyWrites(writeCount))
              .then(_ -> fireAfter(later, projection));
        });
  }

  /** Runs the foreign keys of the first {@code writeCount} writes, and their BEFORE triggers. */
  private Promise<Unit> applyWrites(int writeCount) {
    hasUnappliedWrites = writeCount < frame.getNestedStatements().getWriteCount();
    return frame
        .getNestedStatements()
        .applyWrites(writeCount)
        .then(new ActionFirings(frame, this, runner)::fireTriggers);
  }

  private Promise<Unit> fireTriggers(Firing firing, List<Trigger> triggers) {
    return Batches.forEachSerially(
        triggers, trigger -> runner.fireTrigger(frame, firing, trigger).map(_ -> Unit.VALUE));
  }

  private Promise<Unit> fireUpToLastEarly() {
    List<Firing> firings = List.copyOf(afterFirings);
    afterFirings.clear();
    int[] remainingCount = {firings.size()};
    return Batches.forEachSerially(
        firings,
        firing -> {
          boolean isLastRow = --remainingCount[0] == 0;
          Map<Boolean, List<Trigger>> triggersByEarliness =
              firing.triggers().stream()
                  .collect(
                      partitioningBy(
                          trigger ->
                              EarlyTriggers.isEarly(trigger)
                                  || !(isLastRow || trigger.isDeferrable())));
          List<Trigger> laterTriggers = requireNonNull(triggersByEarliness.get(false));
          if (!laterTriggers.isEmpty()) {
            afterFirings.add(firing.withTriggers(shareTriggerList(laterTriggers)));
          }
          return fireTriggers(firing, requireNonNull(triggersByEarliness.get(true)))
              .then(_ -> recordFiring());
        });
  }

  /** Completes in a later turn if this one is used up, since a trigger may need no request. */
  Promise<Unit> recordFiring() {
    return frame.getExecution().recordProgress(ROWS_PER_FIRING);
  }

  private Promise<Unit> fireAfter(Firing firing, WriteProjection projection) {
    return Batches.forEachSerially(
            runner.deferTriggers(frame, firing),
            trigger -> LateTriggerCheck.fireAfterTrigger(frame, runner, firing, trigger))
        .then(
            _ -> {
              projection.recordFiring(firing);
              return recordFiring();
            });
  }
}
