package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree that EXPLAIN prints.
 *
 * @param conditions the filters and key sets of the node, which show the form of each semi-join
 */
public record PlanDescription(
    String title,
    List<String> details,
    List<PlanDescription> children,
    @Nullable Operator operator,
    List<BoundExpression> conditions) {
  public PlanDescription(String title, List<String> details, List<PlanDescription> children) {
    this(title, details, children, null, List.of());
  }

  static PlanDescription of(String title, Operator... inputs) {
    return new PlanDescription(
        title, List.of(), Stream.of(inputs).map(Operator::describeMeasured).toList());
  }

  /** Returns this node with {@code child} as its last child. */
  public PlanDescription addChild(PlanDescription child) {
    return new PlanDescription(
        title,
        details,
        Stream.concat(children.stream(), Stream.of(child)).toList(),
        operator,
        conditions);
  }

  PlanDescription withConditions(List<BoundExpression> newConditions) {
    return new PlanDescription(title, details, children, operator, newConditions);
  }

  /** Returns the conditions of this node and its descendants. */
  public Stream<BoundExpression> collectConditions() {
    return Stream.concat(
        conditions.stream(), children.stream().flatMap(PlanDescription::collectConditions));
  }
}
