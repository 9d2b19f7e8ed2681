package io.kindb.sql.system;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ddl.ChangedExpressions;
import io.kindb.sql.ddl.DumpMarkers;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.math.BigInteger;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Formats a column's default as {@code pg_get_expr} does. ORMs recognize a constant default only in
 * that form, such as {@code 'open'::character varying}, and would otherwise insert NULL.
 */
final class DefaultFormatter {
  private DefaultFormatter() {}

  static @Nullable String formatDefault(AttributeEntry attribute, EvaluationContext context) {
    String text = attribute.findDefault();
    if (text == null) {
      return null;
    }
    boolean isDumping = DumpMarkers.isDumping(context);
    if (isDumping && ChangedExpressions.affectsDefault(requireNonNull(attribute.tableColumn()))) {
      return text + DumpMarkers.CHANGED_EXPRESSION;
    }
    try {
      return formatExpression(text, attribute, context);
    } catch (SqlException error) {
      if (error.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw error;
      }
      // A literal of release 0.2.0 may exceed the limits of input.
      return isDumping ? text + DumpMarkers.CHANGED_EXPRESSION : text;
    }
  }

  private static String formatExpression(
      String text, AttributeEntry attribute, EvaluationContext context) {

    return switch (SqlParser.parseExpression(text)) {
      case Literal literal when literal.kind() == Literal.Kind.STRING ->
          formatConstant(literal.text(), new ModifiedType(attribute.type(), -1), context);
      case Literal literal
          when literal.kind() == Literal.Kind.INTEGER || literal.kind() == Literal.Kind.DECIMAL ->
          formatConstant(literal.text(), new ModifiedType(getNumberType(literal), -1), context);
      case Cast(Literal literal, var typeName) when literal.kind() == Literal.Kind.STRING -> {
        ModifiedType type =
            ModifiedType.resolve(typeName, () -> context.getCatalog().listEnumTypes());
        // The text of a reg type names an object, and has no other form.
        yield type.type().getScalarType().isObjectReference()
            ? text
            : formatConstant(literal.text(), type, context);
      }
      default -> text;
    };
  }

  private static SqlType getNumberType(Literal literal) {
    int bitCount =
        literal.kind() == Literal.Kind.INTEGER
            ? new BigInteger(literal.text()).bitLength()
            : Long.SIZE;
    return bitCount < Integer.SIZE
        ? SqlType.INTEGER
        : bitCount < Long.SIZE ? SqlType.BIGINT : SqlType.NUMERIC;
  }

  /** A constant has no cast only if the parser would give its bare text the same type. */
  private static String formatConstant(String input, ModifiedType type, EvaluationContext context) {
    Object value = TypeCodec.of(type.type()).parseText(input, ZoneOffset.UTC);
    String text = context.getOutputStyle().formatValue(type.type(), value);
    boolean needsCast =
        switch (type.type().getKind()) {
          case BOOLEAN -> false;
          case INTEGER -> text.startsWith("-");
          case NUMERIC -> text.startsWith("-") || !text.contains(".") || type.modifier() >= 0;
          default -> true;
        };
    if (!needsCast) {
      return value instanceof Boolean ? value.toString() : text;
    }
    return SqlFormatter.quoteString(text)
        + "::"
        + type.formatDeclaration(context.getNameScope(), context::getCatalog);
  }
}
