package io.kindb.cli.backup;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A foreign key. Columns are given by their indexes in {@link DumpTable#columns}.
 *
 * @param nulledColumns the columns that SET NULL clears; empty for CASCADE, and unused for the
 *     other actions
 * @param validated false under NOT VALID, when a row may reference a parent that never existed
 */
record DumpReference(
    long oid,
    DumpTable child,
    List<Integer> childColumns,
    DumpTable parent,
    List<Integer> parentColumns,
    List<Integer> nulledColumns,
    boolean validated) {

  private static final Pattern CANONICAL_TYPE =
      Pattern.compile(
          "smallint|integer|bigint|uuid|text|character varying.*|date|timestamp.*|bytea");

  /** Returns whether equal keys have equal text, unlike the numeric values 1.0 and 1.00. */
  boolean hasCanonicalText() {
    return listParentColumns().stream()
        .allMatch(column -> CANONICAL_TYPE.matcher(column.type()).matches());
  }

  DumpReference withValidated(boolean isValidated) {
    return new DumpReference(
        oid, child, childColumns, parent, parentColumns, nulledColumns, isValidated);
  }

  boolean isCascade() {
    return nulledColumns.isEmpty();
  }

  /** Formats the referencing columns of the alias {@code c}. */
  List<String> formatChildColumns() {
    return childColumns.stream().map(index -> "c." + child.columns().get(index).name()).toList();
  }

  List<DumpTable.DumpColumn> listParentColumns() {
    return parentColumns.stream().map(parent.columns()::get).toList();
  }

  /** Formats the condition that joins the child {@code c} and the parent {@code p}. */
  String formatJoinCondition() {
    return IntStream.range(0, childColumns.size())
        .mapToObj(
            index ->
                formatChildColumns().get(index) + " = p." + listParentColumns().get(index).name())
        .collect(Collectors.joining(" AND "));
  }
}
