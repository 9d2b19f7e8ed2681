package io.kindb.transaction.constraint;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.RowErrors;
import io.kindb.transaction.RowEvaluator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates constraint violations with PostgreSQL's wording and error fields. */
public final class ConstraintErrors {
  private final RowEvaluator evaluator;

  public ConstraintErrors(RowEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Formats columns of a row as {@code (a, b)=(1, 2)}. */
  public String formatKey(Table table, List<Integer> columnIds, @Nullable Object[] values) {
    return createRowErrors(table, values).formatKey(columnIds);
  }

  public RowErrors createRowErrors(Table table, @Nullable Object[] values) {
    return new RowErrors(table, values, evaluator::formatValue);
  }

  /** {@code index} is null for the primary key. */
  public SqlException createDuplicateKey(
      TableSchema tableSchema, @Nullable IndexSchema index, Row row) {
    Table table = tableSchema.getTable();
    String name = index == null ? table.primaryKeyName() : index.getIndex().name();
    RowErrors errors = createRowErrors(table, row.values());
    String key =
        index == null ? errors.formatKey(table.primaryKeyColumnIds()) : errors.formatKey(index);
    if (index != null && index.getIndex().isExclusion()) {
      return create(
          SqlState.EXCLUSION_VIOLATION,
          "conflicting key value violates exclusion constraint \"%s\"".formatted(name),
          "Key %s conflicts with existing key %s.".formatted(key, key),
          table,
          name);
    }
    return create(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"%s\"".formatted(name),
        "Key %s already exists.".formatted(key),
        table,
        name);
  }

  SqlException createMissingParent(Edge edge, Row child) {
    return createInvalidReference(
        edge,
        createRowErrors(edge.getChild().getTable(), child.values()).formatMissingParent(edge));
  }

  SqlException createMixedNulls(Edge edge) {
    return createInvalidReference(
        edge, "MATCH FULL does not allow mixing of null and nonnull key values.");
  }

  /** Returns the error for the write of a row that a nested statement has changed meanwhile. */
  public static SqlException createTriggeredChange() {
    return new SqlException(
            SqlState.TRIGGERED_DATA_CHANGE_VIOLATION,
            "tuple to be updated or deleted was already modified by an operation triggered by the current command")
        .withField(
            Field.HINT,
            "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.");
  }

  SqlException createStillReferenced(Edge edge, Row parent) {
    return createStillReferenced(edge, parent.values());
  }

  /**
   * Takes the referenced key from {@code child}, for a parent whose row has been removed from the
   * buffer.
   */
  SqlException createStillReferencedBy(Edge edge, Row child) {
    ForeignKey foreignKey = edge.getForeignKey();
    @Nullable Object[] parentValues = new Object[edge.getParent().getTable().columns().size()];
    for (int index = 0; index < foreignKey.parentColumnIds().size(); index++) {
      parentValues[foreignKey.parentColumnIds().get(index)] =
          child.values()[foreignKey.childColumnIds().get(index)];
    }
    return createStillReferenced(edge, parentValues);
  }

  private SqlException createStillReferenced(Edge edge, @Nullable Object[] parentValues) {
    Table parentTable = edge.getParent().getTable();
    Table childTable = edge.getChild().getTable();
    ForeignKey foreignKey = edge.getForeignKey();
    return create(
        SqlState.FOREIGN_KEY_VIOLATION,
        "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
            .formatted(parentTable.name(), foreignKey.name(), childTable.name()),
        "Key %s is still referenced from table \"%s\"."
            .formatted(
                formatKey(parentTable, foreignKey.parentColumnIds(), parentValues),
                childTable.name()),
        childTable,
        foreignKey.name());
  }

  /** Throws if a referential action has given a row values that its table does not allow. */
  void checkActionResult(Table table, @Nullable Object[] values) {
    createRowValidator(table).accept(values);
  }

  /** As {@link #checkActionResult}, without the validated CHECKs: none reads a cleared column. */
  void checkSetNullResult(Table table, @Nullable Object[] values) {
    createRowValidator(table, check -> !check.validated() || check.state() != ElementState.PUBLIC)
        .accept(values);
  }

  /** Returns those of {@code rows} that violate a public CHECK constraint of {@code table}. */
  List<Row> selectCheckViolations(Table table, List<Row> rows, boolean includesValidated) {
    Predicate<@Nullable Object[]> isValid =
        table.checks().stream()
            .filter(
                check ->
                    check.state() == ElementState.PUBLIC
                        && (includesValidated || !check.validated()))
            .map(check -> evaluator.compileCheck(table, check))
            .reduce(_ -> true, Predicate::and);
    return rows.stream().filter(row -> !isValid.test(row.values())).toList();
  }

  /** Returns a function that throws if a row's values violate a NOT NULL or CHECK constraint. */
  public Consumer<@Nullable Object[]> createRowValidator(Table table) {
    return createRowValidator(table, _ -> true);
  }

  private Consumer<@Nullable Object[]> createRowValidator(
      Table table, Predicate<CheckConstraint> checkFilter) {
    List<CheckConstraint> checks =
        table.checks().stream()
            .filter(check -> check.state().isWritable())
            .filter(checkFilter)
            .toList();
    List<Predicate<@Nullable Object[]>> predicates =
        checks.stream().map(check -> evaluator.compileCheck(table, check)).toList();
    return values -> {
      for (Column column : table.columns()) {
        if (values[column.id()] == null && column.notNull() && column.state().isWritable()) {
          throw createRowErrors(table, values).createNotNullViolation(column);
        }
      }
      for (int index = 0; index < checks.size(); index++) {
        if (!predicates.get(index).test(values)) {
          throw createRowErrors(table, values).createCheckViolation(checks.get(index).name());
        }
      }
    };
  }

  /** Converts a referenced value for a referencing column, which may be narrower, or throws. */
  Object convertValue(ColumnType type, Object value) {
    DataType dataType = type.dataType();
    if (value instanceof Long number
        && ((dataType == DataType.SMALLINT && number != number.shortValue())
            || (dataType == DataType.INTEGER && number != number.intValue()))) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, dataType.getSqlName() + " out of range");
    }
    return evaluator.applyModifier(type, value);
  }

  private static SqlException createInvalidReference(Edge edge, String detail) {
    Table table = edge.getChild().getTable();
    String name = edge.getForeignKey().name();
    return create(
        SqlState.FOREIGN_KEY_VIOLATION,
        "insert or update on table \"%s\" violates foreign key constraint \"%s\""
            .formatted(table.name(), name),
        detail,
        table,
        name);
  }

  private static SqlException create(
      SqlState state, String message, String detail, Table table, String constraintName) {
    return new SqlException(state, message)
        .withField(Field.DETAIL, detail)
        .withTable(table)
        .withField(Field.CONSTRAINT, constraintName);
  }
}
