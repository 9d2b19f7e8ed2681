package io.kindb.sql.parser;

import static io.kindb.sql.parser.Identifiers.quoteIdentifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.STRING;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.And;
import io.kindb.sql.ast.Expression.ArrayComparison;
import io.kindb.sql.ast.Expression.ArrayConstructor;
import io.kindb.sql.ast.Expression.ArraySubquery;
import io.kindb.sql.ast.Expression.Between;
import io.kindb.sql.ast.Expression.BinaryOperation;
import io.kindb.sql.ast.Expression.Case;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.Collate;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.Expression.Default;
import io.kindb.sql.ast.Expression.Exists;
import io.kindb.sql.ast.Expression.FieldSelection;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.Expression.InList;
import io.kindb.sql.ast.Expression.Is;
import io.kindb.sql.ast.Expression.IsDistinct;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.Expression.Not;
import io.kindb.sql.ast.Expression.Or;
import io.kindb.sql.ast.Expression.Parameter;
import io.kindb.sql.ast.Expression.RowConstructor;
import io.kindb.sql.ast.Expression.ScalarSubquery;
import io.kindb.sql.ast.Expression.Star;
import io.kindb.sql.ast.Expression.SubqueryComparison;
import io.kindb.sql.ast.Expression.Subscript;
import io.kindb.sql.ast.Expression.UnaryOperation;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SortKey;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.ast.WindowFrame;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Formats expressions as SQL text, with every operation in parentheses as PostgreSQL prints it.
 * Parsing the text returns an equal expression, unless it contains a subquery: a subquery is
 * printed as a placeholder.
 */
public final class SqlFormatter {
  private static final String SUBQUERY_PLACEHOLDER = "(SubPlan)";

  /** A longer chain of one of {@link #LEFT_ASSOCIATIVE_LEVELS} has one pair of parentheses. */
  private static final int MAX_NESTED_OPERATOR_COUNT = 32;

  private static final List<Set<String>> LEFT_ASSOCIATIVE_LEVELS =
      List.of(
          Set.of("+", "-"),
          Set.of("*", "/", "%"),
          Set.of("||", "->", "->>", "&", "|", "#", "&&", "<<", ">>"));

  /** The functions that SQL spells without parentheses. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of(
          "current_timestamp",
          "current_date",
          "localtime",
          "localtimestamp",
          "current_user",
          "current_role",
          "user",
          "session_user",
          "current_schema",
          "current_catalog");

  /** The functions whose names are keywords that accept an ordinary argument list. */
  private static final Set<String> CONDITIONAL_FUNCTIONS =
      Set.of("coalesce", "nullif", "greatest", "least");

  private final UnaryOperator<Expression> substitution;

  private final Function<Query, String> subqueryFormatter;

  /** {@code subqueryFormatter} returns a subquery's text with its parentheses. */
  SqlFormatter(UnaryOperator<Expression> substitution, Function<Query, String> subqueryFormatter) {
    this.subqueryFormatter = subqueryFormatter;
    this.substitution = substitution;
  }

  public static String formatExpression(Expression expression) {
    return formatExpression(expression, UnaryOperator.identity());
  }

  /**
   * Formats {@code expression}, passing each node through {@code substitution} from the root down.
   */
  public static String formatExpression(
      Expression expression, UnaryOperator<Expression> substitution) {
    return new SqlFormatter(substitution, _ -> SUBQUERY_PLACEHOLDER).formatNode(expression);
  }

  public static String quoteString(String value) {
    return "'" + value.replace("'", "''") + "'";
  }

  String formatNode(Expression expression) {
    return formatSubstituted(substitution.apply(expression));
  }

  /** A parenthesis for each operator of a long chain would exceed the parser's nesting limit. */
  private String formatChain(BinaryOperation last) {
    var operations = new ArrayDeque<BinaryOperation>();
    Expression first = last;
    while (first instanceof BinaryOperation operation && sharesPrecedence(operation, last)) {
      operations.push(operation);
      first = substitution.apply(operation.left());
    }
    var text = new StringBuilder(formatSubstituted(first));
    boolean isNested = operations.size() <= MAX_NESTED_OPERATOR_COUNT;
    String closing = "";
    for (BinaryOperation operation : operations) {
      text.append(closing).append(' ').append(operation.operator());
      text.append(' ').append(formatNode(operation.right()));
      closing = isNested ? ")" : "";
    }
    return "(".repeat(isNested ? operations.size() : 1) + text + ")";
  }

  @SuppressWarnings("ReferenceEquality") // A chain always has its last operation.
  private static boolean sharesPrecedence(BinaryOperation operation, BinaryOperation last) {
    return operation == last
        || LEFT_ASSOCIATIVE_LEVELS.stream()
            .anyMatch(
                level -> level.contains(operation.operator()) && level.contains(last.operator()));
  }

  private String formatSubstituted(Expression expression) {
    return switch (expression) {
      case Literal literal -> formatLiteral(literal);
      case Parameter(int number) -> "$" + number;
      case ColumnReference column ->
          formatQualifier(column.table()) + quoteIdentifier(column.name());
      case Star star -> formatQualifier(star.table()) + "*";
      case Default _ -> "DEFAULT";
      case UnaryOperation unary -> joinParts(unary.operator(), formatNode(unary.operand()));
      case BinaryOperation binary -> formatChain(binary);
      case And and -> joinParts(formatList(and.operands(), " AND "));
      case Or or -> joinParts(formatList(or.operands(), " OR "));
      case Not not -> joinParts("NOT", formatNode(not.operand()));
      case Is is ->
          joinParts(formatNode(is.operand()), "IS", formatNegation(is.negated()) + is.test());
      case IsDistinct distinct ->
          joinParts(
              formatNode(distinct.left()),
              "IS",
              formatNegation(distinct.negated()) + "DISTINCT FROM",
              formatNode(distinct.right()));
      case Between between ->
          joinParts(
              formatNode(between.operand()),
              formatNegation(between.negated()) + "BETWEEN",
              formatNode(between.low()),
              "AND",
              formatNode(between.high()));
      case InList in ->
          joinParts(
              formatNode(in.operand()),
              formatNegation(in.negated()) + "IN",
              joinParts(formatList(in.values(), ", ")));
      case ArrayComparison comparison ->
          joinParts(
              formatNode(comparison.left()),
              comparison.operator(),
              comparison.all() ? "ALL" : "ANY",
              joinParts(formatNode(comparison.array())));
      case SubqueryComparison comparison ->
          joinParts(
              formatNode(comparison.left()),
              comparison.operator(),
              comparison.all() ? "ALL" : "ANY",
              subqueryFormatter.apply(comparison.query()));
      case Exists(Query query) -> "EXISTS" + subqueryFormatter.apply(query);
      case ScalarSubquery(Query query) -> subqueryFormatter.apply(query);
      case ArraySubquery(Query query) -> "ARRAY" + subqueryFormatter.apply(query);
      case ArrayConstructor array -> "ARRAY[" + formatList(array.elements(), ", ") + "]";
      case RowConstructor row -> "ROW" + joinParts(formatList(row.fields(), ", "));
      case Subscript subscript ->
          (subscript.followsSubscript()
                  ? formatNode(subscript.array())
                  : joinParts(formatNode(subscript.array())))
              + "["
              + formatNode(subscript.index())
              + "]";
      case FieldSelection selection ->
          joinParts(formatNode(selection.row())) + "." + quoteIdentifier(selection.field());
      case Expression.NamedArgument(String name, Expression value) ->
          quoteIdentifier(name) + " => " + formatNode(value);
      case Cast cast -> formatCast(cast);
      case Collate collate ->
          joinParts(formatNode(collate.operand()), "COLLATE", quoteIdentifier(collate.collation()));
      case Case conditional -> formatCase(conditional);
      case FunctionCall call -> formatCall(call);
    };
  }

  String formatList(List<Expression> expressions, String separator) {
    return expressions.stream().map(this::formatNode).collect(Collectors.joining(separator));
  }

  private String formatCast(Cast cast) {
    String operand = formatNode(cast.operand());
    return (operand.startsWith("-") ? joinParts(operand) : operand)
        + "::"
        + formatType(cast.type());
  }

  private String formatCase(Case conditional) {
    var text = new StringBuilder("CASE");
    if (conditional.operand() != null) {
      text.append(' ').append(formatNode(conditional.operand()));
    }
    for (Case.When branch : conditional.branches()) {
      text.append(" WHEN ")
          .append(formatNode(branch.condition()))
          .append(" THEN ")
          .append(formatNode(branch.result()));
    }
    if (conditional.elseResult() != null) {
      text.append(" ELSE ").append(formatNode(conditional.elseResult()));
    }
    return text.append(" END").toString();
  }

  private String formatCall(FunctionCall call) {
    String name = call.name().toString();
    if (KEYWORD_FUNCTIONS.contains(name) && call.arguments().isEmpty()) {
      return name.toUpperCase(Locale.ROOT);
    }
    String arguments =
        call.star()
            ? "*"
            : (call.distinct() ? "DISTINCT " : "") + formatList(call.arguments(), ", ");
    var text =
        new StringBuilder(
            CONDITIONAL_FUNCTIONS.contains(name)
                ? name.toUpperCase(Locale.ROOT)
                : formatName(call.name()));
    String orderBy = formatOrderBy(call.orderBy());
    text.append(
        call.withinGroup()
            ? joinParts(arguments) + " WITHIN GROUP " + joinParts(orderBy.strip())
            : joinParts(arguments + orderBy));
    if (call.filter() != null) {
      text.append(" FILTER ").append(joinParts("WHERE", formatNode(call.filter())));
    }
    if (call.window() != null) {
      text.append(" OVER ").append(joinParts(formatWindow(call.window()).strip()));
    }
    return text.toString();
  }

  String formatWindow(FunctionCall.Window window) {
    WindowFrame<Expression> frame = window.frame();
    return (window.baseName() == null ? "" : formatName(QualifiedName.of(window.baseName())))
        + (window.partitionBy().isEmpty()
            ? ""
            : " PARTITION BY " + formatList(window.partitionBy(), ", "))
        + formatOrderBy(window.orderBy())
        + (frame == null
            ? ""
            : " %s BETWEEN %s AND %s"
                .formatted(frame.mode(), formatBound(frame.start()), formatBound(frame.end())));
  }

  private String formatBound(WindowFrame.Bound<Expression> bound) {
    return (bound.offset() == null ? "" : formatNode(bound.offset()) + " ")
        + bound.kind().name().replace('_', ' ');
  }

  String formatOrderBy(List<SortKey> keys) {
    return keys.isEmpty()
        ? ""
        : keys.stream()
            .map(this::formatSortKey)
            .collect(Collectors.joining(", ", " ORDER BY ", ""));
  }

  private String formatSortKey(SortKey key) {
    String nulls = key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
    return formatNode(key.expression())
        + (key.descending() ? " DESC" : "")
        + (key.nullsFirst() == key.descending() ? "" : nulls);
  }

  private static String formatLiteral(Literal literal) {
    return switch (literal.kind()) {
      case STRING -> quoteString(literal.text());
      case NULL -> "NULL";
      case BOOLEAN, INTEGER, DECIMAL -> literal.text();
    };
  }

  static String formatType(TypeName type) {
    String name =
        switch (type.name()) {
          case "int2" -> "smallint";
          case "int4" -> "integer";
          case "int8" -> "bigint";
          case "bool" -> "boolean";
          case "float4" -> "real";
          case "float8" -> "double precision";
          case "varchar" -> "character varying";
          case "numeric", "timestamp", "time", "interval" -> type.name();
          default -> quoteIdentifier(type.getLocalName());
        };
    String modifiers =
        type.modifiers().isEmpty()
            ? ""
            : type.modifiers().stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", "(", ")"));
    String schema = type.qualifiedName() == null ? "" : quoteIdentifier(type.getSchemaName()) + ".";
    return schema + name + modifiers + (type.array() ? "[]" : "");
  }

  private static String formatQualifier(@Nullable QualifiedName table) {
    return table == null ? "" : formatName(table) + ".";
  }

  static String formatName(QualifiedName name) {
    return (name.schema() == null ? "" : quoteIdentifier(name.schema()) + ".")
        + quoteIdentifier(name.name());
  }

  private static String formatNegation(boolean negated) {
    return negated ? "NOT " : "";
  }

  /** Joins {@code parts} with spaces and encloses them in parentheses. */
  private static String joinParts(String... parts) {
    return "(" + String.join(" ", parts) + ")";
  }
}
