package io.kindb.sql.ddl;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.DataType;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.regex.Regex;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the immutable expressions whose result may have changed since an earlier release. A
 * false positive costs a rebuild, and a false negative gives wrong results.
 */
public record ChangedExpressions(ExpressionBinder binder) {
  private static final Set<String> COMPARISON_OPERATORS =
      Set.of("=", "<>", "!=", "<", "<=", ">", ">=");
  private static final Set<String> PATTERN_OPERATORS = Set.of("~", "~*", "!~", "!~*");
  private static final TypeName TEXT_ARRAY = new TypeName("text", List.of(), true);

  /**
   * Patterns without options, named classes, leading zeros in counts and most escapes, which match
   * the same texts.
   */
  private static final String SIMPLE_PATTERN =
      "(?s)(?!.*(\\(\\?|\\[:|[{,]0\\d))(?:[^\\\\]|\\\\[dDwW\\p{Punct}])*+";

  /** Patterns of one class, whose matches also have the same bounds. */
  private static final String SINGLE_CLASS_PATTERN = "(\\\\[dDwW]|\\[\\^?[\\w .+-]+])\\+?";

  /** Nonempty JSON paths in which no array index starts with whitespace. */
  private static final String SIMPLE_PATH =
      "(?s)(?![\\s{}]*$)(?!.*\\p{javaWhitespace}[-+\\p{Nd}])[^\\\\]*";

  /** Part of the name of each function or type that splits a text, or ranks or makes a query. */
  private static final Pattern SEARCH_NAME = Pattern.compile("to_tsvector|tsquery|ts_rank");

  /** Returns whether the index may have entries that differ from those of this release. */
  public static boolean affectsIndex(@Nullable IndexExpressions expressions) {
    return expressions != null
        && expressions.semanticsVersion() < IndexExpressions.SEMANTICS_VERSION
        && (expressions.semanticsVersion() == IndexExpressions.STALE_SEMANTICS_VERSION
            || affectsTexts(expressions.columns(), expressions.listComputedTexts()));
  }

  /**
   * Returns whether release 0.4.0 may have computed other entries for the index. They differ only
   * for rare values, so it stays in use until it is rebuilt.
   */
  static boolean affectsSearchIndex(@Nullable IndexExpressions expressions) {
    if (expressions == null
        || expressions.semanticsVersion() == IndexExpressions.STALE_SEMANTICS_VERSION
        || expressions.semanticsVersion() >= IndexExpressions.SEARCH_SEMANTICS_VERSION) {
      return false;
    }
    boolean readsQuery =
        expressions.columns().stream()
            .anyMatch(column -> column.type().dataType() == DataType.TSQUERY);
    return expressions.listComputedTexts().stream()
        .anyMatch(text -> readsQuery || SEARCH_NAME.matcher(text).find());
  }

  /** Returns whether the rows of {@code table} may violate {@code check} in this release. */
  public static boolean affectsCheck(Table table, CheckConstraint check) {
    return check.semanticsVersion() < IndexExpressions.SEMANTICS_VERSION
        && affectsTexts(table.columns(), List.of(replaceRelationNames(check.expression())));
  }

  /** Returns whether the default of {@code column} may give another value now, or an error. */
  public static boolean affectsDefault(Column column) {
    String text = column.defaultExpression();
    return text != null
        && column.defaultSemanticsVersion() < IndexExpressions.SEMANTICS_VERSION
        && affectsTexts(List.of(column), List.of(replaceRelationNames(text)));
  }

  private static String replaceRelationNames(String text) {
    return SqlFormatter.formatExpression(
        SqlParser.parseExpression(text), ChangedExpressions::replaceRelationName);
  }

  /** A relation's name binds only with a catalog, so a NULL of a similar type replaces it. */
  private static Expression replaceRelationName(Expression node) {
    if (SequenceReferences.isNextValueCall(node)) {
      return new Expression.Cast(Expression.Literal.NULL, TypeName.of("int8"));
    }
    return node instanceof Expression.Cast cast && cast.type().equals(SequenceReferences.REGCLASS)
        ? new Expression.Cast(Expression.Literal.NULL, TypeName.of("oid"))
        : node;
  }

  /** Returns whether one of {@code texts} over {@code columns} may have another result now. */
  private static boolean affectsTexts(List<Column> columns, List<String> texts) {
    var changes = new ChangedExpressions(BoundIndex.createBinder(BoundIndex.FUNCTIONS, columns, 0));
    try {
      List<Expression> roots = texts.stream().map(SqlParser::parseExpression).toList();
      roots.forEach(changes.binder::bind);
      return roots.stream()
          .flatMap(StoredExpressions::streamNodes)
          .anyMatch(changes::isChangedNode);
    } catch (SqlException _) {
      return true; // It is valid only by the older rules.
    }
  }

  /**
   * Throws if the current rules refuse a constant pattern of {@code expressions}. Binding compiles
   * no pattern, and a rebuild does only if some row reaches it.
   */
  static void checkPatterns(IndexExpressions expressions) {
    ExpressionBinder binder =
        BoundIndex.createBinder(BoundIndex.FUNCTIONS, expressions.columns(), 0);
    expressions.listComputedTexts().stream()
        .map(SqlParser::parseExpression)
        .flatMap(StoredExpressions::streamNodes)
        .filter(ChangedExpressions::isPatternCall)
        .flatMap(call -> streamPatterns(binder, call))
        .forEach(pattern -> Regex.compilePattern(pattern, /* ignoresCase= */ false));
  }

  private static Stream<String> streamPatterns(ExpressionBinder binder, Expression call) {
    if (!(call instanceof Expression.ArrayComparison comparison)) {
      return streamConstantPatterns(binder, call.getChildren().get(1));
    }
    return comparison.array() instanceof Expression.ArrayConstructor array
        ? array.elements().stream().flatMap(element -> streamConstantPatterns(binder, element))
        : streamConstantPatterns(binder, new Expression.Cast(comparison.array(), TEXT_ARRAY));
  }

  /**
   * Of a pattern that depends on the row, returns only the literals that end by opening a
   * quotation.
   */
  private static Stream<String> streamConstantPatterns(
      ExpressionBinder binder, Expression operand) {
    if (binder.bind(operand) instanceof BoundConstant constant) {
      Stream<?> values =
          constant.value() instanceof List<?> elements
              ? elements.stream()
              : Stream.ofNullable(constant.value());
      return values.filter(String.class::isInstance).map(String.class::cast);
    }
    return StoredExpressions.streamNodes(operand)
        .filter(Expression.Literal.class::isInstance)
        .map(node -> ((Expression.Literal) node).text())
        .filter(text -> text.endsWith("\\Q"));
  }

  private static boolean isPatternCall(Expression node) {
    return switch (node) {
      case Expression.BinaryOperation operation -> PATTERN_OPERATORS.contains(operation.operator());
      case Expression.ArrayComparison comparison ->
          PATTERN_OPERATORS.contains(comparison.operator());
      case Expression.FunctionCall call ->
          call.name().name().matches("substring|regexp_match|regexp_replace");
      default -> false;
    };
  }

  private boolean isChangedNode(Expression node) {
    return switch (node) {
      case Expression.BinaryOperation operation ->
          isChangedCall(operation.operator(), node.getChildren()) || isChangedConversion(node);
      case Expression.FunctionCall call ->
          isChangedCall(call.name().name(), call.arguments()) || isChangedConversion(node);
      case Expression.Cast _ -> isChangedConversion(node);
      case Expression.Subscript subscript ->
          !resolveType(subscript.index()).isInteger()
              && !matchesLiteral(subscript.index(), SIMPLE_PATH);
      case Expression.ArrayComparison comparison ->
          !COMPARISON_OPERATORS.contains(comparison.operator());
      case Expression.InList _ -> hasMixedTypes(node.getChildren().stream());
      case Expression.Case(Expression operand, var branches, _) when operand != null ->
          hasMixedTypes(
              Stream.concat(
                  Stream.of(operand), branches.stream().map(Expression.Case.When::condition)));
      case Expression.RowConstructor row ->
          row.fields().stream().anyMatch(Expression.RowConstructor.class::isInstance);
      default -> false;
    };
  }

  private boolean isChangedCall(String name, List<Expression> arguments) {
    return switch (name) {
      case "~*", "!~*" -> true;
      case "~", "!~" -> !matchesLiteral(arguments.getLast(), SIMPLE_PATTERN);
      case "substring", "regexp_match", "regexp_replace" ->
          !(resolveType(arguments.get(1)).isInteger()
              || (matchesLiteral(arguments.get(1), SINGLE_CLASS_PATTERN)
                  && arguments.stream().skip(3).allMatch(flags -> matchesLiteral(flags, "g"))));
      case "encode", "decode" -> !matchesLiteral(arguments.getLast(), "hex|escape");
      case "nullif" -> hasMixedTypes(arguments.stream());
      case "#>",
          "#>>",
          "#-",
          "jsonb_set",
          "json_extract_path",
          "json_extract_path_text",
          "jsonb_extract_path",
          "jsonb_extract_path_text" ->
          !arguments.stream().skip(1).allMatch(path -> matchesLiteral(path, SIMPLE_PATH));
      default -> false;
    };
  }

  /** The text of a float, and the conversions to {@code name} and {@code "char"}, have changed. */
  private boolean isChangedConversion(Expression node) {
    SqlType type = resolveType(node).getScalarType();
    return type == SqlType.NAME
        || type == SqlType.INTERNAL_CHAR
        || (type != SqlType.BOOLEAN
            && type.getCategory() != TypeCategory.NUMERIC
            && node.getChildren().stream()
                .anyMatch(child -> resolveType(child).getScalarType().isFloat()));
  }

  /** Types between which the conversion is exact count as one. */
  private boolean hasMixedTypes(Stream<Expression> operands) {
    return operands
            .map(this::resolveType)
            .filter(type -> type != SqlType.UNKNOWN)
            .map(type -> type.isInteger() ? SqlType.NUMERIC : type)
            .map(type -> type == SqlType.VARCHAR ? SqlType.TEXT : type)
            .map(SqlType::getOid)
            .distinct()
            .count()
        > 1;
  }

  /** An empty array has no type apart from its cast. */
  private SqlType resolveType(Expression node) {
    return node instanceof Expression.ArrayConstructor array && array.elements().isEmpty()
        ? SqlType.UNKNOWN
        : binder.bind(node).type();
  }

  /** Also accepts a literal with the cast to text or text[] that a dump gives it. */
  private boolean matchesLiteral(Expression node, String pattern) {
    return node instanceof Expression.Cast cast
        ? resolveType(cast).getScalarType() == SqlType.TEXT
            && matchesLiteral(cast.operand(), pattern)
        : node instanceof Expression.Literal literal && literal.text().matches(pattern);
  }
}
