package io.kindb.bench.differential;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A generated foreign key.
 *
 * @param onDelete the action, with its column list if it has one
 * @param deferral empty, or a DEFERRABLE clause
 */
record ForeignKeySpec(
    String name,
    String table,
    List<ColumnSpec> columns,
    String parentTable,
    List<ColumnSpec> parentColumns,
    boolean matchFull,
    String onDelete,
    String onUpdate,
    String deferral) {
  static final String CASCADE = "CASCADE";
  static final String RESTRICT = "RESTRICT";
  static final String NO_ACTION = "NO ACTION";
  static final String SET_NULL = "SET NULL";

  String formatAdd() {
    return "ALTER TABLE %s ADD CONSTRAINT %s FOREIGN KEY (%s) REFERENCES %s (%s)%s ON DELETE %s ON UPDATE %s %s"
        .formatted(
            table,
            name,
            ColumnSpec.joinNames(columns),
            parentTable,
            ColumnSpec.joinNames(parentColumns),
            matchFull ? " MATCH FULL" : "",
            onDelete,
            onUpdate,
            deferral)
        .strip();
  }

  /**
   * Returns whether a referencing row refuses the delete of its parent, whatever else is deleted.
   */
  boolean refusesDelete() {
    return onDelete.equals(RESTRICT)
        || columns.stream().anyMatch(column -> column.notNull() && isSetToNull(column));
  }

  private boolean isSetToNull(ColumnSpec column) {
    return onDelete.equals(SET_NULL) || List.of(onDelete.split("[(), ]+")).contains(column.name());
  }

  /** Returns the condition that joins a referencing row to its parent. */
  String formatJoinCondition(String childAlias, String parentAlias) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                "%s.%s = %s.%s"
                    .formatted(
                        childAlias,
                        columns.get(index).name(),
                        parentAlias,
                        parentColumns.get(index).name()))
        .collect(Collectors.joining(" AND "));
  }
}
