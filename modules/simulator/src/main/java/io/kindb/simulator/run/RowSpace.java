package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.model.History;
import io.kindb.simulator.model.ModelSchema;
import io.kindb.simulator.model.Operation;
import io.kindb.simulator.model.Outcome;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A range of keys whose rows reference only each other, so that its history is checked alone. */
record RowSpace(GeneratedSchema schema, long firstKey, History history, RowHints hints) {
  String formatStatement(Operation operation) {
    return schema.formatStatement(operation, firstKey);
  }

  /**
   * Interprets the response to a single statement. Any error that is not expected fails the run.
   */
  Outcome parseOutcome(Operation operation, SqlResult result) {
    if (result.isTransientFailure()) {
      boolean isRead =
          operation instanceof Operation.ReadRow || operation instanceof Operation.ListChildren;
      return result.isOutcomeUnknown() && !isRead ? new Outcome.Unknown() : new Outcome.Refused();
    }
    return switch (result.getSqlState()) {
      case SUCCESSFUL_COMPLETION -> parseSuccess(operation, result);
      case UNIQUE_VIOLATION -> new Outcome.DuplicateKey();
      case FOREIGN_KEY_VIOLATION -> new Outcome.ForeignKeyViolation();
      default -> throw new AssertionError("unexpected error for " + operation, result.error());
    };
  }

  /** Returns the rows of {@code table} whose keys a query returned. */
  List<Integer> parseRows(int table, SqlResult result) {
    return result.rows().stream()
        .map(values -> schema.parseRow(table, values.getFirst(), firstKey))
        .toList();
  }

  private Outcome parseSuccess(Operation operation, SqlResult result) {
    ModelSchema model = schema.model();
    return switch (operation) {
      case Operation.ReadRow _ when result.rows().isEmpty() -> new Outcome.NoRow();
      case Operation.ReadRow(int row) -> {
        checkInvariant(result.rows().size() == 1, "%s returned %s", operation, result.rows());
        List<@Nullable Object> values = result.rows().getFirst();
        yield new Outcome.RowFound(
            (Long) requireNonNull(values.getFirst()),
            IntStream.range(0, ModelSchema.COLUMNS_PER_TABLE)
                .mapToObj(
                    slot ->
                        schema.parseRow(
                            model.parentTables().get(model.getColumn(row, slot)),
                            values.get(1 + slot),
                            firstKey))
                .toList());
      }
      case Operation.ListChildren list -> {
        var children = new TreeSet<Integer>();
        for (int child : parseRows(list.column() / ModelSchema.COLUMNS_PER_TABLE, result)) {
          checkInvariant(children.add(child), "%s returned row=%d twice", operation, child);
        }
        yield new Outcome.Children(children);
      }
      case Operation.Write _ when result.getRowCount() == 0 -> new Outcome.NoRow();
      default -> new Outcome.Applied(result.notices().isEmpty());
    };
  }
}
