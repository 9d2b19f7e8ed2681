package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Routine;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.RoutineRunner.Firing;
import io.kindb.transaction.ForeignKeyEvents;
import io.kindb.transaction.NestedStatements;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The events that follow the writes of one statement, in PostgreSQL's order. Each write has its
 * AFTER triggers, by name, and its foreign keys at the position of {@link #FOREIGN_KEY_NAME}. A
 * referential action is a DELETE or UPDATE of its own: it fires the BEFORE triggers of its rows,
 * and appends their events to the same queue.
 */
public final class TriggerQueue {
  /** When the foreign keys run. The first two give the same results as the last, more cheaply. */
  private enum Mode {
    /** There is no action, and all checks have passed before the first trigger. */
    CHECKED,
    /** There are only {@link PostponedActions}, and no trigger has observed them. */
    POSTPONED,
    /** Each write's foreign keys run at their turn. */
    INTERLEAVED
  }

  private record ActionTarget(int tableId, Set<Integer> assignedColumnIds) {}

  private record TableEvent(int tableId, Trigger.Event event) {}

  /** Starts the names of PostgreSQL's internal triggers. */
  private static final String FOREIGN_KEY_NAME = "RI_ConstraintTrigger_";

  /** A firing takes about as long as reading this many rows. */
  private static final int ROWS_PER_FIRING = 16;

  private final Frame frame;
  private final RoutineRunner runner;
  private final Map<ActionTarget, RowTriggers> triggersByTarget = new HashMap<>(0);
  private final Map<Integer, RowConstraints> constraintsByTableId = new HashMap<>(0);
  private final Map<Integer, Boolean> stableReadsByTableId = new HashMap<>(0);

  private final Map<TableEvent, TransitionTables> transitionTablesByEvent = new HashMap<>(0);

  /** The firings of the next level. */
  private List<Firing> firings = new ArrayList<>();

  /** For each of {@link #firings}, the number of writes up to its own. */
  private IntList writeCounts = new IntArrayList(0);

  private boolean hasTriggeredActions;
  private Mode mode = Mode.CHECKED;
  private @Nullable ForeignKeyEvents foreignKeys;

  /** The number of the first writes whose foreign keys precede the current event. */
  private int dueWriteCount;

  /** The number of the first writes whose foreign keys have run. */
  private int finishedWriteCount;

  /** Not null under {@link Mode#POSTPONED}. */
  private @Nullable PostponedActions postponedActions;

  private @Nullable Integer actionMark;

  TriggerQueue(Frame frame, RoutineRunner runner) {
    this.frame = frame;
    this.runner = runner;
  }

  /** Queues the AFTER triggers of a row that has just been written, if their conditions hold. */
  Promise<Unit> addFiring(Firing firing) {
    var selected = new ArrayList<Trigger>(0);
    return Batches.forEachSerially(
            firing.triggers(),
            trigger ->
                (trigger.isBefore()
                        ? Promise.of(false)
                        : runner.testCondition(frame, firing, trigger))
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
                firings.add(firing.withTriggers(shareTriggerList(selected)));
                writeCounts.add(getWriteCount());
              }
              return unit;
            });
  }

  /** Returns the tables that the next rows of {@code event} on {@code table} belong to. */
  TransitionTables openTransitionTables(TableSchema table, Trigger.Event event) {
    return transitionTablesByEvent.compute(
        new TableEvent(table.getId(), event),
        (_, tables) -> tables == null || tables.isClosed ? new TransitionTables() : tables);
  }

  /** Queues the AFTER STATEMENT triggers of a statement or action that has just ended. */
  Promise<Unit> addStatementFiring(Firing firing) {
    TransitionTables tables = openTransitionTables(firing.table(), firing.event());
    if (!firings.isEmpty() && isLastFiring(firings.getLast(), tables)) {
      firings.removeLast();
      writeCounts.removeInt(writeCounts.size() - 1);
    }
    int earlierCount = firings.size();
    return addFiring(firing.withTransitionTables(tables))
        .map(
            unit -> {
              tables.lastFiring = firings.size() > earlierCount ? firings.getLast() : null;
              return unit;
            });
  }

  @SuppressWarnings("ReferenceEquality") // The firings of all actions are equal.
  private static boolean isLastFiring(Firing firing, TransitionTables tables) {
    return tables.lastFiring == firing;
  }

  /** The rows count in the transaction's size, so a queued firing adds only its list. */
  private List<Trigger> shareTriggerList(List<Trigger> triggers) {
    if (!firings.isEmpty() && firings.getLast().triggers().equals(triggers)) {
      return firings.getLast().triggers();
    }
    frame.reserveMemory((long) Integer.BYTES * triggers.size());
    return List.copyOf(triggers);
  }

  /** Declares that the referential actions of the statement's writes may fire a trigger. */
  void recordTriggeredActions() {
    // Without a transaction block, this ends the attempt before its first write.
    getWriteCount();
    hasTriggeredActions = true;
  }

  private int getWriteCount() {
    return foreignKeys != null
        ? foreignKeys.getWriteCount()
        : frame.getNestedStatements().getWriteCount();
  }

  /** Runs all events. It must follow the statement's last own write. */
  Promise<Unit> runEvents() {
    if (firings.isEmpty() && !hasTriggeredActions) {
      return Promise.done();
    }
    ForeignKeyEvents keys = frame.getNestedStatements().openForeignKeyEvents();
    foreignKeys = keys;
    return selectMode(keys)
        .then(
            selectedMode -> {
              mode = selectedMode;
              return firings.size() > 1 || hasTriggeredActions
                  ? runner.runWithInsertBatch(frame, this::runLevels)
                  : runLevels();
            })
        .then(_ -> mode == Mode.INTERLEAVED ? keys.finishEvents() : Promise.done())
        .recover(
            failure -> {
              if (postponedActions == null || !postponedActions.isOwnRestart(failure)) {
                return Promise.failed(failure);
              }
              runner.getObservedTableIds().addAll(postponedActions.getDeletedTableIds());
              return Promise.failed(keys.createRestart());
            })
        .andFinally(keys::close);
  }

  private Promise<Mode> selectMode(ForeignKeyEvents keys) {
    ForeignKeyEvents.Work work = keys.classifyWrites();
    if (work == ForeignKeyEvents.Work.CHECKS) {
      return keys.tryApplyWrites().map(isValid -> isValid ? Mode.CHECKED : Mode.INTERLEAVED);
    }
    if (work == ForeignKeyEvents.Work.OTHER_ACTIONS || hasTriggeredActions) {
      return Promise.of(Mode.INTERLEAVED);
    }
    postponedActions = new PostponedActions(this::beginInterleaving);
    for (int index = 0; index < getWriteCount(); index++) {
      postponedActions.addDeletedTable(keys.getWrittenTable(index));
    }
    if (!Collections.disjoint(
        postponedActions.getDeletedTableIds(), runner.getObservedTableIds())) {
      return Promise.of(Mode.INTERLEAVED);
    }
    return Promise.of(Mode.POSTPONED);
  }

  private Promise<Unit> runLevels() {
    return Promise.repeatWhile(
        () -> {
          List<Firing> levelFirings = firings;
          IntList levelCounts = writeCounts;
          firings = new ArrayList<>();
          writeCounts = new IntArrayList(0);
          int endCount = getWriteCount();
          return (mode == Mode.CHECKED ? Promise.done() : requireNonNull(foreignKeys).beginLevel())
              .then(_ -> fireLevel(levelFirings, levelCounts))
              .then(_ -> advanceForeignKeys(endCount))
              .map(_ -> !firings.isEmpty() || getWriteCount() > endCount);
        });
  }

  /** As in PostgreSQL, the deferred events of a level precede those of its triggers' statements. */
  private Promise<Unit> fireLevel(List<Firing> levelFirings, IntList levelCounts) {
    var projection = new WriteProjection(frame.getNestedStatements(), levelFirings);
    int[] nextIndex = {0};
    return frame
        .forEachIndex(
            levelFirings.size(),
            index -> {
              Firing firing = levelFirings.get(index);
              List<Trigger> triggers = runner.deferTriggers(frame, firing);
              if (triggers.size() < firing.triggers().size()) {
                levelFirings.set(index, firing.withTriggers(triggers));
              }
            })
        .then(
            _ ->
                Promise.repeatWhile(
                    () -> {
                      int index = nextIndex[0]++;
                      if (index == levelFirings.size()) {
                        return Promise.of(false);
                      }
                      // The list does not retain a firing beside the rows that it writes.
                      Firing firing = levelFirings.set(index, levelFirings.getFirst());
                      return fireAroundForeignKeys(firing, levelCounts.getInt(index))
                          .then(
                              _ -> {
                                projection.recordFiring(firing);
                                return frame.getExecution().recordProgress(ROWS_PER_FIRING);
                              })
                          .map(_ -> true);
                    }));
  }

  private Promise<Unit> fireAroundForeignKeys(Firing firing, int writeCount) {
    return Batches.forEachSerially(
        firing.triggers(),
        trigger -> {
          boolean isEarly =
              !trigger.isForStatement() && trigger.name().compareTo(FOREIGN_KEY_NAME) < 0;
          return advanceForeignKeys(isEarly ? writeCount - 1 : writeCount)
              .then(_ -> fireTrigger(firing, trigger));
        });
  }

  private Promise<Unit> fireTrigger(Firing firing, Trigger trigger) {
    TransitionTables tables = firing.transitionTables();
    if (tables != null) {
      if (firing.isForStatement() && !isLastFiring(firing, tables)) {
        return Promise.done();
      }
      tables.isClosed |= trigger.hasTransitionTables();
    }
    return runner.fireTrigger(frame, firing, trigger).map(_ -> Unit.VALUE);
  }

  /** Makes the foreign keys of the first {@code writeCount} writes due. */
  private Promise<Unit> advanceForeignKeys(int writeCount) {
    dueWriteCount = writeCount;
    return mode == Mode.INTERLEAVED ? runDueEvents() : Promise.done();
  }

  private Promise<Unit> runDueEvents() {
    ForeignKeyEvents keys = requireNonNull(foreignKeys);
    return Promise.repeatWhile(
        () -> {
          if (finishedWriteCount == dueWriteCount) {
            return Promise.of(false);
          }
          int writeIndex = finishedWriteCount++;
          TableSchema table = keys.getWrittenTable(writeIndex);
          return runner
              .writeBatchedRows(table)
              .then(
                  _ ->
                      keys.runEvents(
                          writeIndex,
                          action -> runAction(action).then(_ -> runner.writeBatchedRows(table))))
              .then(_ -> frame.getExecution().recordProgress(1))
              .map(_ -> true);
        });
  }

  private Promise<Unit> runAction(ForeignKeyEvents.Action action) {
    TableSchema table = action.getTable();
    if (action.getRows().isEmpty() && table.getTable().triggers().isEmpty()) {
      return Promise.done();
    }
    RowTriggers triggers =
        triggersByTarget.computeIfAbsent(
            new ActionTarget(table.getId(), action.getAssignedColumnIds()),
            target -> new RowTriggers(frame, table, target.assignedColumnIds));
    Trigger.Event event = action.deletesRows() ? Trigger.Event.DELETE : Trigger.Event.UPDATE;
    return markActionStart(table)
        .then(_ -> triggers.beginStatement(event))
        .then(
            _ ->
                Batches.forEachSerially(
                    action.getRows(),
                    row ->
                        triggers
                            .applyAction(action, row, () -> getConstraints(table))
                            .then(_ -> frame.getExecution().recordProgress(1))))
        .then(
            _ -> {
              actionMark = null;
              return triggers.endStatement(event);
            });
  }

  /** An action is a statement of its own, whose snapshot its STABLE triggers read. */
  private Promise<Unit> markActionStart(TableSchema table) {
    return stableReadsByTableId.computeIfAbsent(table.getId(), _ -> hasStableReader(table))
        ? runner
            .writeBatchedRows(null)
            .then(_ -> frame.getNestedStatements().markWrites())
            .map(
                mark -> {
                  actionMark = mark;
                  return Unit.VALUE;
                })
        : Promise.done();
  }

  private boolean hasStableReader(TableSchema table) {
    return table.getTable().triggers().stream()
        .filter(Trigger::isBefore)
        .map(trigger -> Routine.getRoutine(frame.getCatalog(), trigger.routineId()))
        .anyMatch(
            routine ->
                !routine.isVolatile()
                    && runner.getUse().getEffects(routine).access() != Routine.Access.NONE);
  }

  private RowConstraints getConstraints(TableSchema table) {
    return constraintsByTableId.computeIfAbsent(
        table.getId(), _ -> runner.bindConstraints(frame, table));
  }

  /** Must precede each write of an action to {@code table}. */
  Promise<Unit> prepareActionWrite(TableSchema table) {
    return runner.writeBatchedRows(table);
  }

  /** Returns null unless foreign keys that precede the current trigger have not run. */
  public @Nullable PostponedActions findDueActions() {
    return mode == Mode.POSTPONED && dueWriteCount > 0 ? postponedActions : null;
  }

  /**
   * While an action runs that fires a non-volatile function, returns the {@link
   * NestedStatements#markWrites mark} of its start. Otherwise returns null.
   */
  public @Nullable Integer findActionMark() {
    return actionMark;
  }

  private Promise<Unit> beginInterleaving() {
    mode = Mode.INTERLEAVED;
    return runDueEvents();
  }
}
