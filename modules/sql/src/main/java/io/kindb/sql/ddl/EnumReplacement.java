package io.kindb.sql.ddl;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.Generation;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Converts a table to a new definition of an enum, including the labels and casts in its stored
 * text.
 */
record EnumReplacement(StoredExpressions expressions, EnumType oldType, EnumType newType) {
  Table convertTable(Table table) {
    var builder = new TableBuilder(table);
    builder.columns.replaceAll(column -> convertGeneration(table, column));
    builder.columns.replaceAll(this::convertColumn);
    for (CheckConstraint check : table.checks()) {
      builder.replaceCheck(
          check,
          check.name(),
          convertText(check.expression(), expressions.createRowProbe(table)),
          check.validated());
    }
    builder.indexes.replaceAll(
        index ->
            index.expressions() == null
                ? index
                : index.withExpressions(convertIndex(table, index.expressions())));
    return builder.buildTable();
  }

  private IndexExpressions convertIndex(Table table, IndexExpressions index) {
    StringLiterals.Probe probe = expressions.createRowProbe(table);
    return index.mapTexts(text -> convertText(text, probe));
  }

  private Column convertGeneration(Table table, Column column) {
    Generation generation = column.generation();
    if (generation == null) {
      return column;
    }
    String text =
        convertText(
            generation.expression(),
            GeneratedColumns.createProbe(table, column, expressions.getFunctions()));
    return column.withGenerationAndDomain(new Generation(text, generation.inputs()), null);
  }

  private Column convertColumn(Column column) {
    if (!column.isVisible() || !column.type().usesEnum(oldType.id())) {
      return column;
    }
    var builder = new ColumnBuilder(column);
    builder.type = column.type().withEnumType(newType);
    if (column.defaultExpression() != null) {
      builder.defaultExpression =
          convertText(column.defaultExpression(), expressions.createDefaultProbe(column));
    }
    return builder.buildColumn();
  }

  private String convertText(String text, StringLiterals.Probe probe) {
    Expression relabeled =
        StringLiterals.replaceLiterals(
            SqlParser.parseExpression(text),
            probe,
            (literal, typeSupplier) -> {
              SqlType type = typeSupplier.get();
              if (!oldType.equals(type.findEnumType())) {
                return literal;
              }
              SqlType target =
                  type.isArray() ? SqlType.ofEnum(newType).getArrayType() : SqlType.ofEnum(newType);
              return TypeCodec.of(target)
                  .formatText(
                      TypeCodec.of(type).parseText(literal, ZoneOffset.UTC), ZoneOffset.UTC);
            });
    return SqlFormatter.formatExpression(relabeled, this::renameType);
  }

  private Expression renameType(Expression node) {
    if (node instanceof Expression.Cast(Expression operand, TypeName name)) {
      SqlType type = SqlType.findByInternalName(name.name(), () -> List.of(oldType));
      if (type != null && type.findEnumType() != null) {
        return new Expression.Cast(
            operand, new TypeName(newType.name(), List.of(), name.array() || type.isArray()));
      }
    }
    return node;
  }
}
