package io.kindb.sql.ddl;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives the {@code timestamptz} literals of a stored expression an explicit offset. They are read
 * once, in the time zone of the session that defines the expression, as in PostgreSQL.
 */
final class TimeLiterals {
  private TimeLiterals() {}

  /** {@code binder} binds a variant of {@code expression}, which must itself be valid. */
  static Expression convertToUtc(
      Expression expression, ZoneId zone, BiConsumer<Expression, ParameterTypes> binder) {
    var replacements = new IdentityHashMap<Expression, Expression>();
    for (Expression node : StoredExpressions.streamNodes(expression).toList()) {
      String utcText =
          node instanceof Literal literal && literal.kind() == Literal.Kind.STRING
              ? formatInUtc(literal, zone)
              : null;
      if (utcText != null && isReadAsTimestamptz(expression, node, binder)) {
        replacements.put(node, new Literal(Literal.Kind.STRING, utcText));
      }
    }
    return replacements.isEmpty()
        ? expression
        : substitute(expression, node -> replacements.getOrDefault(node, node));
  }

  /** Returns null if the literal is not a timestamp. */
  private static @Nullable String formatInUtc(Literal literal, ZoneId zone) {
    TypeCodec codec = TypeCodec.of(SqlType.TIMESTAMPTZ);
    try {
      return codec.formatText(codec.parseText(literal.text(), zone), ZoneOffset.UTC);
    } catch (SqlException _) {
      return null;
    }
  }

  /** An untyped literal gets the type that a parameter in its position would get. */
  @SuppressWarnings("ReferenceEquality") // Equal literals in two positions may get different types.
  private static boolean isReadAsTimestamptz(
      Expression expression, Expression literal, BiConsumer<Expression, ParameterTypes> binder) {
    var parameters = new ParameterTypes(new int[0]);
    try {
      binder.accept(
          substitute(expression, node -> node == literal ? new Expression.Parameter(1) : node),
          parameters);
      return parameters.getResolvedTypes().equals(List.of(SqlType.TIMESTAMPTZ));
    } catch (SqlException _) {
      return false;
    }
  }

  private static Expression substitute(
      Expression expression, UnaryOperator<Expression> substitution) {
    return SqlParser.parseExpression(SqlFormatter.formatExpression(expression, substitution));
  }
}
