package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.Step;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowChange.Kind;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends writes to the buffer, in waves: each wave holds the referential actions that the previous
 * one causes. A wave frees its old keys before it takes new ones, so rows may exchange keys.
 *
 * <p>A delete normally becomes a tombstone, and only the transaction's own children are changed
 * here. It is <i>expanded</i> into changes of all children if the row's keys are not the committed
 * ones, if the transaction needs to see the result, or under REPEATABLE READ, where it must find
 * the children that are newer than its snapshot. ON UPDATE actions are always expanded.
 *
 * <p>An expanded row leaves no tombstone that could lead the delete of its parent to the cascades
 * below it. So a statement that would leave such a cascade expands all its deletes instead.
 *
 * <p>Invariant: a child is changed by exactly the actions whose references one version of it holds,
 * and the commit verifies that version. Actions read at different times, so a wave that meets two
 * versions is a write conflict.
 */
public final class WriteApplier {
  /**
   * The action of one edge on the children under {@code prefix}.
   *
   * @param newParent the parent after an update, or null after a delete
   */
  private record Action(
      Edge edge, byte[] prefix, Row oldParent, @Nullable Row newParent, boolean expanded) {}

  /**
   * A child's values after {@code actionCount} actions, which belong to one wave.
   *
   * @param deletingEdge the oldest edge whose action deletes the child, or null
   */
  private record Outcome(
      TableSchema table,
      Row row,
      @Nullable Object[] values,
      @Nullable Edge deletingEdge,
      int actionCount,
      boolean onlySetsNull) {}

  /** The actions whose children are searched together, and then locked together. */
  private static final int ACTION_BATCH_SIZE = 1_024;

  private final WriteScope scope;
  private final WriteBuffer buffer;

  /** The statement's writes that are in the buffer already, and lack only their actions. */
  private final List<RowWrite> earlyWrites;

  private final boolean expandsDeletes;
  private final CascadedBlockerCheck blockerCheck;
  private final ReferenceTracker references = new ReferenceTracker();
  private @Nullable UpdateActions updateActions;
  private @Nullable ExpansionCounter counter;
  private List<RowWrite> wave;

  /** The number of waves before {@code wave}. */
  private int depth;

  private boolean needsFullExpansion;
  private boolean skipsActions;

  /** Whether the writes are deletes that have passed their checks as tombstones. */
  private boolean replacesTombstones;

  private WriteApplier(
      WriteScope scope, List<RowWrite> earlyWrites, List<RowWrite> writes, boolean expandsDeletes) {
    this.earlyWrites = earlyWrites;

    this.scope = scope;
    this.buffer = scope.buffer();
    this.blockerCheck = new CascadedBlockerCheck(scope);
    this.wave = writes;
    this.expandsDeletes = expandsDeletes;
  }

  /**
   * Applies a statement's {@code lastWrites}, and the actions of all its writes. After a failure,
   * the caller must truncate the buffer.
   */
  public static Promise<Unit> applyWrites(
      WriteScope scope, EarlyWrites early, List<RowWrite> lastWrites) {
    int startSize = scope.buffer().getSize();
    List<RowWrite> writes = early.concatenateWrites(lastWrites);
    early.recordActionStatement(scope.buffer());
    var applier =
        new WriteApplier(
            scope,
            early.getWrites(),
            lastWrites,
            scope.repeatableView() != null
                || expandsAllDeletes(writes, scope.timing())
                || early.needsExpansion(scope.buffer()));
    return applier
        .applyWaves()
        .then(
            unit -> {
              if (!applier.needsFullExpansion) {
                return Promise.of(unit);
              }
              scope.buffer().truncate(startSize);
              return new WriteApplier(scope, early.getWrites(), lastWrites, true).applyWaves();
            });
  }

  /**
   * Appends {@code writes} as {@link EarlyWrites}. A deleted row gets no tombstone yet.
   *
   * @param areActions whether referential actions have made the writes
   */
  static Promise<Unit> applyWithoutActions(
      WriteScope scope, List<RowWrite> writes, boolean areActions) {
    var applier = new WriteApplier(scope, List.of(), writes, true);
    applier.depth = areActions ? 1 : 0;
    applier.skipsActions = true;
    return applier.appendWave(List.of());
  }

  /** A statement that deletes and puts might take a key that its own tombstone would hold. */
  static boolean expandsAllDeletes(List<RowWrite> writes, ConstraintTiming timing) {
    return containsWrite(writes, RowWrite.Delete.class)
        && (containsWrite(writes, RowWrite.Put.class) || needsExpansion(writes, timing));
  }

  /**
   * Returns whether {@link Edges#needsExpansion} holds for one of the deletes among {@code writes}.
   */
  static boolean needsExpansion(List<RowWrite> writes, ConstraintTiming timing) {
    return writes.stream()
        .filter(RowWrite.Delete.class::isInstance)
        .map(RowWrite::table)
        .distinct()
        .anyMatch(table -> Edges.needsExpansion(table, timing));
  }

  /** Returns whether a tombstone could stand for the delete of {@code row}. */
  static boolean hasCommittedKeys(WriteBuffer buffer, Row row) {
    RowChange change = buffer.findChange(row.key());
    Row base = change == null ? row : change.base();
    return base != null && base.keyStamp() == row.keyStamp();
  }

  /**
   * Replaces all the transaction's cascading deletes with the changes that they would make. Other
   * transactions may have added RESTRICT references since the probes, so each statement's deletes
   * are checked again, in order: the cascade of an earlier statement exempts a reference.
   */
  public static Promise<Unit> expandCascades(WriteScope scope) {
    var deletesByStatement = new TreeMap<Integer, List<RowWrite>>();
    var cascadedByStatement = new TreeMap<Integer, List<RowWrite.Delete>>();
    for (RowDelta delta : scope.buffer().collectDeltas(scope.schema(), 0)) {
      RowChange previous = delta.change().previous();
      if (delta.change().cascaded() && previous != null && previous.row() != null) {
        cascadedByStatement
            .computeIfAbsent(delta.change().statementNumber(), _ -> new ArrayList<>())
            .add(new RowWrite.Delete(delta.table(), previous.row()));
      }
      if (delta.change().kind() == Kind.DELETE && delta.table().hasCascadeSteps()) {
        deletesByStatement
            .computeIfAbsent(delta.change().statementNumber(), _ -> new ArrayList<>())
            .add(new RowWrite.Delete(delta.table(), requireNonNull(delta.oldRow())));
      }
    }
    return Promise.repeatWhile(
        () -> {
          scope.keys().throwIfCancelled();
          Map.Entry<Integer, List<RowWrite>> deletes = deletesByStatement.pollFirstEntry();
          if (deletes == null) {
            return Promise.of(false);
          }
          scope.buffer().resumeStatement(deletes.getKey());
          var applier = new WriteApplier(scope, List.of(), deletes.getValue(), true);
          applier.replacesTombstones = true;
          for (RowWrite.Delete delete :
              cascadedByStatement.getOrDefault(deletes.getKey(), List.of())) {
            applier.blockerCheck.addRow(delete.table(), delete.row());
          }
          return applier.applyWaves().map(_ -> true);
        });
  }

  private static boolean containsWrite(List<RowWrite> writes, Class<? extends RowWrite> type) {
    for (RowWrite write : writes) {
      if (type.isInstance(write)) {
        return true;
      }
    }
    return false;
  }

  private Promise<Unit> applyWaves() {
    return Promise.repeatWhile(
            () -> {
              var actions = new ArrayList<Action>(0);
              Promise<Unit> appended =
                  depth > 0 || earlyWrites.isEmpty()
                      ? appendWave(actions)
                      : buffer
                          .runPass(earlyWrites, write -> addEarlyActions(write, actions))
                          .then(_ -> appendWave(actions));
              return appended.then(
                  _ ->
                      actions.isEmpty() || needsFullExpansion
                          ? Promise.of(false)
                          : planNextWave(actions));
            })
        .andFinally(this::stopCounter)
        .then(_ -> needsFullExpansion ? Promise.done() : blockerCheck.checkReferences());
  }

  /** Rows that keep their keys go first, so that a row that takes one meets the duplicate. */
  private Promise<Unit> appendWave(List<Action> actions) {
    return buffer
        .runPass(wave, write -> freeOldKey(write, actions))
        .then(_ -> putRows(false, actions))
        .then(_ -> putRows(true, actions));
  }

  private void addEarlyActions(RowWrite write, List<Action> actions) {
    TableSchema table = scope.schema().getTable(write.table().getId());
    if (write instanceof RowWrite.Put put) {
      references.recordPut(put, /* isAction= */ false);
      addUpdateActions(put, actions);
    } else if (!table.getChildEdges().isEmpty()) {
      Row row = requireNonNull(write.getOldRow());
      if (!addDeleteActions(table, row, actions)) {
        buffer.appendDelete(Kind.DELETE, table.getId(), row, /* cascaded= */ false);
      }
    }
  }

  private void freeOldKey(RowWrite write, List<Action> actions) {
    int tableId = write.table().getId();
    switch (write) {
      case RowWrite.Put put -> {
        if (put.changesPrimaryKey()) {
          buffer.append(Kind.REMOVE, tableId, put.getKey(), put.oldRow(), null, true);
        }
      }
      case RowWrite.Delete delete ->
          deleteRow(scope.schema().getTable(tableId), delete.row(), actions);
      case RowWrite.BlindDelete delete ->
          buffer.append(Kind.BLIND_DELETE, tableId, delete.key(), null, null, false);
    }
  }

  private void deleteRow(TableSchema table, Row row, List<Action> actions) {
    boolean expanded = skipsActions || addDeleteActions(table, row, actions);
    buffer.appendDelete(expanded ? Kind.REMOVE : Kind.DELETE, table.getId(), row, depth > 0);
  }

  /** Returns whether the delete of {@code row} is expanded. */
  private boolean addDeleteActions(TableSchema table, Row row, List<Action> actions) {
    boolean hasCommittedKeys = hasCommittedKeys(buffer, row);
    if (!hasCommittedKeys) {
      blockerCheck.addUncommittedRow(table, row);
      needsFullExpansion |= !expandsDeletes && linksParentToTombstones(table, row);
    }
    blockerCheck.addDeletedParent(table, row, depth);
    boolean expanded = expandsDeletes || !hasCommittedKeys;
    if (expanded || buffer.hasLiveRows()) {
      for (Edge edge : table.getChildEdges()) {
        byte[] prefix = edge.computeChildrenPrefix(row.values());
        if (prefix != null && scope.timing().getDeleteBehavior(edge).changesChildren()) {
          actions.add(new Action(edge, prefix, row, null, expanded));
        }
      }
    }
    return expanded;
  }

  /** Returns whether a stored CASCADE reference can lead through {@code row} to a tombstone. */
  private boolean linksParentToTombstones(TableSchema table, Row row) {
    RowChange change = buffer.findChange(row.key());
    return change != null
        && (change.base() != null || change.originKey() != null)
        && table.getChildEdges().stream().anyMatch(Step::mayCreateTombstone)
        && table.getParentEdges().stream().anyMatch(Edge::isCascadeForWriters);
  }

  private Promise<Unit> putRows(boolean takesKey, List<Action> actions) {
    return buffer.runPass(
        wave,
        write -> {
          if (write instanceof RowWrite.Put put
              && takesKey == (put.oldRow() == null || put.changesPrimaryKey())) {
            putRow(put, takesKey, actions);
          }
        });
  }

  private void putRow(RowWrite.Put put, boolean takesKey, List<Action> actions) {
    Row oldRow = put.oldRow();
    Row row = put.row();
    RowChange existing = takesKey ? buffer.findChange(row.key()) : null;
    if (existing != null && existing.row() != null) {
      throw scope.errors().createDuplicateKey(put.table(), null, row);
    }
    if (put.changesPrimaryKey()) {
      buffer.appendMove(put, listKeptForeignKeyIds(put.table(), requireNonNull(oldRow), row));
    } else {
      buffer.append(Kind.PUT, put.table().getId(), row.key(), oldRow, put, false);
    }
    if (!skipsActions) {
      addUpdateActions(put, actions);
    }
  }

  private void addUpdateActions(RowWrite.Put put, List<Action> actions) {
    Row oldRow = put.oldRow();
    Row row = put.row();
    if (oldRow != null) {
      for (Edge edge : scope.schema().getTable(put.table().getId()).getChildEdges()) {
        if (Edges.changesReferencedValues(edge, oldRow, row)) {
          addKeyUpdate(edge, oldRow, row, actions);
        }
      }
    }
  }

  private List<Integer> listKeptForeignKeyIds(TableSchema table, Row oldRow, Row newRow) {
    RowChange oldChange = buffer.findChange(oldRow);
    return table.getParentEdges().stream()
        .filter(Edge::allowsDanglingReferences)
        .filter(
            edge -> {
              byte[] parentKey = Edges.computeParentKey(edge, oldRow);
              return parentKey != null
                  && Arrays.equals(parentKey, Edges.computeParentKey(edge, newRow))
                  && BlockHistory.findReferenceStart(buffer, edge, oldChange) == KeySpan.STORED;
            })
        .map(edge -> edge.getForeignKey().id())
        .toList();
  }

  private void addKeyUpdate(Edge edge, Row oldRow, Row row, List<Action> actions) {
    DeleteBehavior behavior = scope.timing().getUpdateBehavior(edge);
    if (behavior.changesChildren()) {
      byte[] prefix = requireNonNull(edge.computeChildrenPrefix(oldRow.values()));
      actions.add(new Action(edge, prefix, oldRow, row, true));
    } else if (behavior == DeleteBehavior.RESTRICT) {
      blockerCheck.addKeyUpdate(edge, oldRow, row);
    }
  }

  /** Finds all children before changing any, so that no child is moved twice by one wave. */
  private Promise<Boolean> planNextWave(List<Action> actions) {
    var outcomes = new TreeMap<byte[], Outcome>(Bytes.ORDER);
    var uncheckedPuts = new ArrayList<RowWrite.Put>(0);

    RowReader reader = scope.createRowReader();
    return recordWave(actions)
        .then(
            _ ->
                Slices.forEachBatch(
                    buffer.getLoop(),
                    actions,
                    ACTION_BATCH_SIZE,
                    batch ->
                        applyActions(
                            reader,
                            batch,
                            outcomes,
                            rowCount -> checkExpansionSize(actions, rowCount))))
        .then(
            _ -> {
              scope.keys().throwIfCancelled();
              wave = new ArrayList<>(outcomes.size());
              return buffer.runPass(
                  outcomes.values(), outcome -> wave.add(createWrite(outcome, uncheckedPuts)));
            })
        .then(
            _ -> {
              outcomes.clear();

              depth++;
              return IndexWork.forEach(
                  buffer.getLoop(),
                  uncheckedPuts,
                  RowWrite.Put::estimateKeyWork,
                  RowWrite.Put::checkIndexValues,
                  (_, _) -> {});
            })
        .map(_ -> !wave.isEmpty());
  }

  private Promise<Unit> recordWave(List<Action> actions) {
    return buffer
        .runPass(
            wave,
            write -> {
              if (write instanceof RowWrite.Put put) {
                references.recordPut(put, depth > 0);
              }
            })
        .then(
            _ ->
                buffer.runPass(
                    actions,
                    action -> {
                      if (action.expanded) {
                        references.recordAction(action.edge, action.oldParent, action.newParent);
                      }
                    }));
  }

  private Promise<Unit> applyActions(
      RowReader reader,
      List<Action> actions,
      Map<byte[], Outcome> outcomes,
      LongConsumer countListener) {
    var searches = new ArrayList<ExpandedChildren.Search>();
    for (Action action : actions) {
      if (action.expanded) {
        searches.add(
            new ExpandedChildren.Search(action.edge, action.prefix, action.newParent == null));
      }
    }
    Iterator<ExpandedChildren.Search> remainingSearches = searches.iterator();
    Iterator<Action> remainingActions = actions.iterator();
    return new ExpandedChildren(scope, reader, outcomes.size(), countListener)
        .findAndLock(searches)
        .then(
            _ ->
                Promise.repeatWhile(
                    () -> {
                      Action action = remainingActions.next();
                      Collection<Row> candidates =
                          action.expanded
                              ? remainingSearches.next().getRows()
                              : buffer.findChildren(action.edge, action.prefix);
                      return addOutcomes(action, candidates, outcomes)
                          .map(_ -> remainingActions.hasNext());
                    }));
  }

  /** Starts to count below {@code waveActions} once they have found many rows. */
  private void checkExpansionSize(List<Action> waveActions, long foundRowCount) {
    if (counter != null) {
      counter.throwIfRefused();
    } else if (foundRowCount >= ExpansionCounter.MIN_ROW_COUNT) {
      counter = new ExpansionCounter(scope);
      for (Action action : waveActions) {
        if (action.expanded && action.newParent == null) {
          counter.addPrefix(action.edge, action.prefix);
        }
      }
      counter.start();
    }
  }

  private void stopCounter() {
    if (counter != null) {
      counter.stop();
    }
  }

  private Promise<Unit> addOutcomes(
      Action action, Collection<Row> candidates, Map<byte[], Outcome> outcomes) {
    scope.keys().throwIfCancelled();
    List<Row> children =
        candidates.stream()
            .filter(row -> references.isChildOf(action.edge, row, action.oldParent))
            .toList();
    if (depth > 0 && action.newParent != null && !children.isEmpty()) {
      getUpdateActions().recordCascadedChange(action.edge, action.oldParent, action.newParent);
    }
    return buffer.runPass(
        children,
        child -> {
          outcomes.compute(child.key(), (_, earlier) -> addAction(action, child, earlier));
          buffer.checkCapacity(outcomes.size(), 0);
        });
  }

  private Outcome addAction(Action action, Row child, @Nullable Outcome earlier) {
    if (earlier != null && earlier.row.version() != child.version()) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
    return applyAction(
        action,
        earlier != null
            ? earlier
            : new Outcome(action.edge.getChild(), child, child.values(), null, 0, true));
  }

  private Outcome applyAction(Action action, Outcome earlier) {
    Edge edge = action.edge;
    Edge deletingEdge = earlier.deletingEdge;
    @Nullable Object[] values = earlier.values;
    if (deletesChildren(action)) {
      if (deletingEdge == null || SetNullOrder.precedesAction(edge, depth, deletingEdge, depth)) {
        deletingEdge = edge;
      }
    } else if (deletingEdge == null) {
      values =
          action.newParent == null
              ? edge.applySetNull(values, buffer.getWallClockMicros())
              : getUpdateActions().computeValues(edge, action.oldParent, action.newParent, values);
    }
    boolean onlySetsNull =
        earlier.onlySetsNull
            && action.newParent == null
            && edge.getDeleteBehavior() == DeleteBehavior.SET_NULL;
    return new Outcome(
        earlier.table, earlier.row, values, deletingEdge, earlier.actionCount + 1, onlySetsNull);
  }

  private boolean deletesChildren(Action action) {
    return action.newParent == null
        && scope.timing().getDeleteBehavior(action.edge) == DeleteBehavior.CASCADE;
  }

  private UpdateActions getUpdateActions() {
    if (updateActions == null) {
      updateActions = new UpdateActions(scope.errors());
    }
    return updateActions;
  }

  private void validateOutcome(Outcome outcome, boolean isSetNull) {
    Table table = outcome.table.getTable();

    if (isSetNull && (replacesTombstones || !outcome.table.hasMutableCheck())) {
      scope.errors().checkSetNullResult(table, outcome.values);
    } else {
      scope.errors().checkActionResult(table, outcome.values);
    }
  }

  private RowWrite createWrite(Outcome outcome, List<RowWrite.Put> uncheckedPuts) {
    // The row may have got a reference after the action on that edge had searched its children.
    if (buffer.findChange(outcome.row.key()) == null
        && outcome.actionCount < references.countActions(outcome.table, outcome.row)) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }

    if (outcome.deletingEdge != null) {
      blockerCheck.checkSetNullOrder(outcome.row, outcome.deletingEdge, depth);
      blockerCheck.addRow(outcome.table, outcome.row);
      return new RowWrite.Delete(outcome.table, outcome.row);
    }
    blockerCheck.checkUpdatedRow(outcome.table, outcome.row);
    boolean isSetNull = outcome.onlySetsNull && !outcome.table.checksNetEffect();
    validateOutcome(outcome, isSetNull);
    if (isSetNull) {
      return RowWrite.createSetNull(outcome.table, outcome.row, outcome.values, scope.random());
    }
    uncheckedPuts.add(
        RowWrite.createUncheckedPut(outcome.table, outcome.row, outcome.values, scope.random()));
    return uncheckedPuts.getLast();
  }
}
