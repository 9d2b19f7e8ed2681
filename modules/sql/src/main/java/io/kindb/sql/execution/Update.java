package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.Trigger;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.WaitPolicy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Updates the target row of each input row, and emits the input row with the new values. An input
 * row starts with the target's values and handle, and each target occurs once.
 *
 * @param newValues an expression for each column id
 */
public record Update(
    Operator input, RowLocker locker, RowConstraints constraints, List<BoundExpression> newValues)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    RowTriggers triggers = RowTriggers.findForWrites(frame, constraints);
    return RowTriggers.openStatement(
        triggers, List.of(Trigger.Event.UPDATE), () -> updateTargets(frame, triggers));
  }

  private RowSource updateTargets(Frame frame, @Nullable RowTriggers triggers) {
    ColumnBackfill backfill = frame.getExecution().getInvocation().backfill();
    if (backfill != null) {
      return input
          .openMeasured(frame, NO_LIMIT)
          .mergeBatches(frame, ColumnBackfill.ROUND_ROW_COUNT)
          .mapBatches(batch -> backfillRows(frame, backfill, triggers, batch));
    }
    if (locker.locksTargets(frame)) {
      return TargetRows.open(
          frame,
          input,
          locker,
          RowLockMode.UPDATE,
          rows ->
              RowWindow.splitForCalls(frame, newValues, RowSource.ofBatch(refreshRows(frame, rows)))
                  .flatMapBatches(batch -> lockAndUpdate(frame, triggers, batch)));
    }
    RowSource source =
        RowWindow.splitForCalls(frame, newValues, input.openMeasured(frame, NO_LIMIT));
    return RowWindow.splitForWrites(frame, source)
        .mapBatches(
            batch ->
                updateRows(frame, triggers, batch, row -> computeValues(frame, triggers, row)));
  }

  private Promise<List<@Nullable Object[]>> updateRows(
      Frame frame,
      @Nullable RowTriggers triggers,
      List<@Nullable Object[]> rows,
      UnaryOperator<@Nullable Object[]> computation) {
    if (triggers == null) {
      return frame.evaluateRows(rows, row -> updateRow(frame, row, computation.apply(row)));
    }
    return RowTriggers.writeRows(
        rows,
        row -> {
          var handle = (Row) requireNonNull(row[newValues.size()]);
          return frame.getExecution().isWrittenByOtherPart(handle)
              ? Promise.of(Optional.empty())
              : frame
                  .<@Nullable Object[]>evaluateRows(
                      Collections.singletonList(row), computation::apply)
                  .then(values -> triggers.updateRow(constraints, handle, values.getFirst()))
                  .map(
                      result ->
                          result.map(
                              values ->
                                  new ColumnRange(0, values.length).mergeRow(row, values, 0)));
        });
  }

  /**
   * Locks {@code rows} before their values are computed, if they may precede a migration's writes.
   */
  private Promise<List<@Nullable Object[]>> refreshRows(
      Frame frame, List<@Nullable Object[]> rows) {
    return frame.getRowReads().readsEarlierCatalog()
        ? locker.lockRows(frame, rows, RowLockMode.UPDATE, WaitPolicy.WAIT)
        : Promise.of(rows);
  }

  /**
   * The new values decide the lock's mode, so they are computed first, and again if the row
   * changes.
   */
  private RowSource lockAndUpdate(
      Frame frame, @Nullable RowTriggers triggers, List<@Nullable Object[]> batch) {
    var valuesByRow = new IdentityHashMap<@Nullable Object[], @Nullable Object[]>();
    Promise<List<@Nullable Object[]>> lockedRows =
        frame
            .evaluateRows(
                batch,
                row -> {
                  @Nullable Object[] values = computeValues(frame, triggers, row);
                  valuesByRow.put(row, values);
                  return RowToLock.forUpdate(constraints.table(), (Row) row[values.length], values);
                })
            .then(targets -> locker.lockTargets(frame, batch, targets, WaitPolicy.WAIT));
    return RowWindow.splitForWrites(frame, RowSource.ofBatch(lockedRows))
        .mapBatches(
            rows ->
                updateRows(
                    frame,
                    triggers,
                    rows,
                    row -> {
                      @Nullable Object[] values = valuesByRow.get(row);
                      return values != null ? values : computeValues(frame, triggers, row);
                    }));
  }

  private Promise<List<@Nullable Object[]>> backfillRows(
      Frame frame,
      ColumnBackfill backfill,
      @Nullable RowTriggers triggers,
      List<@Nullable Object[]> batch) {
    List<Row> rows = batch.stream().map(row -> (Row) row[newValues.size()]).toList();
    return frame
        .<@Nullable Object[]>evaluateRows(batch, row -> computeValues(frame, triggers, row))
        .then(
            values ->
                triggers == null ? Promise.of(values) : assignTimestamps(triggers, rows, values))
        .then(
            values ->
                backfill
                    .writeRows(rows, values)
                    .then(declined -> completeBackfill(frame, triggers, batch, values, declined)));
  }

  /** A backfill has only timestamp triggers, which skip no row. */
  private Promise<List<@Nullable Object[]>> assignTimestamps(
      RowTriggers triggers, List<Row> rows, List<@Nullable Object[]> values) {
    return RowTriggers.writeRows(
        IntStream.range(0, rows.size()).boxed().toList(),
        index ->
            triggers
                .prepareUpdate(constraints, rows.get(index), values.get(index))
                .map(result -> Optional.of(result.orElseThrow().getValues())));
  }

  private Promise<List<@Nullable Object[]>> completeBackfill(
      Frame frame,
      @Nullable RowTriggers triggers,
      List<@Nullable Object[]> batch,
      List<@Nullable Object[]> values,
      BitSet declined) {
    var output = new ArrayList<@Nullable Object[]>(batch.size());
    for (int index = declined.nextClearBit(0);
        index < batch.size();
        index = declined.nextClearBit(index + 1)) {
      output.add(
          new ColumnRange(0, newValues.size()).mergeRow(batch.get(index), values.get(index), 0));
    }
    if (declined.isEmpty()) {
      return Promise.of(output);
    }
    return lockAndUpdate(frame, triggers, declined.stream().mapToObj(batch::get).toList())
        .forEachRow(output::add)
        .map(_ -> output);
  }

  /** With {@code triggers}, the values are validated only after those have changed them. */
  private @Nullable Object[] computeValues(
      Frame frame, @Nullable RowTriggers triggers, @Nullable Object[] row) {
    @Nullable Object[] values = frame.evaluateAll(newValues, row);
    return triggers == null ? constraints.validateRow(frame, values) : values;
  }

  private @Nullable Object @Nullable [] updateRow(
      Frame frame, @Nullable Object[] row, @Nullable Object[] values) {
    if (frame.getExecution().isWrittenByOtherPart((Row) row[values.length])) {
      return null;
    }
    frame
        .getRowWrites()
        .updateRow(
            constraints.table(), (Row) row[values.length], values, constraints.assignedColumnIds());
    return new ColumnRange(0, values.length).mergeRow(row, values, 0);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Update on " + constraints.table().getTable().name(), input);
  }
}
