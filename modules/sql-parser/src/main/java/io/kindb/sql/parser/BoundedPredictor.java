package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.AND;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ESCAPE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.ILIKE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LIKE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RULE_vex;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SIMILAR;

import java.util.Comparator;
import java.util.Set;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.ATNConfig;
import org.antlr.v4.runtime.atn.ATNConfigSet;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.dfa.DFAState;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** ANTLR's choice among a rule's alternatives, with a bound on the lookahead work of one parse. */
final class BoundedPredictor extends ParserATNSimulator {
  /** Only uncached lookahead counts. Clients' largest catalog queries need a fraction of this. */
  private static final int MAX_STEP_COUNT = 5_000_000;

  private static final int MAX_STACK_DEPTH = 600;

  /** The choice among the infix operators of an expression, the widest one in its rule. */
  private static final int OPERATOR_DECISION =
      SQLParser._ATN.decisionToState.stream()
          .filter(state -> state.ruleIndex == RULE_vex)
          .max(Comparator.comparingInt(state -> state.getNumberOfTransitions()))
          .orElseThrow()
          .decision;

  private static final int LIKE_WITHOUT_ESCAPE_ALTERNATIVE = 7;

  private final PredictionCache cache;
  private int stepCount;
  private int stackDepth;

  BoundedPredictor(Parser parser, PredictionCache cache) {
    super(parser, SQLParser._ATN, cache.decisions(), cache.contexts());
    this.cache = cache;
  }

  /** Decides LIKE itself: the grammar would search the rest of the expression for an ESCAPE. */
  @Override
  public int adaptivePredict(TokenStream input, int decision, ParserRuleContext outerContext) {
    if (decision == OPERATOR_DECISION && isLikeWithoutEscape(input)) {
      return LIKE_WITHOUT_ESCAPE_ALTERNATIVE;
    }
    return super.adaptivePredict(input, decision, outerContext);
  }

  @Override
  protected void closureCheckingStopState(
      ATNConfig configuration,
      ATNConfigSet reached,
      Set<ATNConfig> visited,
      boolean collectPredicates,
      boolean fullContext,
      int ruleDepth,
      boolean treatEofAsEpsilon) {
    if (++stepCount > MAX_STEP_COUNT || ++stackDepth > MAX_STACK_DEPTH) {
      throw SyntaxNode.createDepthError((SqlToken) parser.getCurrentToken());
    }
    super.closureCheckingStopState(
        configuration,
        reached,
        visited,
        collectPredicates,
        fullContext,
        ruleDepth,
        treatEofAsEpsilon);
    stackDepth--;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // ANTLR returns its argument exactly if it added it.
  protected DFAState addDFAState(DFA decision, DFAState state) {
    DFAState cachedState = super.addDFAState(decision, state);
    if (cachedState == state) {
      cache.configurationCount().addAndGet(state.configs.size());
    }
    return cachedState;
  }

  private static boolean isLikeWithoutEscape(TokenStream input) {
    int distance = input.LA(1) == NOT ? 2 : 1;
    if (!isPatternOperator(input.LA(distance))) {
      return false;
    }
    int depth = 0;
    while (true) {
      int type = input.LA(++distance);
      depth += StatementScanner.getDepthChange(type);
      if (type == Token.EOF
          || depth < 0
          || (depth == 0
              && (type == AND || type == OR || type == COMMA || isPatternOperator(type)))) {
        return true;
      }
      if (depth == 0 && type == ESCAPE) {
        return false;
      }
    }
  }

  private static boolean isPatternOperator(int tokenType) {
    return tokenType == LIKE || tokenType == ILIKE || tokenType == SIMILAR;
  }
}
