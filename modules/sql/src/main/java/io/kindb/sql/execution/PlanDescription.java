package io.kindb.sql.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A node of the tree that EXPLAIN prints. */
public record PlanDescription(String title, List<String> details, List<PlanDescription> children) {
  static PlanDescription of(String title, Operator... inputs) {
    return new PlanDescription(
        title, List.of(), Stream.of(inputs).map(Operator::describe).toList());
  }

  /** Returns this node with {@code child} as its last child. */
  public PlanDescription addChild(PlanDescription child) {
    return new PlanDescription(
        title, details, Stream.concat(children.stream(), Stream.of(child)).toList());
  }

  /** Formats the tree in PostgreSQL's layout. */
  public List<String> formatLines() {
    var lines = new ArrayList<>(List.of(title));
    details.forEach(detail -> lines.add("  " + detail));
    for (PlanDescription child : children) {
      List<String> childLines = child.formatLines();
      lines.add("  ->  " + childLines.getFirst());
      childLines.stream().skip(1).forEach(line -> lines.add("      " + line));
    }
    return lines;
  }
}
