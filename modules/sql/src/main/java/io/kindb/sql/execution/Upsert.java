package io.kindb.sql.execution;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Trigger;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.transaction.ConflictToLock;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowToLock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * INSERT ... ON CONFLICT. Emits the rows that it inserts or updates. It reads the conflicts of a
 * whole batch together, and then applies the rows in order, since they may conflict with each
 * other.
 *
 * @param arbiters the unique indexes whose conflicts are handled; an empty one is the primary key
 * @param action null for DO NOTHING
 */
public record Upsert(
    Operator input,
    RowConstraints constraints,
    List<Optional<IndexSchema>> arbiters,
    @Nullable Action action)
    implements Operator {
  /** DO UPDATE. Its expressions read the existing row, followed by the proposed one. */
  public record Action(BoundExpression condition, List<BoundExpression> newValues) {
    List<BoundExpression> listExpressions() {
      var expressions = new ArrayList<>(newValues);
      expressions.add(condition);
      return expressions;
    }
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {

    RowTriggers triggers =
        action == null
            ? RowTriggers.findForInserts(frame, constraints)
            : RowTriggers.findForWrites(frame, constraints);
    return RowTriggers.openStatement(
        triggers,
        action == null
            ? List.of(Trigger.Event.INSERT)
            : List.of(Trigger.Event.INSERT, Trigger.Event.UPDATE),
        () -> writeRows(frame, triggers));
  }

  private RowSource writeRows(Frame frame, @Nullable RowTriggers triggers) {
    var freeKeys = new ArrayList<ConflictToLock.FreeKey>();
    RowSource proposedRows = RowWindow.splitForWrites(frame, input.openMeasured(frame, NO_LIMIT));
    if (triggers != null) {
      return proposedRows.mapBatches(
          batch ->
              RowTriggers.writeRows(
                  batch,
                  row ->
                      triggers
                          .prepareInsert(constraints, row)
                          .then(
                              proposed ->
                                  proposed.isEmpty()
                                      ? Promise.of(proposed)
                                      : applyBatch(
                                              frame,
                                              triggers,
                                              Collections.singletonList(proposed.orElseThrow()),
                                              freeKeys)
                                          .map(written -> written.stream().findFirst()))));
    }
    RowSource source = constraints.validateRows(frame, proposedRows);
    return RowWindow.splitForCalls(
            frame, action == null ? List.of() : action.listExpressions(), source)
        .mapBatches(batch -> applyBatch(frame, null, batch, freeKeys));
  }

  private Promise<List<@Nullable Object[]>> applyBatch(
      Frame frame,
      @Nullable RowTriggers triggers,
      List<@Nullable Object[]> batch,
      List<ConflictToLock.FreeKey> freeKeys) {
    var written = new ArrayList<@Nullable Object[]>();
    return findConflicts(frame, batch)
        .then(conflicts -> lockConflicts(frame, conflicts, batch, freeKeys))
        .then(
            _ ->
                Batches.forEachSerially(
                    batch, proposed -> applyRow(frame, triggers, proposed, written)))
        .map(_ -> written);
  }

  private Promise<List<List<@Nullable Row>>> findConflicts(
      Frame frame, List<@Nullable Object[]> rows) {
    RowAccess access = frame.getRowAccess();
    return Promise.all(
        arbiters.stream()
            .map(
                arbiter ->
                    access
                        .getWrites()
                        .findConflicts(
                            constraints.table(),
                            arbiter.orElse(null),
                            rows,
                            /* keysOnly= */ action == null))
            .toList());
  }

  /**
   * DO UPDATE locks a conflicting row whatever its condition. DO NOTHING only waits for its writer.
   * The first arbiter with a conflict decides, so the rows of later arbiters are not locked.
   *
   * @param freeKeys the keys of the rows since the last conflict. They are locked before the next
   *     one, so that upserts with the same order of rows cannot deadlock.
   */
  private Promise<Unit> lockConflicts(
      Frame frame,
      List<List<@Nullable Row>> conflictsByArbiter,
      List<@Nullable Object[]> batch,
      List<ConflictToLock.FreeKey> freeKeys) {
    if (!frame.getRowAccess().locksWrites()) {
      return Promise.done();
    }
    RowLockMode mode = action == null ? RowLockMode.DUPLICATE_CHECK : selectLockMode(action);
    var targets = new ArrayList<ConflictToLock>();
    for (int index = 0; index < batch.size(); index++) {
      Row existing = findFirstConflict(conflictsByArbiter, index);
      @Nullable Object[] proposed = batch.get(index);
      if (existing == null) {
        arbiters.forEach(
            arbiter -> freeKeys.add(new ConflictToLock.FreeKey(arbiter.orElse(null), proposed)));
      } else if (!frame.getRowWrites().isWrittenSinceStart(existing)) {
        targets.add(
            new ConflictToLock(
                List.copyOf(freeKeys), new RowToLock(constraints.table(), existing, mode)));
        freeKeys.clear();
      }
    }
    return targets.isEmpty() ? Promise.done() : frame.getRowLocks().lockConflicts(targets);
  }

  private static @Nullable Row findFirstConflict(
      List<List<@Nullable Row>> conflictsByArbiter, int rowIndex) {
    for (List<@Nullable Row> conflicts : conflictsByArbiter) {
      if (conflicts.get(rowIndex) != null) {
        return conflicts.get(rowIndex);
      }
    }
    return null;
  }

  private RowLockMode selectLockMode(Action update) {
    boolean assignsKey =
        RowToLock.hasUniqueColumn(
            constraints.table(),
            id ->
                !(update.newValues.get(id) instanceof BoundColumn column && column.index() == id));
    return assignsKey ? RowLockMode.KEY_UPDATE : RowLockMode.UPDATE;
  }

  private Promise<Unit> applyRow(
      Frame frame,
      @Nullable RowTriggers triggers,
      @Nullable Object[] proposed,
      List<@Nullable Object[]> written) {
    return findConflicts(frame, Collections.singletonList(proposed))
        .then(
            conflictsByArbiter -> {
              Row existing = findFirstConflict(conflictsByArbiter, 0);
              if (existing != null) {
                return action == null
                    ? Promise.done()
                    : updateRow(frame, triggers, action, existing, proposed, written);
              }
              frame.getRowWrites().insertRow(constraints.table(), proposed);
              written.add(proposed);
              return triggers == null ? Promise.done() : triggers.recordInsert(proposed);
            });
  }

  private Promise<Unit> updateRow(
      Frame frame,
      @Nullable RowTriggers triggers,
      Action update,
      Row existing,
      @Nullable Object[] proposed,
      List<@Nullable Object[]> written) {
    if (frame.getRowWrites().isWrittenSinceStart(existing)) {
      throw new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              "ON CONFLICT DO UPDATE command cannot affect row a second time")
          .withField(
              SqlException.Field.HINT,
              "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }
    @Nullable Object[] combined = Arrays.copyOf(existing.values(), 2 * proposed.length);
    System.arraycopy(proposed, 0, combined, proposed.length, proposed.length);
    return frame
        .evaluateRows(
            Collections.singletonList(combined),
            row -> {
              if (!update.condition.isSatisfied(row, frame)) {
                return null;
              }
              @Nullable Object[] values = frame.evaluateAll(update.newValues, row);
              return triggers == null ? constraints.validateRow(frame, values) : values;
            })
        .then(
            updatedRows -> {
              if (triggers != null) {
                return RowTriggers.writeRows(
                        updatedRows, values -> triggers.updateRow(constraints, existing, values))
                    .map(written::addAll)
                    .map(_ -> Unit.VALUE);
              }
              for (@Nullable Object[] values : updatedRows) {
                frame
                    .getRowWrites()
                    .updateRow(
                        constraints.table(), existing, values, constraints.assignedColumnIds());
                written.add(values);
              }
              return Promise.done();
            });
  }

  @Override
  public PlanDescription describe() {
    return new PlanDescription(
        "Insert on " + constraints.table().getTable().name(),
        List.of("Conflict Resolution: " + (action == null ? "NOTHING" : "UPDATE")),
        List.of(input.describeMeasured()));
  }
}
