package io.kindb.sql.expression;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Interval;
import io.kindb.sql.type.JsonText;
import io.kindb.sql.type.JsonValue;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of one function call. The typed getters require a non-null argument. */
public final class Arguments {
  private final @Nullable Object[] values;
  private final List<BoundExpression> operands;
  private final EvaluationContext context;

  Arguments(@Nullable Object[] values, List<BoundExpression> operands, EvaluationContext context) {
    this.values = values;
    this.operands = operands;
    this.context = context;
  }

  public int getCount() {
    return values.length;
  }

  public SqlType getType(int index) {
    return operands.get(index).type();
  }

  /** Returns the argument, which is null for SQL NULL. */
  public @Nullable Object findValue(int index) {
    return values[index];
  }

  /** Returns all arguments, nulls included. */
  public List<@Nullable Object> getValues() {
    return Arrays.asList(values);
  }

  public Object getValue(int index) {
    return requireNonNull(values[index]);
  }

  public boolean getBoolean(int index) {
    return (Boolean) getValue(index);
  }

  public long getLong(int index) {
    return (Long) getValue(index);
  }

  /** Returns an argument of type {@code integer} or {@code smallint}. */
  public int getInt(int index) {
    return (int) getLong(index);
  }

  public double getDouble(int index) {
    return (Double) getValue(index);
  }

  public BigDecimal getNumeric(int index) {
    return (BigDecimal) getValue(index);
  }

  public String getText(int index) {
    return (String) getValue(index);
  }

  /** Returns a text argument, or {@code defaultText} if the call has fewer arguments. */
  public String getOptionalText(int index, String defaultText) {
    return index < values.length ? getText(index) : defaultText;
  }

  /** Returns an argument of any type as its cast to {@code text} does. */
  public String convertToText(int index) {
    return Casts.convertToText(getType(index), getValue(index), context);
  }

  public byte[] getBytes(int index) {
    return (byte[]) getValue(index);
  }

  public Interval getInterval(int index) {
    return (Interval) getValue(index);
  }

  public JsonValue getJson(int index) {
    return JsonText.parse(getText(index));
  }

  public List<?> getArray(int index) {
    return (List<?>) getValue(index);
  }

  public EvaluationContext getContext() {
    return context;
  }

  public ZoneId getTimeZone() {
    return context.getTimeZone();
  }

  OutputStyle getOutputStyle() {
    return context.getOutputStyle();
  }

  List<BoundExpression> getOperands() {
    return operands;
  }
}
