package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_PAREN;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the children of one parse tree node. Parentheses and commas are skipped.
 *
 * <p>Invariant: a conversion succeeds only if it has consumed every other child. A child that it
 * leaves, or meets where it requires something else, is reported as an unsupported feature.
 */
final class SyntaxNode {
  /** Bounds the depth of the syntax tree, and with it the stack of each later recursive pass. */
  private static final int MAX_DEPTH = 400;

  /** At least the levels that DDL puts around a stored expression, which may have MAX_DEPTH. */
  private static final int DEFINITION_DEPTH = 20;

  private final ParserRuleContext context;
  private int depth;
  private int childIndex;

  private SyntaxNode(ParserRuleContext context, int depth) {
    this.context = context;
    this.depth = depth;
    skipPunctuation();
  }

  static <T> T readTree(ParserRuleContext root, Function<SyntaxNode, T> converter) {
    boolean isDefinition = StatementScanner.isDefinition((SqlToken) root.getStart());
    return convertNode(root, isDefinition ? -DEFINITION_DEPTH : 0, converter);
  }

  static SqlException createDepthError(SqlToken token) {
    return token.addPosition(
        new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "statement is nested too deeply"));
  }

  private static <T> T convertNode(
      ParserRuleContext context, int depth, Function<SyntaxNode, T> converter) {
    if (depth > MAX_DEPTH) {
      throw createDepthError((SqlToken) context.getStart());
    }
    var node = new SyntaxNode(context, depth);
    T result = converter.apply(node);
    if (node.hasNext()) {
      throw node.createUnsupportedError();
    }
    return result;
  }

  /** Counts one more level for a converter that nests this node's children in each other. */
  void increaseDepth() {
    if (++depth > MAX_DEPTH) {
      throw createDepthError(getNextToken());
    }
  }

  boolean hasNext() {
    return childIndex < context.getChildCount();
  }

  /** Returns the rule of the next child, or -1 if that is a token or there is none. */
  int peekRule() {
    return hasNext() && context.getChild(childIndex) instanceof ParserRuleContext child
        ? child.getRuleIndex()
        : -1;
  }

  /** Returns the token type of the next child, or 0 if that is a rule or there is none. */
  int peekToken() {
    return getTokenType(context, childIndex);
  }

  /** Returns the token type of the child at {@code index}, counting punctuation. */
  int getTokenTypeAt(int index) {
    return getTokenType(context, index);
  }

  /** Returns the first token of the next child, or of this node if no child is left. */
  SqlToken getNextToken() {
    if (!hasNext()) {
      return getFirstToken();
    }
    ParseTree child = context.getChild(childIndex);
    return (SqlToken)
        (child instanceof TerminalNode leaf
            ? leaf.getSymbol()
            : ((ParserRuleContext) child).getStart());
  }

  int getRule() {
    return context.getRuleIndex();
  }

  SqlToken getFirstToken() {
    return (SqlToken) context.getStart();
  }

  String getSourceText() {
    return getFirstToken().getSourceText(context.getStop());
  }

  /** Consumes the next children if they are exactly {@code tokenTypes}. */
  boolean acceptTokens(int... tokenTypes) {
    for (int distance = 0; distance < tokenTypes.length; distance++) {
      if (getTokenType(context, childIndex + distance) != tokenTypes[distance]) {
        return false;
      }
    }
    advanceBy(tokenTypes.length);
    return true;
  }

  /** Consumes the next child if it is one of {@code tokenTypes}. */
  boolean acceptAnyToken(int... tokenTypes) {
    for (int tokenType : tokenTypes) {
      if (peekToken() == tokenType) {
        advanceBy(1);
        return true;
      }
    }
    return false;
  }

  void requireTokens(int... tokenTypes) {
    if (!acceptTokens(tokenTypes)) {
      throw createUnsupportedError();
    }
  }

  /** Consumes a child whose presence is its whole meaning, such as IF EXISTS. */
  boolean acceptRule(int rule) {
    boolean present = peekRule() == rule;
    if (present) {
      advanceBy(1);
    }
    return present;
  }

  /** Consumes the next child, which must consist of one token, and returns that token. */
  SqlToken readToken() {
    if (!hasNext() || context.getChild(childIndex).getSourceInterval().length() != 1) {
      throw createUnsupportedError();
    }
    SqlToken token = getNextToken();
    advanceBy(1);
    return token;
  }

  /** Consumes a one-token child, such as an identifier or a string, and returns its value. */
  String readText() {
    return readToken().getText();
  }

  <T> T readRule(int rule, Function<SyntaxNode, T> converter) {
    if (peekRule() != rule) {
      throw createUnsupportedError();
    }
    return readNextRule(converter);
  }

  /** Converts the next child, whose rule the caller has checked with {@link #peekRule}. */
  <T> T readNextRule(Function<SyntaxNode, T> converter) {
    var child = (ParserRuleContext) context.getChild(childIndex);
    advanceBy(1);
    return convertNode(child, depth + 1, converter);
  }

  /** Like {@link #readRule}, for a converter that accumulates its result elsewhere. */
  void visitRule(int rule, Consumer<SyntaxNode> visitor) {
    readRule(
        rule,
        child -> {
          visitor.accept(child);
          return child;
        });
  }

  <T> @Nullable T readOptionalRule(int rule, Function<SyntaxNode, T> converter) {
    return peekRule() == rule ? readNextRule(converter) : null;
  }

  /** Converts an optional child that holds a list. Without the child, the list is empty. */
  <T> List<T> readOptionalList(int rule, Function<SyntaxNode, List<T>> converter) {
    return peekRule() == rule ? readNextRule(converter) : List.of();
  }

  /** Converts zero or more consecutive children of {@code rule}. */
  <T> List<T> readRules(int rule, Function<SyntaxNode, T> converter) {
    List<T> results = new ArrayList<>();
    while (peekRule() == rule) {
      results.add(readNextRule(converter));
    }
    return List.copyOf(results);
  }

  /**
   * Consumes this node, {@code left operator right}, and returns the operands of the whole
   * left-associative chain of that operator. The chain's length does not count as depth.
   */
  <T> List<T> readOperatorChain(int operator, Function<SyntaxNode, T> converter) {
    List<ParserRuleContext> operands = new ArrayList<>();
    ParserRuleContext link = context;
    while (link.getChildCount() == 3 && getTokenType(link, 1) == operator) {
      operands.add((ParserRuleContext) link.getChild(2));
      link = (ParserRuleContext) link.getChild(0);
    }
    operands.add(link);
    childIndex = context.getChildCount();
    return operands.reversed().stream()
        .map(operand -> convertNode(operand, depth + 1, converter))
        .toList();
  }

  /** Returns the 0A000 error that names the next child. */
  SqlException createUnsupportedError() {
    return createUnsupportedError(FeatureNames.describeChild(context, childIndex));
  }

  SqlException createUnsupportedError(String feature) {
    return getNextToken().addPosition(SqlException.createUnsupported(feature));
  }

  SqlException createSyntaxError(String message) {
    return getNextToken().addPosition(new SqlException(SqlState.SYNTAX_ERROR, message));
  }

  private void advanceBy(int childCount) {
    childIndex += childCount;
    skipPunctuation();
  }

  private void skipPunctuation() {
    for (int type = peekToken();
        type == LEFT_PAREN || type == RIGHT_PAREN || type == COMMA;
        type = peekToken()) {
      childIndex++;
    }
  }

  private static int getTokenType(ParserRuleContext parent, int index) {
    return index < parent.getChildCount() && parent.getChild(index) instanceof TerminalNode leaf
        ? leaf.getSymbol().getType()
        : Token.INVALID_TYPE;
  }

  /** Returns whether this node has a token of {@code tokenType} at any depth. */
  boolean containsToken(int tokenType) {
    return !Trees.findAllTokenNodes(context, tokenType).isEmpty();
  }
}
