package io.kindb.sql.ddl;

import io.kindb.catalog.EnumType;
import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Supplier;

/** Converts the labels and casts in stored text to a new definition of an enum. */
record EnumReplacement(StoredExpressions expressions, EnumType oldType, EnumType newType) {
  /** The draft must still have the old definition. */
  String convertText(StoredText stored) {
    Expression expression = SqlParser.parseExpression(stored.text());
    String converted =
        SqlFormatter.formatExpression(
            StringLiterals.replaceLiterals(
                expression, stored.probe().apply(expressions), this::convertLiteral),
            this::renameType);
    return converted.equals(SqlFormatter.formatExpression(expression)) ? stored.text() : converted;
  }

  /** Inferring a literal's type binds the expression, so it is done only for a renamed label. */
  private String convertLiteral(String literal, Supplier<SqlType> typeSupplier) {
    SqlType source = SqlType.ofEnum(oldType);
    SqlType target = SqlType.ofEnum(newType);
    String label = convertValue(literal, source, target);
    String array = convertValue(literal, source.getArrayType(), target.getArrayType());
    if (label.equals(literal) && array.equals(literal)) {
      return literal;
    }
    SqlType type = typeSupplier.get();
    return !oldType.equals(type.findEnumType()) ? literal : type.isArray() ? array : label;
  }

  /** Returns {@code text} itself if it is no value of {@code source}. */
  private static String convertValue(String text, SqlType source, SqlType target) {
    try {
      return TypeCodec.of(target)
          .formatText(TypeCodec.of(source).parseText(text, ZoneOffset.UTC), ZoneOffset.UTC);
    } catch (SqlException _) {
      return text;
    }
  }

  private Expression renameType(Expression node) {
    if (node instanceof Expression.Cast(Expression operand, TypeName name)) {
      SqlType type = SqlType.findByName(name, () -> List.of(oldType));
      if (type != null && type.findEnumType() != null) {
        return new Expression.Cast(
            operand,
            TypeName.createQualified(
                    name.getSchemaName(), newType.name(), List.of(), name.array() || type.isArray())
                .omitPublicSchema());
      }
    }
    return node;
  }
}
