package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.transaction.WaitPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the target row of each input row, and emits the input row. The layout is {@link
 * Update}'s.
 */
public record Delete(Operator input, RowLocker locker, TableSchema table) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    RowTriggers triggers = RowTriggers.findForDeletes(frame, table);
    return RowTriggers.openStatement(
        triggers, List.of(Trigger.Event.DELETE), () -> deleteRows(frame, triggers));
  }

  private RowSource deleteRows(Frame frame, @Nullable RowTriggers triggers) {
    int handleIndex = table.getTable().columns().size();
    RowSource targets =
        locker.locksTargets(frame)
            ? TargetRows.open(
                frame,
                input,
                locker,
                RowLockMode.DELETE,
                rows ->
                    RowSource.ofBatch(
                        locker.lockRows(frame, rows, RowLockMode.DELETE, WaitPolicy.WAIT)))
            : input.openMeasured(frame, NO_LIMIT);
    RowSource source = RowWindow.splitForWrites(frame, targets);

    if (triggers != null) {
      return source.mapBatches(
          batch ->
              RowTriggers.writeRows(
                  batch,
                  row -> {
                    var handle = (Row) requireNonNull(row[handleIndex]);
                    return frame.getExecution().isWrittenByOtherPart(handle)
                        ? Promise.of(Optional.empty())
                        : triggers
                            .deleteRow(handle)
                            .map(isDeleted -> isDeleted ? Optional.of(row) : Optional.empty());
                  }));
    }
    return source.mapBatches(
        batch -> {
          var deletedRows = new ArrayList<@Nullable Object[]>(batch.size());
          for (@Nullable Object[] row : batch) {
            var handle = (Row) requireNonNull(row[handleIndex]);
            if (!frame.getExecution().isWrittenByOtherPart(handle)) {
              frame.getRowWrites().deleteRow(table, handle);
              deletedRows.add(row);
            }
          }
          return Promise.of(deletedRows);
        });
  }

  @Override
  public PlanDescription describe() {
    return describeDelete(table, input.describeMeasured());
  }

  /** Describes a delete from {@code table}, with every constraint that it can cross. */
  static PlanDescription describeDelete(TableSchema table, PlanDescription source) {
    var details = new ArrayList<String>();
    var reachedTableIds = new HashSet<>(List.of(table.getId()));
    var pendingTables = new ArrayDeque<>(List.of(table));
    while (!pendingTables.isEmpty()) {
      for (Edge edge : pendingTables.remove().getChildEdges()) {
        DeleteBehavior behavior = edge.getDeleteBehavior();
        if (behavior != DeleteBehavior.IGNORE) {
          details.add(describeEdge(edge));
        }
        if (behavior == DeleteBehavior.CASCADE && reachedTableIds.add(edge.getChild().getId())) {
          pendingTables.add(edge.getChild());
        }
      }
    }
    return new PlanDescription("Delete on " + table.getTable().name(), details, List.of(source));
  }

  private static String describeEdge(Edge edge) {
    return "Constraint %s: %s from %s to %s"
        .formatted(
            edge.getForeignKey().name(),
            edge.getDeleteBehavior().name().replace('_', ' '),
            edge.getParent().getTable().name(),
            edge.getChild().getTable().name());
  }
}
