package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ALL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AND;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ANY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ASYMMETRIC;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.BETWEEN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CAST_EXPRESSION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COLLATE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DISTINCT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ESCAPE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FALSE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.FROM;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GEQ;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GTH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ILIKE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ISNULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEQ;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LIKE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LTH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOTNULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT_EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NULL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OPERATOR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_collate_identifier;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_comparison_mod;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_op;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_select_stmt_no_parens;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_value_expression_primary;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex_b;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SIMILAR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SOME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TIME;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.TRUE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.UNKNOWN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ZONE;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.And;
import io.kindb.sql.ast.Expression.ArrayComparison;
import io.kindb.sql.ast.Expression.Between;
import io.kindb.sql.ast.Expression.BinaryOperation;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.Collate;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.Expression.InList;
import io.kindb.sql.ast.Expression.Is;
import io.kindb.sql.ast.Expression.IsDistinct;
import io.kindb.sql.ast.Expression.Not;
import io.kindb.sql.ast.Expression.Or;
import io.kindb.sql.ast.Expression.RowConstructor;
import io.kindb.sql.ast.Expression.ScalarSubquery;
import io.kindb.sql.ast.Expression.SubqueryComparison;
import io.kindb.sql.ast.Expression.UnaryOperation;
import io.kindb.sql.ast.Query;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Converts operators. The grammar has already grouped them by precedence. */
final class ExpressionConverter {
  private ExpressionConverter() {}

  /** Reads an expression. The rule vex_b is the subset of vex that BETWEEN's bound allows. */
  static Expression readExpression(SyntaxNode parent) {
    return parent.readRule(
        parent.peekRule() == RULE_vex_b ? RULE_vex_b : RULE_vex,
        ExpressionConverter::convertExpression);
  }

  static List<Expression> readExpressions(SyntaxNode parent) {
    return parent.readRules(RULE_vex, ExpressionConverter::convertExpression);
  }

  /** Reads {@code keyword expression} if the next token is {@code keyword}. */
  static @Nullable Expression readClause(SyntaxNode parent, int keyword) {
    return parent.acceptTokens(keyword) ? readExpression(parent) : null;
  }

  static Expression convertExpression(SyntaxNode node) {
    if (node.getTokenTypeAt(0) == LEFT_PAREN) {
      List<Expression> fields = readExpressions(node);
      return fields.size() > 1
          ? new RowConstructor(fields)
          : PrimaryConverter.readIndirection(node, fields.getFirst());
    }
    return switch (node.peekRule()) {
      case RULE_value_expression_primary -> node.readNextRule(PrimaryConverter::convertPrimary);
      case RULE_vex, RULE_vex_b -> convertInfixOperation(node);
      default -> convertPrefixOperation(node);
    };
  }

  private static Expression convertPrefixOperation(SyntaxNode node) {
    if (node.acceptTokens(NOT)) {
      return new Not(readExpression(node));
    }
    if (node.acceptTokens(MINUS)) {
      return Literals.negateOperand(readExpression(node));
    }
    return new UnaryOperation(readOperator(node), readExpression(node));
  }

  private static Expression convertInfixOperation(SyntaxNode node) {
    return switch (getOperatorType(node)) {
      case AND -> new And(node.readOperatorChain(AND, ExpressionConverter::convertExpression));
      case OR -> new Or(node.readOperatorChain(OR, ExpressionConverter::convertExpression));
      case EQUAL, NOT_EQUAL, LTH, LEQ, GTH, GEQ ->
          convertComparison(node, ExpressionConverter::isComparison);
      case LIKE, ILIKE, BETWEEN, IN ->
          convertComparison(node, ExpressionConverter::isPatternOrRange);
      case IS, ISNULL, NOTNULL -> convertComparison(node, tokenType -> tokenType == IS);
      default -> readOperation(node, readExpression(node));
    };
  }

  /**
   * Refuses {@code a < b < c}, {@code a LIKE b LIKE c} and {@code a IS DISTINCT FROM b IS NULL},
   * which the grammar accepts and PostgreSQL does not.
   */
  private static Expression convertComparison(SyntaxNode node, IntPredicate hasSamePrecedence) {
    record LeftOperand(Expression expression, boolean comparison) {}
    LeftOperand left =
        node.readNextRule(
            child ->
                new LeftOperand(
                    convertExpression(child), hasSamePrecedence.test(getOperatorType(child))));
    if (left.comparison()
        && (left.expression() instanceof BinaryOperation
            || left.expression() instanceof Between
            || left.expression() instanceof IsDistinct)) {
      throw node.getNextToken().createSyntaxError();
    }
    return readOperation(node, left.expression());
  }

  /** Returns the token after the first operand and any NOT. */
  private static int getOperatorType(SyntaxNode node) {
    return node.getTokenTypeAt(node.getTokenTypeAt(1) == NOT ? 2 : 1);
  }

  /** Refuses a right operand whose own operator has the precedence of the one before it. */
  private static Expression readNonassociativeOperand(
      SyntaxNode parent, IntPredicate hasSamePrecedence) {
    return parent.readNextRule(
        node -> {
          if (hasSamePrecedence.test(getOperatorType(node))) {
            readExpression(node);
            throw node.getNextToken().createSyntaxError();
          }
          return convertExpression(node);
        });
  }

  private static Expression readPatternOrBound(SyntaxNode parent) {
    return readNonassociativeOperand(
        parent, tokenType -> tokenType == IN || isPatternOrRange(tokenType));
  }

  private static boolean isPatternOrRange(int tokenType) {
    return tokenType == LIKE || tokenType == ILIKE || tokenType == BETWEEN;
  }

  private static boolean isComparison(int tokenType) {
    return switch (tokenType) {
      case EQUAL, NOT_EQUAL, LTH, LEQ, GTH, GEQ -> true;
      default -> false;
    };
  }

  private static Expression readOperation(SyntaxNode node, Expression left) {
    if (node.peekRule() == RULE_collate_identifier) {
      return new Collate(left, readCollation(node));
    }
    if (node.acceptTokens(CAST_EXPRESSION)) {
      return new Cast(left, TypeConverter.readType(node));
    }
    if (node.acceptTokens(AT, TIME, ZONE)) {
      return FunctionCall.of("timezone", List.of(readExpression(node), left));
    }
    if (node.acceptTokens(IS)) {
      return readIsPredicate(node, left);
    }
    boolean negated = node.acceptTokens(NOT);
    return switch (node.peekToken()) {
      case ISNULL, NOTNULL -> new Is(left, Is.Test.NULL, node.readToken().getType() == NOTNULL);
      case IN -> readInPredicate(node, left, negated);
      case BETWEEN -> readBetweenPredicate(node, left, negated);
      case LIKE, ILIKE -> readLikePredicate(node, left, negated);
      case SIMILAR -> throw node.createUnsupportedError();
      default ->
          readRightOperand(node, readOperator(node), left, ExpressionConverter::readExpression);
    };
  }

  static String readCollation(SyntaxNode parent) {
    return parent.readRule(
        RULE_collate_identifier,
        node -> {
          node.requireTokens(COLLATE);
          return NameConverter.readBuiltInName(node).toString();
        });
  }

  private static Expression readIsPredicate(SyntaxNode node, Expression operand) {
    boolean negated = node.acceptTokens(NOT);
    if (node.acceptTokens(DISTINCT, FROM)) {
      return new IsDistinct(
          operand, readNonassociativeOperand(node, tokenType -> tokenType == IS), negated);
    }
    if (node.getRule() == RULE_vex_b && node.peekToken() == UNKNOWN) {
      throw node.getNextToken().createSyntaxError();
    }
    Is.Test test =
        switch (node.readToken().getType()) {
          case NULL -> Is.Test.NULL;
          case TRUE -> Is.Test.TRUE;
          case FALSE -> Is.Test.FALSE;
          case UNKNOWN -> Is.Test.UNKNOWN;
          default -> throw node.createUnsupportedError();
        };
    return new Is(operand, test, negated);
  }

  private static Expression readInPredicate(SyntaxNode node, Expression operand, boolean negated) {
    node.requireTokens(IN);
    List<Expression> values = readExpressionsOrSubquery(node);
    return values.size() == 1 && values.getFirst() instanceof ScalarSubquery(Query query)
        ? new SubqueryComparison(negated ? "<>" : "=", operand, query, negated)
        : new InList(operand, values, negated);
  }

  private static List<Expression> readExpressionsOrSubquery(SyntaxNode node) {
    return node.peekRule() == RULE_select_stmt_no_parens
        ? List.of(new ScalarSubquery(QueryConverter.readQuery(node)))
        : readExpressions(node);
  }

  private static Expression readBetweenPredicate(
      SyntaxNode node, Expression operand, boolean negated) {
    node.requireTokens(BETWEEN);
    node.acceptTokens(ASYMMETRIC);
    Expression low = readExpression(node);
    node.requireTokens(AND);
    return new Between(operand, low, readPatternOrBound(node), negated);
  }

  private static Expression readLikePredicate(
      SyntaxNode node, Expression operand, boolean negated) {
    String operator = (negated ? "!" : "") + (node.readToken().getType() == LIKE ? "~~" : "~~*");
    Expression predicate =
        readRightOperand(node, operator, operand, ExpressionConverter::readPatternOrBound);
    if (predicate instanceof BinaryOperation like && node.acceptTokens(ESCAPE)) {
      return new BinaryOperation(
          operator,
          operand,
          FunctionCall.of("like_escape", List.of(like.right(), readPatternOrBound(node))));
    }
    return predicate;
  }

  private static Expression readRightOperand(
      SyntaxNode node,
      String operator,
      Expression left,
      Function<SyntaxNode, Expression> operandReader) {
    int firstToken = node.getNextToken().getType();
    if (firstToken != ANY && firstToken != SOME && firstToken != ALL) {
      return new BinaryOperation(operator, left, operandReader.apply(node));
    }
    if (node.getRule() == RULE_vex_b) {
      throw node.getNextToken().createSyntaxError();
    }
    Expression right = node.readNextRule(ExpressionConverter::convertQuantifiedOperand);
    return right instanceof ScalarSubquery(Query query)
        ? new SubqueryComparison(operator, left, query, firstToken == ALL)
        : new ArrayComparison(operator, left, right, firstToken == ALL);
  }

  /** Descends to {@code ANY | SOME | ALL (operand)} and converts the operand. */
  private static Expression convertQuantifiedOperand(SyntaxNode node) {
    if (node.acceptAnyToken(ANY, SOME, ALL)) {
      return readExpressionsOrSubquery(node).getFirst();
    }
    if (node.peekRule() != RULE_value_expression_primary
        && node.peekRule() != RULE_comparison_mod) {
      throw node.createUnsupportedError(
          "an operator applied to the result of ANY or ALL without parentheses");
    }
    return node.readNextRule(ExpressionConverter::convertQuantifiedOperand);
  }

  private static String readOperator(SyntaxNode parent) {
    if (parent.peekRule() != RULE_op) {
      return parent.readText();
    }
    return parent.readNextRule(
        node -> {
          if (node.acceptTokens(OPERATOR)) {
            // The operators of pg_trgm are in public.
            if (!List.of("pg_catalog", "public").contains(node.readText())) {
              throw node.createUnsupportedError("an operator outside pg_catalog");
            }
            node.requireTokens(DOT);
          }
          return node.readText();
        });
  }
}
