package io.kindb.bench.interleaving;

import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A parent table and a child table. All cases with the same layout and action share them, and each
 * case has its own {@link KeyRange}, so no case needs DDL.
 */
record TablePair(Layout layout, Action action) {
  enum Layout {
    /** Each table is keyed by its own id. */
    SCATTERED,
    /** The child's key starts with its parent's. */
    COLOCATED,
    /** The child references the parent's UNIQUE column. */
    UNIQUE_REFERENCE,
    /** The initial children have a second reference to their parent. */
    TWO_REFERENCES
  }

  enum Action {
    CASCADE("ON DELETE CASCADE ON UPDATE CASCADE"),
    SET_NULL("ON DELETE SET NULL"),
    RESTRICT("ON DELETE RESTRICT ON UPDATE RESTRICT"),
    NO_ACTION("ON DELETE NO ACTION"),
    DEFERRED("DEFERRABLE INITIALLY DEFERRED");

    private final String clause;

    Action(String clause) {
      this.clause = clause;
    }
  }

  static final List<TablePair> ALL =
      Stream.of(Layout.values())
          .flatMap(
              layout -> Stream.of(Action.values()).map(action -> new TablePair(layout, action)))
          .filter(pair -> pair.layout != Layout.COLOCATED || pair.action != Action.SET_NULL)
          .toList();

  boolean changesChildrenOnDelete() {
    return action == Action.CASCADE || action == Action.SET_NULL;
  }

  boolean changesChildrenOnUpdate() {
    return action == Action.CASCADE;
  }

  String getParents() {
    return formatTableName("parents");
  }

  String getChildren() {
    return formatTableName("children");
  }

  String formatDrop() {
    return "DROP TABLE IF EXISTS " + getChildren() + ", " + getParents();
  }

  List<String> formatCreate() {
    return List.of(
        "CREATE TABLE %s (id bigint PRIMARY KEY, code bigint UNIQUE, amount integer)"
            .formatted(getParents()),
        "CREATE TABLE %s (id bigint, parent_id bigint REFERENCES %s (%s) %s, amount integer, %sPRIMARY KEY (%s))"
            .formatted(
                getChildren(),
                getParents(),
                layout == Layout.UNIQUE_REFERENCE ? "code" : "id",
                action.clause,
                hasSecondReference()
                    ? "owner_id bigint REFERENCES %s %s, ".formatted(getParents(), action.clause)
                    : "",
                getChildKey()),
        "CREATE INDEX ON %s (parent_id)".formatted(getChildren()));
  }

  String getChildKey() {
    return layout == Layout.COLOCATED ? "parent_id, id" : "id";
  }

  /** Returns the inserts of all but the last contended key of each table. */
  List<String> formatInitialRows(KeyRange keys) {
    return List.of(
        formatInitialRows(
            getParents(), index -> keys.getKey(index) + ", " + keys.getKey(index) + ", 0"),
        formatInitialRows(
            getChildren(),
            index ->
                keys.getKey(index)
                    + (hasSecondReference() ? ", %1$d, 0, %1$d" : ", %d, 0")
                        .formatted(keys.getInitialParent(index))));
  }

  List<String> formatDeletes(KeyRange keys) {
    return Stream.of(getChildren(), getParents())
        .map(table -> "DELETE FROM " + table + " WHERE " + keys.formatCondition())
        .toList();
  }

  /** Returns the query for the rows of both tables. */
  String formatScan(KeyRange keys) {
    return "SELECT 'parent', *%s FROM %s WHERE %s UNION ALL SELECT 'child', * FROM %s WHERE %3$s"
        .formatted(
            hasSecondReference() ? ", id" : "",
            getParents(),
            keys.formatCondition(),
            getChildren());
  }

  private boolean hasSecondReference() {
    return layout == Layout.TWO_REFERENCES;
  }

  private static String formatInitialRows(String table, IntFunction<String> formatValues) {
    return IntStream.range(0, KeyRange.CONTENDED_KEY_COUNT - 1)
        .mapToObj(index -> "(" + formatValues.apply(index) + ")")
        .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
  }

  private String formatTableName(String suffix) {
    return ("interleaving_" + layout + "_" + action + "_" + suffix).toLowerCase(Locale.ROOT);
  }
}
