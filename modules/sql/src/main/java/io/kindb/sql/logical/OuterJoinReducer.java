package io.kindb.sql.logical;

import io.kindb.sql.ast.FromItem;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;

/** Makes an outer join an inner one if the conditions above it reject its NULL-extended rows. */
public record OuterJoinReducer(Predicates predicates) {
  /** Returns a tree whose rows that satisfy {@code conjuncts} are those of {@code tree}. */
  public JoinTree reduceJoins(JoinTree tree, List<BoundExpression> conjuncts) {
    if (!(tree instanceof JoinTree.Joined join)) {
      return tree;
    }
    boolean extendsRight =
        join.type() != FromItem.Join.Type.INNER && !rejectsNulls(conjuncts, join.right());
    boolean extendsLeft =
        join.type() == FromItem.Join.Type.FULL && !rejectsNulls(conjuncts, join.left());
    // A row of a preserved side is emitted even if it fails the join's own conditions.
    List<BoundExpression> all = Conjuncts.concat(conjuncts, join.conditions());
    JoinTree left = reduceJoins(join.left(), extendsRight ? conjuncts : all);
    JoinTree right = reduceJoins(join.right(), extendsLeft ? conjuncts : all);
    if (extendsLeft == extendsRight) {
      return new JoinTree.Joined(
          extendsLeft ? FromItem.Join.Type.FULL : FromItem.Join.Type.INNER,
          left,
          right,
          join.conditions());
    }
    return new JoinTree.Joined(
        FromItem.Join.Type.LEFT,
        extendsRight ? left : right,
        extendsRight ? right : left,
        join.conditions());
  }

  private boolean rejectsNulls(List<BoundExpression> conjuncts, JoinTree side) {
    return conjuncts.stream().anyMatch(conjunct -> predicates.rejectsNulls(conjunct, side.range()));
  }
}
