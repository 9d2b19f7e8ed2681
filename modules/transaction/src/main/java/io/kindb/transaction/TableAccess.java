package io.kindb.transaction;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.TableSchema;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored tables whose rows a statement may read, lock or write.
 *
 * @param tables the tables that it names
 * @param modification null unless it updates or deletes rows
 */
public record TableAccess(
    List<TableSchema> tables, @Nullable Modification modification, Reads reads) {
  public static final TableAccess NONE = new TableAccess(List.of(), null, Reads.NONE);

  /** The rows on which a statement's result or writes may depend. */
  public enum Reads {
    /** It inserts values that depend on no stored row. */
    NONE,
    /** Those of the tables that it can reach. */
    NAMED_TABLES,
    /** It calls a function or fires a trigger that runs statements. */
    ANY_TABLE
  }

  public TableAccess(List<TableSchema> tables, @Nullable Modification modification) {
    this(tables, modification, Reads.NAMED_TABLES);
  }

  /** How a statement changes the existing rows of its target. */
  public enum Kind {
    UPDATE,
    UPSERT,
    DELETE,
    /** Several writes. The statement's tables include those that their actions can reach. */
    COMBINED
  }

  /**
   * A statement's change of existing rows.
   *
   * @param isAssigned tests a column id of {@code table}, and is true for all in a delete
   * @param timestampColumnIds those that the timestamp triggers of an update assign
   */
  public record Modification(
      Kind kind, TableSchema table, IntPredicate isAssigned, Set<Integer> timestampColumnIds) {
    public Modification(Kind kind, TableSchema table, IntPredicate isAssigned) {
      this(kind, table, isAssigned, Set.of());
    }

    public List<Integer> listAssignedColumnIds() {
      return IntStream.range(0, table.getTable().columns().size())
          .filter(isAssigned)
          .boxed()
          .toList();
    }

    private boolean triggersAction(ForeignKey key) {
      return changesChildren(kind == Kind.DELETE ? key.onDelete() : key.onUpdate())
          && assignsParentKey(key);
    }

    private boolean assignsParentKey(ForeignKey key) {
      return key.parentColumnIds().stream().anyMatch(isAssigned::test);
    }
  }

  /** Returns the ids of {@code tables}, and of the tables that referential actions can reach. */
  public SortedSet<Integer> listReachableTableIds() {
    var tableIds = new TreeSet<Integer>();
    if (modification != null) {
      addChildTables(modification.table, modification::triggersAction, tableIds);
    }
    tables.forEach(table -> tableIds.add(table.getId()));
    return tableIds;
  }

  /**
   * Returns the ids of the tables that {@code modification} and its actions can change, or search
   * for a reference that blocks them.
   */
  public static SortedSet<Integer> listAffectedTableIds(Modification modification) {
    SortedSet<Integer> tableIds = listChildTableIds(modification);
    tableIds.add(modification.table.getId());
    return tableIds;
  }

  /** As {@link #listAffectedTableIds} for a delete, with its own table only if that is a child. */
  public static SortedSet<Integer> listChildTableIdsOfDelete(TableSchema table) {
    return listChildTableIds(new Modification(Kind.DELETE, table, _ -> true));
  }

  private static SortedSet<Integer> listChildTableIds(Modification modification) {
    var tableIds = new TreeSet<Integer>();
    var changedIds = new TreeSet<Integer>();
    addChildTables(modification.table, modification::triggersAction, changedIds);
    var pendingEdges = new ArrayDeque<>(modification.table.getChildEdges());
    pendingEdges.removeIf(edge -> !modification.assignsParentKey(edge.getForeignKey()));
    while (!pendingEdges.isEmpty()) {
      TableSchema child = pendingEdges.remove().getChild();
      tableIds.add(child.getId());
      if (changedIds.remove(child.getId())) {
        pendingEdges.addAll(child.getChildEdges());
      }
    }
    return tableIds;
  }

  /** Returns whether the statement changes rows of its only table, which has no foreign keys. */
  public boolean modifiesIsolatedTable() {
    return modification != null
        && listReachableTableIds().size() == 1
        && modification.table.getParentEdges().isEmpty()
        && modification.table.getChildEdges().isEmpty();
  }

  private static void addChildTables(
      TableSchema parent, Predicate<ForeignKey> hasAction, Set<Integer> tableIds) {
    for (Edge edge : parent.getChildEdges()) {
      if (hasAction.test(edge.getForeignKey()) && tableIds.add(edge.getChild().getId())) {
        addChildTables(
            edge.getChild(),
            key -> changesChildren(key.onDelete()) || changesChildren(key.onUpdate()),
            tableIds);
      }
    }
  }

  private static boolean changesChildren(ReferentialAction action) {
    return action == ReferentialAction.CASCADE || action == ReferentialAction.SET_NULL;
  }
}
