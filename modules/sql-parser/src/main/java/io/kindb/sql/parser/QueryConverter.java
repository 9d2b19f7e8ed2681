package io.kindb.sql.parser;

import static io.kindb.sql.parser.ExpressionConverter.readClause;
import static io.kindb.sql.parser.ExpressionConverter.readExpression;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DEFAULT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DESC;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DISTINCT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FIRST;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FROM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.HAVING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MATERIALIZED;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULLS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ORDER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RECURSIVE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_after_ops;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_data_statement;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_null_ordering;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_order_specification;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_orderby_clause;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_list;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_ops;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_primary;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_stmt;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_stmt_no_parens;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_sublist;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_set_qualifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_sort_specifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_subquery;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_values_stmt;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_values_values;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_with_clause;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_with_query;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SELECT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TABLE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALUES;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WHERE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITH;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Default;
import io.kindb.sql.ast.Expression.Star;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.FromItem.Relation;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.Query.CommonTable;
import io.kindb.sql.ast.Query.Select;
import io.kindb.sql.ast.Query.SetOperation;
import io.kindb.sql.ast.Query.Values;
import io.kindb.sql.ast.SelectItem;
import io.kindb.sql.ast.SortKey;
import io.kindb.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Converts SELECT, VALUES, set operations and WITH. */
final class QueryConverter {
  /** A query, and whether it is a UNION or EXCEPT that no parentheses enclose. */
  private record SetOperand(Query query, boolean bindsLoosely) {}

  private QueryConverter() {}

  static Query readQuery(SyntaxNode parent) {
    return parent.readRule(
        parent.peekRule() == RULE_select_stmt_no_parens
            ? RULE_select_stmt_no_parens
            : RULE_select_stmt,
        QueryConverter::convertQuery);
  }

  static Query readSubquery(SyntaxNode parent) {
    return parent.readRule(RULE_table_subquery, QueryConverter::readQuery);
  }

  static List<CommonTable> readWith(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_with_clause,
        node -> {
          node.requireTokens(WITH);
          boolean recursive = node.acceptTokens(RECURSIVE);
          return node.readRules(RULE_with_query, item -> convertCommonTable(item, recursive));
        });
  }

  static List<SelectItem> readSelectList(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_select_list,
        node -> node.readRules(RULE_select_sublist, QueryConverter::convertSelectItem));
  }

  static List<SortKey> readOrderBy(SyntaxNode parent) {
    return parent.readOptionalList(
        RULE_orderby_clause,
        node -> {
          node.requireTokens(ORDER, BY);
          return node.readRules(RULE_sort_specifier, QueryConverter::convertSortKey);
        });
  }

  /** Reads an optional ALL or DISTINCT, and returns whether it is {@code keyword}. */
  static boolean readQuantifier(SyntaxNode parent, int keyword) {
    return parent.peekRule() == RULE_set_qualifier && parent.readToken().getType() == keyword;
  }

  /** Reads the expressions and DEFAULT keywords of a VALUES row or an assignment. */
  static List<Expression> readRowValues(SyntaxNode node) {
    List<Expression> values = new ArrayList<>();
    while (node.hasNext()) {
      values.add(node.acceptTokens(DEFAULT) ? new Default() : readExpression(node));
    }
    return List.copyOf(values);
  }

  static SortKey convertSortKey(SyntaxNode node) {
    Expression expression = readExpression(node);
    boolean descending =
        node.peekRule() == RULE_order_specification && node.readToken().getType() == DESC;
    Boolean nullsFirst =
        node.readOptionalRule(
            RULE_null_ordering,
            clause -> {
              clause.requireTokens(NULLS);
              return clause.readToken().getType() == FIRST;
            });
    return new SortKey(expression, descending, nullsFirst == null ? descending : nullsFirst);
  }

  private static Query convertQuery(SyntaxNode node) {
    List<CommonTable> with = readWith(node);
    var clauses = new QueryClauses(node.readNextRule(QueryConverter::convertSetOperations).query());
    clauses.addWith(node, with);
    while (node.hasNext()) {
      node.visitRule(RULE_after_ops, clauses::readClause);
    }
    return clauses.buildQuery();
  }

  private static CommonTable convertCommonTable(SyntaxNode node, boolean recursive) {
    List<String> names = NameConverter.readIdentifiers(node);
    node.requireTokens(AS);
    boolean materialized = !node.acceptTokens(NOT, MATERIALIZED) && node.acceptTokens(MATERIALIZED);
    Statement statement = node.readRule(RULE_data_statement, DmlConverter::convertDataStatement);
    return new CommonTable(
        names.getFirst(), names.subList(1, names.size()), statement, recursive, materialized);
  }

  /** The grammar groups all set operators from the left, but INTERSECT must bind tighter. */
  private static SetOperand convertSetOperations(SyntaxNode node) {
    SetOperand left = readSetOperand(node);
    if (!node.hasNext()) {
      return left;
    }
    SetOperation.Operator operator =
        SetOperation.Operator.valueOf(node.readText().toUpperCase(Locale.ROOT));
    boolean all = readQuantifier(node, ALL);
    Query right = readSetOperand(node).query();
    boolean intersection = operator == SetOperation.Operator.INTERSECT;
    if (intersection && left.bindsLoosely() && left.query().body() instanceof SetOperation outer) {
      Query inner = Query.of(new SetOperation(operator, all, outer.right(), right));
      return new SetOperand(
          Query.of(new SetOperation(outer.operator(), outer.all(), outer.left(), inner)), true);
    }
    return new SetOperand(
        Query.of(new SetOperation(operator, all, left.query(), right)), !intersection);
  }

  private static SetOperand readSetOperand(SyntaxNode node) {
    return switch (node.peekRule()) {
      case RULE_select_ops -> node.readNextRule(QueryConverter::convertSetOperations);
      case RULE_select_primary ->
          new SetOperand(Query.of(node.readNextRule(QueryConverter::convertBody)), false);
      default -> new SetOperand(readQuery(node), false);
    };
  }

  private static Query.Body convertBody(SyntaxNode node) {
    if (node.peekRule() == RULE_values_stmt) {
      return node.readNextRule(QueryConverter::convertValues);
    }
    if (node.acceptTokens(TABLE)) {
      List<FromItem> from = List.of(new Relation(NameConverter.readTableName(node), null));
      return Select.of(List.of(new SelectItem(new Star(null), null)), from);
    }
    node.requireTokens(SELECT);
    boolean distinct = readQuantifier(node, DISTINCT);
    List<Expression> distinctOn =
        distinct && node.acceptTokens(ON) ? ExpressionConverter.readExpressions(node) : List.of();
    List<SelectItem> items = readSelectList(node);
    if (distinct && items.isEmpty()) {
      throw node.createSyntaxError("SELECT DISTINCT requires a select list");
    }
    List<FromItem> from = FromConverter.readFromList(node, FROM);
    Expression where = readClause(node, WHERE);
    GroupByConverter groupBy = GroupByConverter.readClause(node);
    return new Select(
        distinct && distinctOn.isEmpty(),
        distinctOn,
        items,
        from,
        where,
        groupBy.getKeys(),
        groupBy.getSets(),
        readClause(node, HAVING),
        WindowConverter.readWindowClause(node));
  }

  private static Values convertValues(SyntaxNode node) {
    node.requireTokens(VALUES);
    List<List<Expression>> rows = new ArrayList<>();
    node.readRules(RULE_values_values, QueryConverter::convertRows).forEach(rows::addAll);
    for (List<Expression> row : rows) {
      if (row.size() != rows.getFirst().size()) {
        throw node.createSyntaxError("VALUES lists must all be the same length");
      }
    }
    return new Values(List.copyOf(rows));
  }

  private static List<List<Expression>> convertRows(SyntaxNode node) {
    if (node.getNextToken() instanceof ConstantRows constantRows) {
      node.requireTokens(DEFAULT);
      return constantRows.getRows();
    }
    List<Expression> values = readRowValues(node);
    if (values.stream().anyMatch(value -> value instanceof Star star && star.table() != null)) {
      throw node.createUnsupportedError("expanding \"table.*\" in a row of values");
    }
    return List.of(values);
  }

  private static SelectItem convertSelectItem(SyntaxNode node) {
    Expression expression = readExpression(node);
    if (expression instanceof Star(QualifiedName table) && table == null && node.hasNext()) {
      throw node.getNextToken().createSyntaxError();
    }
    node.acceptTokens(AS);
    return new SelectItem(expression, node.hasNext() ? node.readText() : null);
  }
}
