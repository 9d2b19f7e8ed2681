package io.kindb.sql.ddl;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Table;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.transaction.RowEvaluator;
import java.time.ZoneId;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Evaluates stored expressions for the transaction layer, and for jobs such as a validation. */
public final class SqlRowEvaluator implements RowEvaluator {
  private final FunctionRegistry functions;
  private final LongSupplier wallClockMicros;
  private final EvaluationContext checkContext;

  public SqlRowEvaluator(FunctionRegistry functions, LongSupplier wallClockMicros) {
    this(functions, wallClockMicros, new DetachedContext(wallClockMicros));
  }

  public SqlRowEvaluator(
      FunctionRegistry functions, LongSupplier wallClockMicros, EvaluationContext checkContext) {
    this.functions = functions;
    this.wallClockMicros = wallClockMicros;
    this.checkContext = checkContext;
  }

  @Override
  public RowEvaluator withTimeZone(ZoneId newTimeZone) {
    return new SqlRowEvaluator(
        functions, wallClockMicros, new DetachedContext(wallClockMicros, newTimeZone));
  }

  @Override
  public Predicate<@Nullable Object[]> compileCheck(Table table, CheckConstraint check) {
    BoundExpression condition =
        StoredExpressions.bindCheck(
            functions, table, SqlParser.parseExpression(check.expression()));
    return values -> !Boolean.FALSE.equals(condition.evaluate(values, checkContext));
  }

  @Override
  public Object applyModifier(ColumnType type, Object value) {
    return ModifiedType.of(type).applyModifier(value, false);
  }

  @Override
  public RowFunction compileAssignment(
      RowConversion conversion,
      RowConversion.Assignment assignment,
      Table target,
      RandomGenerator random) {
    BoundExpression value =
        new ConversionBinder(functions, target.name(), conversion.sourceColumns())
            .bindAssignment(
                target.columns().get(assignment.columnId()),
                SqlParser.parseExpression(assignment.expression()));
    var context = new ConversionContext(wallClockMicros, conversion.session(), random);
    return (sourceValues, sequenceValues) -> {
      context.setSequenceValues(sequenceValues);
      return value.evaluate(sourceValues, context);
    };
  }

  @Override
  public String formatValue(ColumnType type, Object value) {
    return TypeCodec.of(SqlType.of(type)).formatText(value, checkContext.getTimeZone());
  }
}
