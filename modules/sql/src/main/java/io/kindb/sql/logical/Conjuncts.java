package io.kindb.sql.logical;

import io.kindb.sql.expression.BoundExpression;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the conditions that a row must all satisfy. */
public final class Conjuncts {
  private Conjuncts() {}

  /**
   * Returns {@code conjuncts} without {@code removed}, and without repetitions that are not
   * volatile.
   */
  public static List<BoundExpression> removeAll(
      List<BoundExpression> conjuncts, List<BoundExpression> removed) {
    var applied = new HashSet<>(removed);
    return conjuncts.stream()
        .filter(
            conjunct -> conjunct.isVolatile() ? !applied.contains(conjunct) : applied.add(conjunct))
        .toList();
  }

  public static List<BoundExpression> concat(
      List<BoundExpression> first, List<BoundExpression> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  public static long countNodes(List<BoundExpression> expressions) {
    long nodeCount = expressions.size();
    for (BoundExpression expression : expressions) {
      nodeCount += countNodes(expression.operands());
    }
    return nodeCount;
  }
}
