package io.kindb.sql.search;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A {@code tsquery}, or one of its subexpressions. */
public sealed interface TsQuery {
  /** Bounds the stack of every traversal. */
  int MAX_DEPTH = 1000;

  int MAX_DISTANCE = 1 << 14;

  /** In the order of their precedence. */
  enum Operator {
    OR,
    AND,
    PHRASE
  }

  /**
   * The query without lexemes, which matches nothing. It is no subexpression of a finished query.
   */
  record Empty() implements TsQuery {
    public static final TsQuery INSTANCE = new Empty();
  }

  /** {@code weightMask} has a bit for each accepted weight, or is 0 for all. */
  record Operand(String lexeme, int weightMask, boolean isPrefix) implements TsQuery {
    public byte[] encodeLexeme() {
      return lexeme.getBytes(StandardCharsets.UTF_8);
    }

    boolean acceptsOccurrence(int occurrence) {
      return weightMask == 0 || (weightMask & 1 << TsVector.getWeight(occurrence)) != 0;
    }
  }

  record Not(TsQuery operand, int depth) implements TsQuery {}

  /** {@code distance} is 0 unless this is a phrase. */
  record Binary(Operator operator, int distance, TsQuery left, TsQuery right, int depth)
      implements TsQuery {}

  default int depth() {
    return 0;
  }

  static TsQuery negate(TsQuery operand) {
    return operand instanceof Empty ? operand : new Not(operand, increaseDepth(operand.depth()));
  }

  /** An empty query is left out. */
  static TsQuery combine(Operator operator, int distance, TsQuery left, TsQuery right) {
    return left instanceof Empty
        ? right
        : right instanceof Empty
            ? left
            : new Binary(
                operator,
                distance,
                left,
                right,
                increaseDepth(Math.max(left.depth(), right.depth())));
  }

  /** Returns all nodes, each before its operands. */
  default List<TsQuery> listNodes() {
    var nodes = new ArrayList<TsQuery>();
    var pending = new ArrayDeque<>(List.of(this));
    while (!pending.isEmpty()) {
      TsQuery node = pending.pop();
      if (node instanceof Not not) {
        pending.push(not.operand);
      } else if (node instanceof Binary binary) {
        pending.push(binary.left);
        pending.push(binary.right);
      }
      if (!(node instanceof Empty)) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  default List<Operand> listOperands() {
    return listNodes().stream().filter(Operand.class::isInstance).map(Operand.class::cast).toList();
  }

  private static int increaseDepth(int depth) {
    if (depth >= MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a tsquery can have at most %d levels of operators".formatted(MAX_DEPTH));
    }
    return depth + 1;
  }
}
