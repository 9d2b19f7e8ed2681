package io.kindb.bench.differential;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A generated column.
 *
 * @param options DEFAULT, GENERATED, CHECK or UNIQUE clauses
 */
record ColumnSpec(String name, ValueType type, boolean notNull, String options) {
  boolean isGenerated() {
    return options.startsWith("GENERATED");
  }

  String formatDefinition() {
    String definition = name + " " + type.formatName() + (notNull ? " NOT NULL" : "");
    return options.isEmpty() ? definition : definition + " " + options;
  }

  static String joinNames(List<ColumnSpec> columns) {
    return columns.stream().map(ColumnSpec::name).collect(Collectors.joining(", "));
  }
}
