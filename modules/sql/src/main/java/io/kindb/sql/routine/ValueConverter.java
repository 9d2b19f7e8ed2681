package io.kindb.sql.routine;

import io.kindb.catalog.Domain;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * Converts values as a PL/pgSQL assignment does: by an assignment cast, or else through their text.
 */
record ValueConverter(TypeCoercer coercer, EvaluationContext context) {
  @Nullable Object convertValue(@Nullable Object value, SqlType source, ModifiedType target) {
    if (value == null || (source == target.type() && target.modifier() < 0)) {
      return value;
    }
    boolean hasCast = TypeCoercer.isAssignable(source, target.type());
    return coercer
        .coerce(
            new BoundColumn(0, hasCast ? source : SqlType.UNKNOWN, -1),
            target,
            CastContext.ASSIGNMENT)
        .evaluate(new Object[] {hasCast ? value : formatValue(value, source)}, context);
  }

  /** As above, and tests the result against {@code domain} unless that is null. */
  @Nullable Object convertValue(
      @Nullable Object value, SqlType source, ModifiedType target, @Nullable Domain domain) {
    Object converted = convertValue(value, source, target);
    return domain == null
        ? converted
        : coercer
            .testDomain(new BoundColumn(0, target.type(), target.modifier()), domain)
            .evaluate(new Object[] {converted}, context);
  }

  String formatValue(Object value, SqlType type) {
    return context.getOutputStyle().formatValue(type, value);
  }
}
