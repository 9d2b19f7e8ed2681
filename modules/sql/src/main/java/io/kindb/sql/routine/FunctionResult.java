package io.kindb.sql.routine;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.routine.Evaluator.Value;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Collects the result of one call, converted to the declared type. */
final class FunctionResult implements Interpreter.ResultSink {
  private final Evaluator evaluator;
  private final boolean returnsSet;
  private final List<Variable> outputs;

  /** Converts each value. Null if the function returns void. */
  private final @Nullable Variable holder;

  private final List<@Nullable Object> values = new ArrayList<>(1);

  FunctionResult(
      Evaluator evaluator, @Nullable Variable holder, boolean returnsSet, List<Variable> outputs) {
    this.evaluator = evaluator;
    this.holder = holder;
    this.returnsSet = returnsSet;
    this.outputs = outputs;
  }

  @Override
  public void acceptResult(@Nullable Value value, boolean isNext) {
    checkSet(isNext, "RETURN NEXT");
    boolean takesValue = holder != null && outputs.isEmpty() && isNext == returnsSet;
    if (takesValue != (value != null)) {
      throw takesValue
          ? new SqlException(SqlState.SYNTAX_ERROR, "RETURN must have a parameter")
          : new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "RETURN cannot have a parameter in a function that returns void, a set or output parameters");
    }
    if (value != null) {
      addValue(value);
    } else if (isNext) {
      addOutputs();
    }
  }

  @Override
  public void acceptRows(StatementHost.Result result) {
    checkSet(true, "RETURN QUERY");
    addRows(result, SqlState.DATATYPE_MISMATCH);
  }

  /**
   * Adds each row of {@code result}. Unlike PostgreSQL, it accepts every type that can be assigned.
   */
  void addRows(StatementHost.Result result, SqlState mismatchState) {
    if (holder == null) {
      return;
    }
    Evaluator.RowShape shape = Evaluator.RowShape.of(result, "a function's result");
    SqlType rowType = shape.type();
    boolean isWhole =
        !holder.isRow()
            || (rowType.getFields().size() == 1 && rowType.getFields().getFirst().type().isRow());
    if (rowType.getFields().size() != (isWhole ? 1 : holder.getType().getFields().size())) {
      throw new SqlException(
          mismatchState, "structure of query does not match function result type");
    }
    result
        .rows()
        .forEach(
            row ->
                addValue(
                    isWhole
                        ? new Value(rowType.getFields().getFirst().type(), row[0])
                        : shape.createValue(row)));
  }

  /** Returns the result of PL/pgSQL code that has ended. */
  Optional<Object> finishProgram(boolean hasReturned) {
    if (!returnsSet && !outputs.isEmpty()) {
      addOutputs();
    } else if (!returnsSet && holder != null && !hasReturned) {
      throw new RaisedException(
          RaisedException.resolveCode("function_executed_no_return_statement"),
          "control reached end of function without RETURN");
    }
    return holder == null ? Optional.of("") : getResult();
  }

  Optional<Object> getResult() {
    return Optional.ofNullable(returnsSet ? values : values.isEmpty() ? null : values.getFirst());
  }

  private void checkSet(boolean needsSet, String construct) {
    if (needsSet && !returnsSet) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "cannot use %s in a non-SETOF function".formatted(construct));
    }
  }

  private void addOutputs() {
    addValue(
        new Value(
            requireNonNull(holder).getType(),
            outputs.size() == 1
                ? outputs.getFirst().getValue()
                : outputs.stream().map(Variable::getValue).toArray()));
  }

  private void addValue(Value value) {
    Variable converted = requireNonNull(holder);
    if (converted.isRow()
        && value.value() instanceof Object[] fields
        && fields.length != converted.getType().getFields().size()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "returned row structure does not match the function's result type");
    }
    converted.assignValue(value, evaluator.converter);
    evaluator.host.reserveMemory(converted.getSizeBytes() + Long.BYTES);
    values.add(converted.getValue());
  }
}
