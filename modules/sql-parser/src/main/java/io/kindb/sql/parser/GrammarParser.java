package io.kindb.sql.parser;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.BufferedTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/**
 * Runs the generated parser: first with the fast SLL prediction, which rejects some valid input,
 * and after a failure with the exact LL prediction.
 */
final class GrammarParser extends SQLParser {
  /** Bounds the parser's stack where operators nest without brackets, as in NOT NOT NOT. */
  private static final int MAX_RECURSION_DEPTH = 200;

  /**
   * The grammar parses the operand of a prefix operator such as {@code ~} this many levels below
   * the right operand of an infix one such as {@code &}. PostgreSQL gives both one level.
   */
  private static final int PREFIX_PRECEDENCE_GAP = 2;

  private GrammarParser(List<SqlToken> tokens, PredictionMode mode) {
    super(new BufferedTokenStream(new ListTokenSource(tokens)));
    removeErrorListeners();
    setErrorHandler(new BailErrorStrategy());
    setInterpreter(new BoundedPredictor(this, PredictionCache.getCurrentCache()));
    getInterpreter().setPredictionMode(mode);
  }

  static ParserRuleContext parseStatement(List<SqlToken> tokens) {
    try {
      return getOnlyTree(parseTokens(tokens, SQLParser::sql).statement());
    } catch (SqlException error) {
      throw error.getSqlState() == SqlState.SYNTAX_ERROR
          ? UnsupportedSyntax.explainError(tokens, error)
          : error;
    }
  }

  static ParserRuleContext parseExpression(List<SqlToken> tokens) {
    return getOnlyTree(parseTokens(tokens, SQLParser::vex_eof).vex());
  }

  private static ParserRuleContext getOnlyTree(List<? extends ParserRuleContext> trees) {
    if (trees.size() > 1) {
      throw ((SqlToken) trees.get(1).getStart()).createSyntaxError();
    }
    return trees.getFirst();
  }

  private static <T> T parseTokens(List<SqlToken> tokens, Function<SQLParser, T> startRule) {
    try {
      return parseWithFallback(tokens, startRule);
    } catch (ParseCancellationException failure) {
      var mismatch = (RecognitionException) requireNonNull(failure.getCause());
      throw ((SqlToken) mismatch.getOffendingToken()).createSyntaxError();
    }
  }

  private static <T> T parseWithFallback(List<SqlToken> tokens, Function<SQLParser, T> startRule) {
    try {
      return startRule.apply(new GrammarParser(tokens, PredictionMode.SLL));
    } catch (ParseCancellationException _) {
      return startRule.apply(new GrammarParser(tokens, PredictionMode.LL));
    }
  }

  @Override
  public void enterRecursionRule(ParserRuleContext context, int state, int rule, int precedence) {
    if (_precedenceStack.size() > MAX_RECURSION_DEPTH) {
      throw SyntaxNode.createDepthError((SqlToken) getCurrentToken());
    }
    super.enterRecursionRule(
        context, state, rule, precedence + (isPrefixOperand(context) ? PREFIX_PRECEDENCE_GAP : 0));
  }

  private static boolean isPrefixOperand(ParserRuleContext operand) {
    ParserRuleContext parent = operand.getParent();
    return parent.getChildCount() == 1 && parent.getChild(0) instanceof OpContext;
  }
}
