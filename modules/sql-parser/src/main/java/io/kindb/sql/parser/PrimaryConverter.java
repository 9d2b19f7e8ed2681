package io.kindb.sql.parser;

import static io.kindb.sql.parser.ExpressionConverter.readExpression;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ARRAY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CASE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ELSE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.END;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EXISTS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.INTERVAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_BRACKET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MULTIPLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_BRACKET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_array_elements;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_array_expression;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_case_expression;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_comparison_mod;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_datetime_overlaps;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_dollar_number;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_function_call;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_indirection;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_indirection_list;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_indirection_var;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_stmt_no_parens;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_table_subquery;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_type_coercion;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.THEN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.WHEN;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ArrayConstructor;
import io.kindb.sql.ast.Expression.ArraySubquery;
import io.kindb.sql.ast.Expression.Case;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.Expression.Exists;
import io.kindb.sql.ast.Expression.FieldSelection;
import io.kindb.sql.ast.Expression.ScalarSubquery;
import io.kindb.sql.ast.Expression.Star;
import io.kindb.sql.ast.Expression.Subscript;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts the operands of operators: constants, column references, subqueries, CASE and arrays.
 */
final class PrimaryConverter {
  private PrimaryConverter() {}

  static Expression convertPrimary(SyntaxNode node) {
    if (node.acceptTokens(MULTIPLY)) {
      return new Star(null);
    }
    if (node.acceptTokens(EXISTS)) {
      return new Exists(QueryConverter.readSubquery(node));
    }
    return switch (node.peekRule()) {
      case RULE_select_stmt_no_parens ->
          readIndirection(node, new ScalarSubquery(QueryConverter.readQuery(node)));
      case RULE_case_expression -> node.readNextRule(PrimaryConverter::convertCase);
      case RULE_function_call -> node.readNextRule(FunctionConverter::convertCall);
      case RULE_indirection_var -> node.readNextRule(PrimaryConverter::convertVariable);
      case RULE_array_expression -> node.readNextRule(PrimaryConverter::convertArray);
      case RULE_type_coercion -> node.readNextRule(PrimaryConverter::convertTypedString);
      case RULE_datetime_overlaps -> throw node.createUnsupportedError("OVERLAPS");
      case RULE_comparison_mod -> throw node.getNextToken().createSyntaxError();
      default -> readConstant(node);
    };
  }

  /** Applies the subscripts and field selections that follow {@code base}, if any. */
  static Expression readIndirection(SyntaxNode parent, Expression base) {
    return parent.peekRule() == RULE_indirection_list
        ? parent.readNextRule(node -> applyIndirection(node, base, false))
        : base;
  }

  private static Expression readConstant(SyntaxNode node) {
    SqlToken token = node.readToken();
    Expression constant = Literals.convertToken(token);
    if (constant == null) {
      throw token.createSyntaxError();
    }
    return constant;
  }

  private static Expression convertVariable(SyntaxNode node) {
    if (node.peekRule() == RULE_dollar_number) {
      return readIndirection(node, readConstant(node));
    }
    var column = new ColumnReference(null, node.readText());
    return node.hasNext() ? node.readNextRule(list -> qualifyColumn(list, column)) : column;
  }

  /**
   * Reads the dotted names after {@code first} as table and column, and the rest as indirection.
   */
  private static Expression qualifyColumn(SyntaxNode node, ColumnReference first) {
    ColumnReference column = first;
    while (node.getNextToken().getType() == DOT) {
      if (column.table() != null && column.table().schema() != null) {
        throw node.createUnsupportedError("a name qualified with a database");
      }
      var table =
          new QualifiedName(column.table() == null ? null : column.table().name(), column.name());

      if (node.acceptTokens(DOT, MULTIPLY)) {
        return new Star(table);
      }
      column = new ColumnReference(table, node.readNextRule(PrimaryConverter::convertFieldName));
      if (!node.hasNext()) {
        break;
      }
    }
    return applyIndirection(node, column, false);
  }

  private static Expression applyIndirection(
      SyntaxNode node, Expression base, boolean followsSubscript) {
    if (node.peekRule() != RULE_indirection) {
      if (node.hasNext()) {
        throw node.createUnsupportedError("(expression).*");
      }
      return base;
    }
    Expression selection =
        node.readNextRule(
            step ->
                step.peekToken() == DOT
                    ? new FieldSelection(base, convertFieldName(step))
                    : new Subscript(base, convertSubscript(step), followsSubscript));
    node.increaseDepth();
    return applyIndirection(node, selection, selection instanceof Subscript);
  }

  private static String convertFieldName(SyntaxNode node) {
    node.requireTokens(DOT);
    return node.readText();
  }

  private static Expression convertSubscript(SyntaxNode node) {
    node.requireTokens(LEFT_BRACKET);
    Expression index = node.readOptionalRule(RULE_vex, ExpressionConverter::convertExpression);
    if (index == null || !node.acceptTokens(RIGHT_BRACKET)) {
      throw node.createUnsupportedError("array slice");
    }
    return index;
  }

  private static Expression convertCase(SyntaxNode node) {
    node.requireTokens(CASE);
    Expression operand = node.readOptionalRule(RULE_vex, ExpressionConverter::convertExpression);
    List<Case.When> branches = new ArrayList<>();
    while (node.acceptTokens(WHEN)) {
      Expression condition = readExpression(node);
      node.requireTokens(THEN);
      branches.add(new Case.When(condition, readExpression(node)));
    }
    Expression elseResult = ExpressionConverter.readClause(node, ELSE);
    node.requireTokens(END);
    return new Case(operand, List.copyOf(branches), elseResult);
  }

  private static Expression convertArray(SyntaxNode node) {
    node.requireTokens(ARRAY);
    if (node.peekRule() == RULE_table_subquery) {
      return new ArraySubquery(QueryConverter.readSubquery(node));
    }
    return node.readRule(
        RULE_array_elements,
        list -> {
          list.requireTokens(LEFT_BRACKET);
          List<Expression> elements = ExpressionConverter.readExpressions(list);
          if (!list.acceptTokens(RIGHT_BRACKET)) {
            throw list.createUnsupportedError("multidimensional array");
          }
          return new ArrayConstructor(elements);
        });
  }

  private static Expression convertTypedString(SyntaxNode node) {
    if (node.peekToken() == INTERVAL) {
      throw node.createUnsupportedError("INTERVAL with a field qualifier");
    }
    TypeName type = TypeConverter.readLiteralType(node);
    return new Cast(readConstant(node), type);
  }
}
