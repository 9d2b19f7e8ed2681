package io.kindb.sql.parser;

import static io.kindb.sql.parser.ExpressionConverter.readClause;
import static io.kindb.sql.parser.ExpressionConverter.readExpression;
import static io.kindb.sql.parser.ExpressionConverter.readExpressions;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BOTH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CAST;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COALESCE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CURRENT_TIME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CURRENT_TIMESTAMP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DISTINCT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EXTRACT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FILTER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FOR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FROM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GREATEST;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GROUP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GROUPING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEADING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEAST;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LOCALTIME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULLIF;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OVER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.POSITION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ROW;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_cast_specification;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_date_time_function;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_extract_function;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_filter_clause;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_function_construct;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_pointer;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_schema_qualified_name_nontype;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_string_value_function;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_system_function;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex_or_named_notation;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SUBSTRING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRAILING;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRIM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WHERE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WITHIN;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.Expression.RowConstructor;
import io.kindb.sql.ast.Expression.Star;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SortKey;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Converts function calls, including those that SQL spells with keywords. */
final class FunctionConverter {
  private FunctionConverter() {}

  static Expression convertCall(SyntaxNode node) {
    return switch (node.peekRule()) {
      case RULE_schema_qualified_name_nontype -> readNamedCall(node);
      case RULE_function_construct -> node.readNextRule(FunctionConverter::convertConstruct);
      case RULE_extract_function -> node.readNextRule(FunctionConverter::convertExtract);
      case RULE_system_function -> node.readNextRule(FunctionConverter::convertSystemFunction);
      case RULE_date_time_function -> node.readNextRule(FunctionConverter::convertTimeFunction);
      case RULE_string_value_function ->
          node.readNextRule(FunctionConverter::convertStringFunction);
      default -> throw node.createUnsupportedError();
    };
  }

  private static Expression readNamedCall(SyntaxNode node) {
    QualifiedName name = BuiltInExtensions.resolveFunction(NameConverter.readFunctionName(node));
    boolean distinct = QueryConverter.readQuantifier(node, DISTINCT);
    List<Expression> arguments =
        NamedArguments.orderArguments(
            node,
            name,
            node.readRules(RULE_vex_or_named_notation, FunctionConverter::convertArgument));
    boolean star = arguments.equals(List.of(new Star(null)));
    if (star && distinct) {
      throw node.createSyntaxError("DISTINCT cannot be applied to *");
    }
    List<SortKey> orderBy = QueryConverter.readOrderBy(node);
    boolean withinGroup = node.acceptTokens(WITHIN, GROUP);
    if (withinGroup) {
      if (distinct || !orderBy.isEmpty()) {
        throw node.createSyntaxError("cannot use DISTINCT or a second ORDER BY with WITHIN GROUP");
      }
      orderBy = QueryConverter.readOrderBy(node);
    }
    Expression filter = node.readOptionalRule(RULE_filter_clause, FunctionConverter::convertFilter);
    FunctionCall.Window window =
        node.acceptTokens(OVER) ? WindowConverter.readOverClause(node) : null;
    return new FunctionCall(
        name, star ? List.of() : arguments, star, distinct, orderBy, withinGroup, filter, window);
  }

  private static NamedArguments.Argument convertArgument(SyntaxNode node) {
    String name = NameConverter.readOptionalIdentifier(node);
    node.acceptRule(RULE_pointer);
    return new NamedArguments.Argument(name, readExpression(node));
  }

  private static Expression convertFilter(SyntaxNode node) {
    node.requireTokens(FILTER);
    node.requireTokens(WHERE);
    return readExpression(node);
  }

  private static Expression convertConstruct(SyntaxNode node) {
    return switch (node.peekToken()) {
      case COALESCE, GREATEST, LEAST, GROUPING ->
          FunctionCall.of(node.readText(), readExpressions(node));
      case NULLIF -> {
        FunctionCall call = FunctionCall.of(node.readText(), readExpressions(node));
        if (call.arguments().size() != 2) {
          throw node.createSyntaxError("NULLIF takes two arguments");
        }
        yield call;
      }
      default -> {
        node.requireTokens(ROW);
        yield new RowConstructor(readExpressions(node));
      }
    };
  }

  private static Expression convertExtract(SyntaxNode node) {
    node.requireTokens(EXTRACT);
    Literal field = Literals.createString(node.readText());
    node.requireTokens(FROM);
    return FunctionCall.of("extract", List.of(field, readExpression(node)));
  }

  private static Expression convertSystemFunction(SyntaxNode node) {
    if (node.peekRule() == RULE_cast_specification) {
      return node.readNextRule(FunctionConverter::convertCast);
    }
    return FunctionCall.of(node.readText(), List.of());
  }

  private static Expression convertCast(SyntaxNode node) {
    node.requireTokens(CAST);
    Expression operand = readExpression(node);
    node.requireTokens(AS);
    return new Cast(operand, TypeConverter.readType(node));
  }

  private static Expression convertTimeFunction(SyntaxNode node) {
    int keyword = node.peekToken();
    if (keyword == CURRENT_TIME) {
      throw node.createUnsupportedError();
    }
    FunctionCall call = FunctionCall.of(node.readText(), List.of());
    List<Integer> precision = TypeConverter.readModifiers(node);
    String typeName =
        switch (keyword) {
          case CURRENT_TIMESTAMP -> "timestamptz";
          case LOCALTIME -> "time";
          default -> "timestamp";
        };
    return precision.isEmpty() ? call : new Cast(call, new TypeName(typeName, precision, false));
  }

  private static Expression convertStringFunction(SyntaxNode node) {
    if (node.acceptTokens(TRIM)) {
      return readTrim(node);
    }
    if (node.acceptTokens(SUBSTRING)) {
      return readSubstring(node);
    }
    node.requireTokens(POSITION);
    Expression substring = readExpression(node);
    node.requireTokens(IN);
    return FunctionCall.of("position", List.of(readExpression(node), substring));
  }

  private static Expression readTrim(SyntaxNode node) {
    node.acceptTokens(BOTH);
    String name =
        node.acceptTokens(LEADING) ? "ltrim" : node.acceptTokens(TRAILING) ? "rtrim" : "btrim";
    List<Expression> beforeFrom = readExpressions(node);
    node.acceptTokens(FROM);
    return FunctionCall.of(
        name, Stream.concat(readExpressions(node).stream(), beforeFrom.stream()).toList());
  }

  private static Expression readSubstring(SyntaxNode node) {
    List<Expression> arguments = new ArrayList<>(readExpressions(node));
    Expression start = readClause(node, FROM);
    Expression count = readClause(node, FOR);
    if (start != null || count != null) {
      arguments.add(start == null ? new Literal(Literal.Kind.INTEGER, "1") : start);
    }
    if (count != null) {
      arguments.add(count);
    }
    return FunctionCall.of("substring", List.copyOf(arguments));
  }
}
