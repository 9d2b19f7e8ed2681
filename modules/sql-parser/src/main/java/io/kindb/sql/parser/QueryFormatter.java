package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SelectItem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats a query that neither writes nor locks rows as SQL text. */
public final class QueryFormatter {
  /** Replaces nodes while they are formatted. */
  public interface Substitutions {
    Expression mapExpression(Expression node);

    List<SelectItem> mapSelectItem(SelectItem item);

    FromItem mapFromItem(FromItem item);
  }

  private final Substitutions substitutions;
  private final SqlFormatter expressions;
  private String indentation = "";

  private QueryFormatter(Substitutions substitutions) {
    this.substitutions = substitutions;
    expressions = new SqlFormatter(substitutions::mapExpression, this::formatSubquery);
  }

  public static String formatQuery(Query query, Substitutions substitutions) {
    return new QueryFormatter(substitutions).formatClauses(query);
  }

  /** Returns all expression nodes of a stored {@code query}, with those of its subqueries. */
  public static List<Expression> listExpressions(Query query) {
    var nodes = new ArrayList<Expression>();
    formatQuery(
        query,
        new Substitutions() {
          @Override
          public Expression mapExpression(Expression node) {
            nodes.add(node);
            return node;
          }

          @Override
          public List<SelectItem> mapSelectItem(SelectItem item) {
            return List.of(item);
          }

          @Override
          public FromItem mapFromItem(FromItem item) {
            return item;
          }
        });
    return nodes;
  }

  private String formatSubquery(Query query) {
    String outerIndentation = indentation;
    indentation += "    ";
    String text = "(" + formatClauses(query) + ")";
    indentation = outerIndentation;
    return text;
  }

  private String formatClauses(Query query) {
    if (query.lock() != null) {
      throw SqlException.createUnsupported("a locking clause in a stored query");
    }
    String with =
        query.with().isEmpty()
            ? ""
            : (query.with().getFirst().recursive() ? "WITH RECURSIVE " : "WITH ")
                + joinItems(query.with(), this::formatCommonTable)
                + getLineBreak();
    return with
        + formatBody(query.body())
        + formatClause("", expressions.formatOrderBy(query.orderBy()).strip())
        + formatClause("LIMIT ", query.limit())
        + formatClause("OFFSET ", query.offset());
  }

  private String formatCommonTable(Query.CommonTable item) {
    if (!(item.statement() instanceof Query query)) {
      throw SqlException.createUnsupported("a data-modifying statement in a stored query");
    }
    return Identifiers.quoteIdentifier(item.name())
        + formatNames(item.columnNames())
        + (item.materialized() ? " AS MATERIALIZED " : " AS ")
        + formatSubquery(query);
  }

  private String formatBody(Query.Body body) {
    return switch (body) {
      case Query.Select select -> formatSelect(select);
      case Query.Values values -> "VALUES " + joinItems(values.rows(), this::formatRow);
      case Query.SetOperation operation -> formatSetOperation(operation);
    };
  }

  /** A chain of one operator has no parentheses, which would count towards the nesting limit. */
  private String formatSetOperation(Query.SetOperation operation) {
    boolean continuesChain =
        operation.left().body() instanceof Query.SetOperation left
            && left.operator() == operation.operator();
    return formatOperand(operation.left(), continuesChain)
        + getLineBreak()
        + operation.operator()
        + (operation.all() ? " ALL" : "")
        + getLineBreak()
        + formatOperand(operation.right(), false);
  }

  private String formatOperand(Query query, boolean continuesChain) {
    return (continuesChain || query.body() instanceof Query.Select)
            && query.equals(Query.of(query.body()))
        ? formatBody(query.body())
        : formatSubquery(query);
  }

  private String formatSelect(Query.Select select) {
    List<SelectItem> items =
        select.items().stream()
            .flatMap(item -> substitutions.mapSelectItem(item).stream())
            .toList();
    return "SELECT "
        + (select.distinct() ? "DISTINCT " : "")
        + (select.distinctOn().isEmpty()
            ? ""
            : "DISTINCT ON " + formatRow(select.distinctOn()) + " ")
        + items.stream()
            .map(this::formatSelectItem)
            .collect(Collectors.joining("," + getLineBreak() + "  "))
        + formatClause("FROM ", joinItems(select.from(), this::formatFromItem))
        + formatClause("WHERE ", select.where())
        + formatClause("GROUP BY ", formatGrouping(select))
        + formatClause("HAVING ", select.having())
        + formatClause(
            "WINDOW ",
            joinItems(
                select.windows(),
                window ->
                    Identifiers.quoteIdentifier(window.name())
                        + " AS ("
                        + expressions.formatWindow(window.definition()).strip()
                        + ")"));
  }

  private String formatSelectItem(SelectItem item) {
    return expressions.formatNode(item.expression())
        + (item.alias() == null ? "" : " AS " + Identifiers.quoteIdentifier(item.alias()));
  }

  private String formatGrouping(Query.Select select) {
    return select.groupingSets().isEmpty()
        ? expressions.formatList(select.groupBy(), ", ")
        : "GROUPING SETS ("
            + joinItems(
                select.groupingSets(),
                set -> formatRow(set.stream().map(select.groupBy()::get).toList()))
            + ")";
  }

  private String formatFromItem(FromItem item) {
    return switch (substitutions.mapFromItem(item)) {
      case FromItem.Relation relation ->
          SqlFormatter.formatName(relation.name()) + formatAlias(relation.alias());
      case FromItem.DerivedTable table ->
          (table.lateral() ? "LATERAL " : "")
              + formatSubquery(table.query())
              + formatAlias(table.alias());
      case FromItem.TableFunction function ->
          expressions.formatNode(function.call())
              + (function.withOrdinality() ? " WITH ORDINALITY" : "")
              + formatAlias(function.alias());
      case FromItem.Join join -> formatJoin(join);
    };
  }

  private String formatJoin(FromItem.Join join) {
    String left = formatFromItem(join.left()) + getLineBreak() + "  ";
    String right = formatFromItem(join.right());
    right = join.right() instanceof FromItem.Join ? "(" + right + ")" : right;
    if (join.condition() == null && join.usingColumns().isEmpty()) {
      return left + "CROSS JOIN " + right;
    }
    return left
        + (join.type() == FromItem.Join.Type.INNER ? "" : join.type() + " ")
        + "JOIN "
        + right
        + (join.condition() != null
            ? " ON " + expressions.formatNode(join.condition())
            : " USING " + formatNames(join.usingColumns()))
        + (join.usingAlias() == null
            ? ""
            : " AS " + Identifiers.quoteIdentifier(join.usingAlias()));
  }

  private static String formatAlias(FromItem.@Nullable Alias alias) {
    if (alias == null) {
      return "";
    }
    return " AS "
        + Identifiers.quoteIdentifier(alias.name())
        + (alias.columnTypes().isEmpty()
            ? formatNames(alias.columnNames())
            : IntStream.range(0, alias.columnTypes().size())
                .mapToObj(
                    index ->
                        Identifiers.quoteIdentifier(alias.columnNames().get(index))
                            + " "
                            + SqlFormatter.formatType(alias.columnTypes().get(index)))
                .collect(Collectors.joining(", ", "(", ")")));
  }

  private static String formatNames(List<String> names) {
    return names.isEmpty() ? "" : "(" + joinItems(names, Identifiers::quoteIdentifier) + ")";
  }

  private String formatRow(List<Expression> values) {
    return "(" + expressions.formatList(values, ", ") + ")";
  }

  private String formatClause(String keyword, @Nullable Expression expression) {
    return expression == null ? "" : formatClause(keyword, expressions.formatNode(expression));
  }

  private String formatClause(String keyword, String text) {
    return text.isEmpty() ? "" : getLineBreak() + keyword + text;
  }

  private String getLineBreak() {
    return "\n  " + indentation;
  }

  private static <T> String joinItems(List<T> items, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(Collectors.joining(", "));
  }
}
