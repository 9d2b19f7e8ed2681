package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.StatementChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows through which {@link KeyExchanges} passes. Such a row satisfies its table's
 * constraints: no other row has one of its keys, and its references have parents.
 */
final class TemporaryRows {
  private static final int MAX_ATTEMPT_COUNT = 16;
  private static final int MAX_PARENT_COUNT = 256;
  private static final int READ_CONCURRENCY = 64;

  /** A row that must give up a key of each of {@code indexes}, where null is its primary key. */
  private static final class Plan {
    final StatementChange change;
    final TableSchema table;
    final TableSchema statementTable;
    final List<@Nullable IndexSchema> indexes = new ArrayList<>(1);
    final List<Row> parents = new ArrayList<>(0);
    RowWrite.@Nullable Put put;

    Plan(StatementChange change, TableSchema table, TableSchema statementTable) {
      this.change = change;
      this.table = table;
      this.statementTable = statementTable;
    }

    Row getRow() {
      return put == null ? requireNonNull(change.getOldRow()) : put.row();
    }
  }

  /** The columns to try for a temporary key. The first attempt is NULL, and the others random. */
  private record Candidates(List<Column> columns, int attemptCount) {}

  private final WriteScope scope;
  private final CommitRequest request;
  private final Map<Integer, Plan> plansByPosition = new LinkedHashMap<>(0);
  private final Map<Integer, TableSchema> tablesById = new HashMap<>(0);
  private final Map<Integer, List<Row>> parentsByTableId = new HashMap<>(0);
  private final Set<byte[]> requiredParentKeys = KeyMap.createLookupSet();

  /** The keys that the transaction's rows have at some time, and those that were tried. */
  private final Set<byte[]> usedKeys = KeyMap.createLookupSet();

  TemporaryRows(WriteScope scope, CommitRequest request) {
    this.scope = scope;
    this.request = request;
  }

  /** {@code table} is the last definition, and {@code statementTable} that of {@code change}. */
  void addRelease(
      StatementChange change,
      TableSchema table,
      TableSchema statementTable,
      @Nullable IndexSchema index) {
    tablesById.put(table.getId(), table);
    plansByPosition
        .computeIfAbsent(change.first().position(), _ -> new Plan(change, table, statementTable))
        .indexes
        .add(index);
  }

  /** See {@link KeyExchanges#planTemporaryRows}. */
  Promise<Map<Integer, RowWrite.Put>> selectRows(List<StatementChange> changes) {
    if (plansByPosition.isEmpty()) {
      return Promise.of(Map.of());
    }
    var pending = new ArrayList<>(plansByPosition.values());
    int[] roundCount = {0};
    return scope
        .buffer()
        .runPass(changes, this::addUsedKeys)
        .then(
            _ ->
                Promise.repeatWhile(
                    () -> {
                      if (++roundCount[0] > MAX_PARENT_COUNT + MAX_ATTEMPT_COUNT) {
                        throw createRefusal(pending.getFirst());
                      }
                      List<Plan> plans = List.copyOf(pending);
                      pending.clear();
                      return runRound(plans, pending).map(_ -> !pending.isEmpty());
                    }))
        .map(
            _ -> {
              var putsByPosition = new HashMap<Integer, RowWrite.Put>();
              plansByPosition.forEach(
                  (position, plan) -> {
                    if (plan.put != null) {
                      putsByPosition.put(position, plan.put);
                    }
                  });
              return putsByPosition;
            });
  }

  private void addUsedKeys(StatementChange change) {
    TableSchema table = tablesById.get(change.first().tableId());
    if (table != null) {
      Stream.of(change.getOldRow(), change.getNewRow())
          .filter(Objects::nonNull)
          .forEach(row -> usedKeys.addAll(listNewKeys(table, null, row)));
    }
  }

  /** Adds to {@code pending} the plans that need another round. */
  private Promise<Unit> runRound(List<Plan> plans, List<Plan> pending) {
    var complete = new ArrayList<Plan>();
    var unreadTables = new LinkedHashMap<Integer, TableSchema>(0);
    return scope
        .buffer()
        .runPass(plans, plan -> (tryPlanRow(plan, unreadTables) ? complete : pending).add(plan))
        .then(_ -> Parallel.forEach(List.copyOf(unreadTables.values()), 1, this::readParents))
        .then(
            _ ->
                Parallel.forEach(
                    complete, READ_CONCURRENCY, plan -> requireFreeKeys(plan, pending)));
  }

  /** Returns false if it needs rows of the tables that it adds to {@code unreadTables}. */
  private boolean tryPlanRow(Plan plan, Map<Integer, TableSchema> unreadTables) {
    plan.put = null;
    plan.parents.clear();
    for (IndexSchema index : plan.indexes) {
      if (!tryReleaseKey(plan, index, unreadTables)) {
        return false;
      }
    }
    return true;
  }

  /** Has no effect if no value is possible, and {@code index} is newer than the statement. */
  private boolean tryReleaseKey(
      Plan plan, @Nullable IndexSchema index, Map<Integer, TableSchema> unreadTables) {
    TableSchema table = plan.table;
    Row oldRow = requireNonNull(plan.change.getOldRow());
    if (!Arrays.equals(
        KeyExchanges.findKey(index, oldRow), KeyExchanges.findKey(index, plan.getRow()))) {
      return true;
    }
    @Nullable Object[] newValues = requireNonNull(plan.change.getNewRow()).values();
    var plainColumns = new ArrayList<Column>();
    var foreignKeyColumns = new ArrayList<Column>();
    var unchangedColumns = new ArrayList<Column>();
    for (int id :
        index == null ? table.getTable().primaryKeyColumnIds() : index.getIndex().columnIds()) {
      Column column = table.getTable().columns().get(id);
      if (!column.isTransferred()) {
        continue;
      }
      if (!Objects.deepEquals(oldRow.values()[id], newValues[id])) {
        (isForeignKeyColumn(table, column) ? foreignKeyColumns : plainColumns).add(column);
      } else if (!isForeignKeyColumn(table, column) && !belongsToOtherKey(table, index, id)) {
        unchangedColumns.add(column);
      }
    }
    // A consumer's own cascade could move the row, which would then keep its temporary value.
    if (foreignKeyColumns.isEmpty()
        || foreignKeyColumns.stream().anyMatch(column -> hasUpdateCascade(table, column))) {
      unchangedColumns.clear();
    }
    if (Stream.of(
            new Candidates(plainColumns, 1),
            new Candidates(foreignKeyColumns, 1),
            new Candidates(plainColumns, MAX_ATTEMPT_COUNT),
            new Candidates(unchangedColumns, MAX_ATTEMPT_COUNT))
        .anyMatch(candidates -> tryAssignValue(plan, index, candidates))) {
      return true;
    }
    for (Edge edge : table.getParentEdges()) {
      if (foreignKeyColumns.stream()
          .anyMatch(column -> edge.getForeignKey().childColumnIds().contains(column.id()))) {
        List<Row> parents = parentsByTableId.get(edge.getParent().getId());
        if (parents == null) {
          unreadTables.put(edge.getParent().getId(), edge.getParent());
          return false;
        }
        if (parents.stream().anyMatch(parent -> tryAssignParent(plan, index, edge, parent))) {
          return true;
        }
      }
    }
    if (tryAssignValue(plan, index, new Candidates(foreignKeyColumns, MAX_ATTEMPT_COUNT))
        || (index != null && !KeyExchanges.hasIndex(plan.statementTable.getTable(), index))) {
      return true;
    }
    throw createRefusal(plan);
  }

  private boolean tryAssignValue(Plan plan, @Nullable IndexSchema index, Candidates candidates) {
    for (int attempt = 0; attempt < candidates.attemptCount; attempt++) {
      for (Column column : candidates.columns) {
        @Nullable Object[] values = plan.getRow().values().clone();
        values[column.id()] =
            attempt == 0 ? null : TemporaryValues.generateValue(column.type(), scope.random());
        if (tryAssignRow(plan, index, values, List.of(column.id()), /* checkedEdge= */ null)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean tryAssignParent(Plan plan, @Nullable IndexSchema index, Edge edge, Row parent) {
    ForeignKey key = edge.getForeignKey();
    @Nullable Object[] values = plan.getRow().values().clone();
    for (int position = 0; position < key.childColumnIds().size(); position++) {
      values[key.childColumnIds().get(position)] =
          parent.values()[key.parentColumnIds().get(position)];
    }
    return tryAssignRow(plan, index, values, key.childColumnIds(), edge)
        && plan.parents.add(parent);
  }

  /** {@code values} have a parent on {@code checkedEdge}. */
  private boolean tryAssignRow(
      Plan plan,
      @Nullable IndexSchema index,
      @Nullable Object[] values,
      List<Integer> assignedColumnIds,
      @Nullable Edge checkedEdge) {
    RowWrite.Put put = tryCreatePut(plan, values, assignedColumnIds);
    if (put == null) {
      return false;
    }
    Row previous = plan.getRow();
    byte[] key = KeyExchanges.findKey(index, put.row());
    List<byte[]> newKeys = listNewKeys(plan.table, previous, put.row());
    // Under NULLS NOT DISTINCT, a row may have the key with a NULL, in an index that is dropped.
    if (key != null) {
      if (Arrays.equals(key, KeyExchanges.findKey(index, previous))
          || assignedColumnIds.stream().anyMatch(id -> values[id] == null)) {
        return false;
      }
      newKeys.add(key);
    }
    if (newKeys.stream().anyMatch(usedKeys::contains)
        || plan.table.getParentEdges().stream()
            .anyMatch(
                edge -> !edge.equals(checkedEdge) && lacksParent(edge, previous, put.row()))) {
      return false;
    }
    usedKeys.addAll(newKeys);
    plan.put = put;
    return true;
  }

  /** A consumer defers the check of a key that is deferred, or whose parents' keys change. */
  private boolean lacksParent(Edge edge, Row previous, Row row) {
    ForeignKey foreignKey = edge.getForeignKey();
    byte[] key = Edges.computeParentKey(edge, row);
    return key != null
        && !Arrays.equals(key, Edges.computeParentKey(edge, previous))
        && !isOwnParent(edge, row, key)
        && foreignKey.timing() != ForeignKey.Timing.INITIALLY_DEFERRED
        && !(foreignKey.onUpdate() == ReferentialAction.CASCADE
            && scope.buffer().listChangedTableIds().contains(foreignKey.parentTableId()));
  }

  private static boolean isOwnParent(Edge edge, Row row, byte[] parentKey) {
    return edge.getParent().getId() == edge.getChild().getId()
        && Arrays.equals(parentKey, Edges.computeReferencedKey(edge, row));
  }

  private RowWrite.@Nullable Put tryCreatePut(
      Plan plan, @Nullable Object[] values, List<Integer> assignedColumnIds) {
    TableSchema table = plan.table;
    TableSchema statementTable = plan.statementTable;
    try {
      for (int id : assignedColumnIds) {
        Object value = values[id];
        Column column = table.getTable().columns().get(id);
        values[id] = value == null ? null : scope.errors().convertValue(column.type(), value);
      }
      scope.errors().checkActionResult(table.getTable(), values);
      // The constraints of statementTable may need the value of a column that has been dropped.
      if (!statementTable.equals(table)
          && statementTable.getTable().columns().stream()
              .allMatch(
                  old -> old.isVisible() == table.getTable().columns().get(old.id()).isVisible())) {
        scope.errors().checkActionResult(statementTable.getTable(), values);
      }
      return RowWrite.createPut(table, plan.change.getOldRow(), values, scope.random());
    } catch (SqlException _) {
      return null;
    }
  }

  /** Reads the first rows of {@code table} that the transaction has not written. */
  private Promise<Unit> readParents(TableSchema table) {
    var parents = new ArrayList<Row>();
    parentsByTableId.put(table.getId(), parents);
    if (scope.schema().findTable(table.getId()) == null) {
      return Promise.done();
    }
    RowCursor cursor =
        scope
            .createRowReader()
            .openCursor(
                new ScanRange(
                    table,
                    null,
                    new Object[0],
                    null,
                    null,
                    ScanRange.Order.UNORDERED,
                    MAX_PARENT_COUNT));
    return Promise.repeatWhile(
        () ->
            cursor
                .fetchRows()
                .map(
                    rows -> {
                      rows.stream()
                          .filter(row -> scope.buffer().findChange(row.key()) == null)
                          .limit(MAX_PARENT_COUNT - parents.size())
                          .forEach(parents::add);
                      return !rows.isEmpty() && parents.size() < MAX_PARENT_COUNT;
                    }));
  }

  /** Adds {@code plan} to {@code pending} if a stored row has one of its new keys. */
  private Promise<Unit> requireFreeKeys(Plan plan, List<Plan> pending) {
    if (plan.put == null || scope.schema().findTable(plan.table.getId()) == null) {
      return Promise.done();
    }
    Row row = plan.put.row();
    List<byte[]> keys = listNewKeys(plan.table, plan.change.getOldRow(), row);
    return Parallel.map(keys, key -> readAbsenceCondition(plan.table, row, key))
        .map(
            conditions -> {
              if (conditions.stream().anyMatch(Optional::isEmpty)) {
                pending.add(plan);
                return Unit.VALUE;
              }
              conditions.forEach(condition -> request.addCondition(condition.orElseThrow()));
              for (Row parent : plan.parents) {
                if (requiredParentKeys.add(parent.key())) {
                  request.addCondition(
                      RowConditions.createParentCondition(
                          parent.key(), parent.keyStamp(), RowLockMode.KEY_SHARE));
                }
              }
              return Unit.VALUE;
            });
  }

  /** Yields the condition that keeps {@code key} of {@code row} free, unless another row has it. */
  private Promise<Optional<Condition>> readAbsenceCondition(
      TableSchema table, Row row, byte[] key) {
    if (Arrays.equals(key, row.key())) {
      return scope
          .keys()
          .getRows(List.of(key))
          .map(
              rows ->
                  rows.getFirst().value() != null || rows.getFirst().tombstone()
                      ? Optional.empty()
                      : Optional.of(new Condition.RowAbsent(key, LockMode.KEY_SHARE)));
    }
    IndexSchema index =
        table.getIndexes().stream()
            .filter(candidate -> Arrays.equals(key, Edges.findEnforcedKey(candidate, row)))
            .findFirst()
            .orElseThrow();
    // The entry of a deleted row stays for a while, and does not hold the key.
    return scope
        .createRowReader()
        .matchPrefix(table, index, key)
        .map(
            matches ->
                matches.isAbsent()
                    ? Optional.of(new Condition.NoEntries(key, matches.getEntryKeys()))
                    : Optional.empty());
  }

  /** Returns the keys of {@code row} that are checked at once, and that {@code previous} lacks. */
  private static List<byte[]> listNewKeys(TableSchema table, @Nullable Row previous, Row row) {
    var keys = new ArrayList<byte[]>(1);
    if (previous == null || !Arrays.equals(previous.key(), row.key())) {
      keys.add(row.key());
    }
    for (IndexSchema index : table.getIndexes()) {
      byte[] key = index.getIndex().isDeferrable() ? null : Edges.findEnforcedKey(index, row);
      if (key != null
          && (previous == null || !Arrays.equals(key, Edges.findEnforcedKey(index, previous)))) {
        keys.add(key);
      }
    }
    return keys;
  }

  private static SqlException createRefusal(Plan plan) {
    return SqlException.createUnsupported(
            "exchanging these keys in one statement in the published table \"%s\""
                .formatted(plan.table.getTable().name()))
        .withField(
            SqlException.Field.HINT,
            "Give one row a temporary key first, or make the constraint DEFERRABLE.");
  }

  /** Returns whether a key other than {@code index}, or else the primary key, has the column. */
  private static boolean belongsToOtherKey(
      TableSchema table, @Nullable IndexSchema index, int columnId) {
    return (index != null && table.getTable().primaryKeyColumnIds().contains(columnId))
        || table.getIndexes().stream()
            .anyMatch(
                other ->
                    other.isUnique()
                        && !other.equals(index)
                        && other.getIndex().columnIds().contains(columnId));
  }

  private static boolean hasUpdateCascade(TableSchema table, Column column) {
    return table.getParentEdges().stream()
        .map(Edge::getForeignKey)
        .anyMatch(
            key ->
                key.onUpdate() == ReferentialAction.CASCADE
                    && key.childColumnIds().contains(column.id()));
  }

  private static boolean isForeignKeyColumn(TableSchema table, Column column) {
    return table.getParentEdges().stream()
        .anyMatch(edge -> edge.getForeignKey().childColumnIds().contains(column.id()));
  }
}
