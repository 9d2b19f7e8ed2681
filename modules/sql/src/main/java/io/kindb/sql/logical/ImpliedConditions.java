package io.kindb.sql.logical;

import io.kindb.sql.expression.BoundArrayComparison;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.ComparisonOperator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Carries conditions across equalities of columns: {@code a = b AND a = 1} implies {@code b = 1}.
 */
public final class ImpliedConditions {
  /** Bounds the result, which is quadratic in the number of equal columns. */
  private static final int MAX_CONDITION_COUNT = 256;

  /** Bounds the total size of the copies of one condition, since each join step reads them all. */
  private static final int MAX_COPIED_NODE_COUNT = 20_000;

  private final SlotTable slots;
  private final Map<Integer, List<BoundColumn>> classesByColumnIndex = new TreeMap<>();

  private ImpliedConditions(SlotTable slots) {
    this.slots = slots;
  }

  /** Returns further conditions that hold for each row that satisfies all {@code conjuncts}. */
  public static List<BoundExpression> deriveConditions(
      SlotTable slots, List<BoundExpression> conjuncts) {
    var implied = new ImpliedConditions(slots);
    for (BoundExpression conjunct : conjuncts) {
      if (conjunct instanceof BoundComparison(var operator, BoundColumn left, BoundColumn right)
          && operator == ComparisonOperator.EQUAL) {
        implied.mergeClasses(left, right);
      }
    }
    if (implied.classesByColumnIndex.isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            conjuncts.stream().flatMap(implied::substituteEqualColumns),
            implied.classesByColumnIndex.values().stream()
                .distinct()
                .flatMap(ImpliedConditions::equateColumns))
        .limit(MAX_CONDITION_COUNT)
        .toList();
  }

  private List<BoundColumn> getClassOf(BoundColumn column) {
    return classesByColumnIndex.getOrDefault(column.index(), List.of(column));
  }

  private void mergeClasses(BoundColumn left, BoundColumn right) {
    List<BoundColumn> merged =
        Stream.concat(getClassOf(left).stream(), getClassOf(right).stream()).distinct().toList();
    merged.forEach(column -> classesByColumnIndex.put(column.index(), merged));
  }

  private static Stream<BoundExpression> equateColumns(List<BoundColumn> columns) {
    return columns.size() <= 2
        ? Stream.empty()
        : columns.stream()
            .flatMap(
                left ->
                    columns.stream()
                        .filter(right -> left.index() < right.index())
                        .map(right -> new BoundComparison(ComparisonOperator.EQUAL, left, right)));
  }

  /** Repeats a comparison of one column with fixed values for each column that equals it. */
  private Stream<BoundExpression> substituteEqualColumns(BoundExpression conjunct) {
    if (!(conjunct instanceof BoundComparison
            || conjunct instanceof BoundInList
            || conjunct instanceof BoundArrayComparison)
        || !slots.isRepeatable(conjunct)) {
      return Stream.empty();
    }
    List<BoundExpression> variables =
        conjunct.operands().stream()
            .filter(operand -> operand.containsMatch(BoundColumn.class::isInstance))
            .toList();
    if (variables.size() != 1
        || !(variables.getFirst() instanceof BoundColumn column)
        || Conjuncts.countNodes(List.of(conjunct)) * (getClassOf(column).size() - 1)
            > MAX_COPIED_NODE_COUNT) {
      return Stream.empty();
    }
    return getClassOf(column).stream()
        .filter(other -> other.index() != column.index())
        .map(other -> conjunct.rewrite(node -> node.equals(column) ? other : null));
  }
}
