package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds and inspects the values of row types. */
public final class RowValues {
  /** The text of a row doubles its quotes at each level. */
  private static final int MAX_DEPTH = 6;

  private static final int MAX_FIELD_COUNT = 10_000;

  private static final ScalarFunction CONSTRUCTOR =
      createFunction("ROW", false, arguments -> arguments.getValues().toArray());
  private static final ScalarFunction FIELD =
      createFunction(
          ".", true, arguments -> ((Object[]) arguments.getValue(0))[arguments.getInt(1)]);
  private static final ScalarFunction IS_NULL =
      createFunction(
          "IS NULL",
          false,
          arguments ->
              !(arguments.findValue(0) instanceof Object[] fields)
                  || Stream.of(fields).allMatch(Objects::isNull));
  private static final ScalarFunction IS_NOT_NULL =
      createFunction(
          "IS NOT NULL",
          false,
          arguments ->
              arguments.findValue(0) instanceof Object[] fields
                  && Stream.of(fields).allMatch(Objects::nonNull));

  private RowValues() {}

  public static BoundExpression createRow(List<String> names, List<BoundExpression> values) {
    List<SqlType.Field> fields =
        IntStream.range(0, names.size())
            .mapToObj(index -> new SqlType.Field(names.get(index), values.get(index).type()))
            .toList();
    return new BoundCall(CONSTRUCTOR, values, createRowType(fields));
  }

  /** Returns the type of rows with {@code fields}, or throws 54001 if they nest too deeply. */
  public static SqlType createRowType(List<SqlType.Field> fields) {
    if (countNestedFields(fields, 1) > MAX_FIELD_COUNT) {

      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a row value can have at most %d fields in %d levels"
              .formatted(MAX_FIELD_COUNT, MAX_DEPTH));
    }
    return SqlType.ofRow(fields);
  }

  public static BoundExpression selectField(BoundExpression row, int index) {
    return new BoundCall(
        FIELD,
        List.of(row, new BoundConstant((long) index, SqlType.INTEGER)),
        row.type().getFields().get(index).type());
  }

  static BoundExpression selectField(BoundExpression row, String name) {
    if (!row.type().isRow()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "column notation .%s applied to type %s, which is not a composite type"
              .formatted(name, row.type().getSqlName()));
    }
    List<String> names = row.type().getFields().stream().map(SqlType.Field::name).toList();
    if (!names.contains(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "could not identify column \"%s\" in record data type".formatted(name));
    }
    if (names.indexOf(name) != names.lastIndexOf(name)) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous".formatted(name));
    }
    return selectField(row, names.indexOf(name));
  }

  /** A row is NULL if all its fields are, and NOT NULL if none is. */
  static BoundExpression testNull(BoundExpression row, boolean negated) {
    return new BoundCall(negated ? IS_NOT_NULL : IS_NULL, List.of(row), SqlType.BOOLEAN);
  }

  /** Exceeds {@link #MAX_FIELD_COUNT} also if the rows are nested too deeply. */
  private static long countNestedFields(List<SqlType.Field> fields, int depth) {
    long fieldCount = depth > MAX_DEPTH && !fields.isEmpty() ? MAX_FIELD_COUNT + 1 : fields.size();
    for (int index = 0; index < fields.size() && fieldCount <= MAX_FIELD_COUNT; index++) {
      fieldCount +=
          countNestedFields(fields.get(index).type().getScalarType().getFields(), depth + 1);
    }
    return fieldCount;
  }

  private static ScalarFunction createFunction(
      String name, boolean isStrict, ScalarFunction.Body body) {
    return new ScalarFunction(
        Signature.ofVariadic(name, SqlType.ANY, SqlType.ANY), Volatility.IMMUTABLE, isStrict, body);
  }
}
