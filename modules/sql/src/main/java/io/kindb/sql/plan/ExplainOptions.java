package io.kindb.sql.plan;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Option;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;

/** The options of EXPLAIN. Any other is accepted only if it is turned off. */
record ExplainOptions(
    boolean analyzes,
    boolean showsTimes,
    boolean showsSummary,
    boolean showsCosts,
    boolean isJson) {
  static ExplainOptions parseOptions(List<Option> options) {
    var flags = new HashMap<String, Boolean>();
    for (Option option : options) {
      String value = String.join(" ", option.values()).toLowerCase(Locale.ROOT);
      boolean on = List.of("", "on", "true", "1").contains(value);
      boolean off = List.of("off", "false", "0").contains(value);
      boolean supported =
          switch (option.name()) {
            case "format" -> value.equals("text") || value.equals("json");
            case "analyze", "timing", "summary", "costs" -> on || off;
            default -> off;
          };
      if (!supported) {
        throw SqlException.createUnsupported(
            ("EXPLAIN " + option.name() + " " + value).strip().toUpperCase(Locale.ROOT));
      }
      flags.put(option.name(), on || value.equals("json"));
    }
    boolean analyzes = flags.getOrDefault("analyze", false);
    if (!analyzes && flags.getOrDefault("timing", false)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "EXPLAIN option TIMING requires ANALYZE");
    }
    if (!analyzes && flags.getOrDefault("summary", false)) {
      throw SqlException.createUnsupported("EXPLAIN SUMMARY without ANALYZE");
    }
    return new ExplainOptions(
        analyzes,
        flags.getOrDefault("timing", true),
        flags.getOrDefault("summary", true),
        flags.getOrDefault("costs", true),
        flags.getOrDefault("format", false));
  }
}
