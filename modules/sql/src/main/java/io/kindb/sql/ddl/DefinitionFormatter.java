package io.kindb.sql.ddl;

import static io.kindb.sql.parser.Identifiers.quoteIdentifier;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats indexes and constraints as {@code pg_get_indexdef} and {@code pg_get_constraintdef} do.
 */
public final class DefinitionFormatter {
  private DefinitionFormatter() {}

  public static String formatIndex(CatalogRelation.OfIndex relation, boolean pretty) {
    Index index = relation.index();
    String predicate = findPredicate(index);
    return "CREATE %sINDEX %s ON %s%s USING %s (%s)%s%s%s"
        .formatted(
            index.isDeclaredUnique() ? "UNIQUE " : "",
            quoteIdentifier(index.name()),
            pretty && relation.getNamespace().isPublic()
                ? ""
                : quoteIdentifier(relation.getNamespace().schemaName()) + ".",
            quoteIdentifier(relation.table().name()),
            index.getAccessMethod(),
            formatKey(relation),
            formatIncludedColumns(relation)
                + (index.hasNullsNotDistinct() ? " NULLS NOT DISTINCT" : ""),
            switch (index.kind()) {
              case LOCAL -> " WITH (local='true')";
              case ORDERED -> " WITH (ordered='true')";
              case SECONDARY, UNIQUE, REVERSE -> "";
            },
            predicate == null
                ? ""
                : " WHERE " + ImplicitCasts.addArrayCasts(relation.table(), predicate));
  }

  private static String formatKey(CatalogRelation.OfIndex relation) {
    List<String> parts = listKeyParts(relation);
    IndexExpressions expressions = relation.index().expressions();
    return IntStream.range(0, parts.size())
        .mapToObj(
            index ->
                expressions == null
                    ? parts.get(index)
                    : (parts.get(index)
                            + " "
                            + InvertedKeys.formatOperatorClass(
                                expressions.keys().get(index).termSource()))
                        .strip())
        .collect(Collectors.joining(", "));
  }

  /** Returns the SQL of each part of the key. An expression other than a call needs parentheses. */
  public static List<String> listKeyParts(CatalogRelation.OfIndex relation) {
    return IndexSchema.listKeyColumns(relation.table(), relation.index()).stream()
        .map(
            column -> {
              if (column.id() < relation.table().columns().size()) {
                return quoteIdentifier(column.name());
              }
              String text = ImplicitCasts.addArrayCasts(relation.table(), column.name());
              return SqlParser.parseExpression(text) instanceof Expression.FunctionCall
                  ? text
                  : "(" + text + ")";
            })
        .toList();
  }

  public static @Nullable String findPredicate(Index index) {
    return index.expressions() == null ? null : index.expressions().predicate();
  }

  /** Returns the parts of the key that are not columns, or null if there are none. */
  public static @Nullable String findKeyExpressions(Index index) {
    return Stream.ofNullable(index.expressions())
        .flatMap(expressions -> expressions.keys().stream())
        .filter(key -> key.columnId() == IndexExpressions.NO_COLUMN)
        .map(IndexExpressions.Key::text)
        .reduce((first, second) -> first + ", " + second)
        .orElse(null);
  }

  public static String formatConstraint(CatalogConstraint constraint, boolean pretty) {
    String body =
        switch (constraint) {
          case CatalogConstraint.OfKey key when key.isExclusion() ->
              formatExclusion(key.key(), pretty);
          case CatalogConstraint.OfKey key ->
              formatColumns(key.table(), key.key().index().columnIds())
                  + formatIncludedColumns(key.key());
          case CatalogConstraint.OfCheck check ->
              formatCondition(
                  ImplicitCasts.addArrayCasts(check.table(), check.check().expression()), pretty);
          case CatalogConstraint.OfForeignKey key -> formatForeignKey(key);
        };
    return getConstraintKeyword(constraint)
        + " "
        + body
        + switch (constraint.getTiming()) {
          case NOT_DEFERRABLE -> "";
          case INITIALLY_IMMEDIATE -> " DEFERRABLE";
          case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
        }
        + (constraint.isValidated() ? "" : " NOT VALID");
  }

  public static String getConstraintKeyword(CatalogConstraint constraint) {
    return switch (constraint) {
      case CatalogConstraint.OfKey key when key.isExclusion() -> "EXCLUDE";
      case CatalogConstraint.OfKey key -> key.key().isPrimaryKey() ? "PRIMARY KEY" : "UNIQUE";
      case CatalogConstraint.OfCheck _ -> "CHECK";
      case CatalogConstraint.OfForeignKey _ -> "FOREIGN KEY";
    };
  }

  public static String formatAction(ReferentialAction action) {
    return action.name().replace('_', ' ');
  }

  /** A condition is boolean, so its text starts with a parenthesis only if that encloses it all. */
  public static String formatCondition(String text, boolean pretty) {
    return pretty && text.startsWith("(") && text.endsWith(")") ? text : "(" + text + ")";
  }

  private static String formatExclusion(CatalogRelation.OfIndex relation, boolean pretty) {
    String predicate = findPredicate(relation.index());
    return "USING %s (%s)%s%s"
        .formatted(
            relation.index().getAccessMethod(),
            listKeyParts(relation).stream()
                .map(part -> part + " WITH =")
                .collect(Collectors.joining(", ")),
            formatIncludedColumns(relation),
            predicate == null ? "" : " WHERE " + formatCondition(predicate, pretty));
  }

  private static String formatIncludedColumns(CatalogRelation.OfIndex relation) {
    List<Integer> columnIds = relation.index().includedColumnIds();
    return columnIds.isEmpty() ? "" : " INCLUDE " + formatColumns(relation.table(), columnIds);
  }

  private static String formatForeignKey(CatalogConstraint.OfForeignKey constraint) {
    ForeignKey key = constraint.key();
    var text = new StringBuilder(formatColumns(constraint.table(), key.childColumnIds()));
    text.append(" REFERENCES ")
        .append(
            CatalogRelation.formatName(constraint.parent().namespace(), constraint.parent().name()))
        .append(formatColumns(constraint.parent(), key.parentColumnIds()));
    if (key.matchFull()) {
      text.append(" MATCH FULL");
    }
    if (key.onUpdate() != ReferentialAction.NO_ACTION) {
      text.append(" ON UPDATE ").append(formatAction(key.onUpdate()));
    }
    if (key.onDelete() != ReferentialAction.NO_ACTION) {
      text.append(" ON DELETE ").append(formatAction(key.onDelete()));
    }
    if (key.setsPartOfKeyNull()) {
      text.append(' ').append(formatColumns(constraint.table(), key.nulledColumnIds()));
    }
    return text.toString();
  }

  private static String formatColumns(Table table, List<Integer> columnIds) {
    return columnIds.stream()
        .map(columnId -> quoteIdentifier(table.columns().get(columnId).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
