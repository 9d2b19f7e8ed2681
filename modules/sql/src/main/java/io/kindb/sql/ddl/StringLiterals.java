package io.kindb.sql.ddl;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.expression.PredicateRewriter;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Rewrites the string literals of a stored expression according to the types that they get. */
public final class StringLiterals {
  /** Binds a variant of an expression, and so infers the types of its parameters. */
  interface Probe {
    void bindVariant(Expression variant, ParameterTypes parameters);
  }

  private StringLiterals() {}

  /**
   * {@code replacement} receives each literal's text and type. {@code expression} must be valid.
   */
  static Expression replaceLiterals(
      Expression expression,
      Probe probe,
      BiFunction<String, Supplier<SqlType>, String> replacement) {
    var replacements = new IdentityHashMap<Expression, Expression>();
    for (Expression node : StoredExpressions.streamNodes(expression).toList()) {
      if (node instanceof Literal(Literal.Kind kind, String text) && kind == Literal.Kind.STRING) {
        String newText = replacement.apply(text, () -> inferType(expression, node, probe));
        if (!newText.equals(text)) {
          replacements.put(node, new Literal(kind, newText));
        }
      }
    }
    return replacements.isEmpty()
        ? expression
        : substitute(expression, node -> replacements.getOrDefault(node, node));
  }

  /**
   * Gives the {@code timestamptz} literals an explicit offset. They are read once, in the time zone
   * of the session that defines the expression, as in PostgreSQL.
   */
  static Expression convertToUtc(Expression expression, ZoneId zone, Probe probe) {
    return replaceLiterals(
        substitute(expression, StringLiterals::separateLiteralUses),
        probe,
        (text, typeSupplier) -> convertTextToUtc(text, zone, typeSupplier));
  }

  /** As {@link #convertToUtc}, for one literal. */
  public static Literal convertLiteralToUtc(
      Literal literal, ZoneId zone, Supplier<SqlType> typeSupplier) {
    return literal.kind() == Literal.Kind.STRING
        ? new Literal(literal.kind(), convertTextToUtc(literal.text(), zone, typeSupplier))
        : literal;
  }

  private static String convertTextToUtc(String text, ZoneId zone, Supplier<SqlType> typeSupplier) {
    SqlType type =
        text.stripLeading().startsWith("{") ? SqlType.TIMESTAMPTZ_ARRAY : SqlType.TIMESTAMPTZ;
    String utcText = formatInUtc(TypeCodec.of(type), text, zone);
    return !utcText.equals(text) && typeSupplier.get() == type ? utcText : text;
  }

  /** Expands a predicate that compares one literal several times, each time with its own type. */
  private static Expression separateLiteralUses(Expression node) {
    if (!(node instanceof Expression.Between) && !(node instanceof Expression.InList)) {
      return node;
    }
    Expression operand = node.getChildren().getFirst();
    List<Expression> values =
        operand instanceof Expression.RowConstructor row ? row.fields() : List.of(operand);
    boolean comparesLiteral =
        values.stream()
            .anyMatch(
                value -> value instanceof Literal literal && literal.kind() == Literal.Kind.STRING);
    return comparesLiteral
        ? Objects.requireNonNullElse(
            PredicateRewriter.rewrite(node, UnaryOperator.identity()), node)
        : node;
  }

  /** Returns {@code text} itself if it is not a value of the codec's type. */
  private static String formatInUtc(TypeCodec codec, String text, ZoneId zone) {
    try {
      return codec.formatText(codec.parseText(text, zone), ZoneOffset.UTC);
    } catch (SqlException _) {
      return text;
    }
  }

  /** An untyped literal gets the type that a parameter in its position would get. */
  @SuppressWarnings("ReferenceEquality") // Equal literals in two positions may get different types.
  private static SqlType inferType(Expression expression, Expression literal, Probe probe) {
    var parameters = new ParameterTypes(new int[0]);
    try {
      probe.bindVariant(
          substitute(expression, node -> node == literal ? new Expression.Parameter(1) : node),
          parameters);
      return parameters.getResolvedTypes().getFirst();
    } catch (SqlException _) {
      return SqlType.UNKNOWN;
    }
  }

  private static Expression substitute(
      Expression expression, UnaryOperator<Expression> substitution) {
    return SqlParser.parseExpression(SqlFormatter.formatExpression(expression, substitution));
  }
}
