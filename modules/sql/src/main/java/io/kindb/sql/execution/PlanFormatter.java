package io.kindb.sql.execution;

import io.kindb.sql.type.JsonText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the output of EXPLAIN in PostgreSQL's layouts. {@code estimator} may yield null. */
public record PlanFormatter(
    PlanDescription root, boolean isJson, Function<@Nullable Operator, @Nullable Costs> estimator) {
  /** The estimates for one run of an operator. */
  public record Costs(double totalCost, long rowCount) {}

  /** The means over the runs of an operator. The times are NaN if they are not shown. */
  record Actuals(double firstRowMillis, double totalMillis, long rowCount, long loopCount) {}

  /** Returns the rows of a plan that has not run. */
  public List<String> formatRows() {
    return formatRows(_ -> null, null);
  }

  List<String> formatRows(
      Function<@Nullable Operator, @Nullable Actuals> profile, @Nullable Double executionMillis) {
    if (isJson) {
      return List.of(
          "[{\"Plan\": "
              + formatObject(root, profile)
              + (executionMillis == null
                  ? ""
                  : String.format(Locale.ROOT, ", \"Execution Time\": %.3f", executionMillis))
              + "}]");
    }
    List<String> lines = formatLines(root, profile);
    if (executionMillis != null) {
      lines.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", executionMillis));
    }
    return lines;
  }

  private List<String> formatLines(
      PlanDescription node, Function<@Nullable Operator, @Nullable Actuals> profile) {
    var title = new StringBuilder(node.title());
    Costs costs = estimator.apply(node.operator());
    if (costs != null) {
      title.append(
          String.format(
              Locale.ROOT, "  (cost=0.00..%.2f rows=%d width=0)", costs.totalCost, costs.rowCount));
    }
    Actuals actuals = profile.apply(node.operator());
    if (actuals != null) {
      title.append(" (actual");
      if (!Double.isNaN(actuals.totalMillis)) {
        title.append(
            String.format(
                Locale.ROOT, " time=%.3f..%.3f", actuals.firstRowMillis, actuals.totalMillis));
      }
      title.append(" rows=" + actuals.rowCount + " loops=" + actuals.loopCount + ")");
    }
    var lines = new ArrayList<>(List.of(title.toString()));
    node.details().forEach(detail -> lines.add("  " + detail));
    for (PlanDescription child : node.children()) {
      List<String> childLines = formatLines(child, profile);
      lines.add("  ->  " + childLines.getFirst());
      childLines.stream().skip(1).forEach(line -> lines.add("      " + line));
    }
    return lines;
  }

  /** Each detail has the form {@code name: value}. */
  private String formatObject(
      PlanDescription node, Function<@Nullable Operator, @Nullable Actuals> profile) {
    var fields = new StringJoiner(", ", "{", "}");
    fields.add("\"Node Type\": " + quoteString(node.title()));
    Costs costs = estimator.apply(node.operator());
    if (costs != null) {
      fields.add(
          String.format(
              Locale.ROOT,
              "\"Total Cost\": %.2f, \"Plan Rows\": %d",
              costs.totalCost,
              costs.rowCount));
    }
    Actuals actuals = profile.apply(node.operator());
    if (actuals != null) {
      if (!Double.isNaN(actuals.totalMillis)) {
        fields.add(
            String.format(
                Locale.ROOT,
                "\"Actual Startup Time\": %.3f, \"Actual Total Time\": %.3f",
                actuals.firstRowMillis,
                actuals.totalMillis));
      }
      fields.add(
          "\"Actual Rows\": " + actuals.rowCount + ", \"Actual Loops\": " + actuals.loopCount);
    }
    for (String detail : node.details()) {
      String[] parts = detail.split(": ", 2);
      fields.add(
          quoteString(parts[0]) + ": " + (parts.length == 1 ? "true" : quoteString(parts[1])));
    }
    if (!node.children().isEmpty()) {
      fields.add(
          node.children().stream()
              .map(child -> formatObject(child, profile))
              .collect(Collectors.joining(", ", "\"Plans\": [", "]")));
    }
    return fields.toString();
  }

  private static String quoteString(String text) {
    var json = new StringBuilder();
    JsonText.appendString(json, text);
    return json.toString();
  }
}
