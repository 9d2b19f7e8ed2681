package io.kindb.control.stream;

import io.kindb.catalog.Column;
import io.kindb.catalog.DataType;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.StreamProperties.TableName;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.RowEvent;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the changes of a {@link JoinedTransaction} fit one schema of a subscriber, which can run no
 * DDL between them. A renamed table has its last names throughout. A subscriber gets a new column
 * or a wider type first, and loses a dropped column last.
 */
final class JoinedTables {
  private static final Set<DataType> INTEGER_TYPES =
      EnumSet.of(DataType.SMALLINT, DataType.INTEGER, DataType.BIGINT);

  private static final class History {
    TableSchema table;
    RowEvent.@Nullable Target target;
    TableName name;
    boolean isRenamed;

    /** Whether it was truncated or rewritten. Its last definition then cannot decode all rows. */
    boolean isReplaced;

    History(TableSchema table, TableName name) {
      this.table = table;
      this.name = name;
    }
  }

  private final Map<Integer, History> historiesByOid = new HashMap<>();
  private final Map<TableName, Integer> oidsByName = new HashMap<>();

  /** Throws as {@link #addChange} does. */
  void addTruncation(TableSchema table) {
    TableName name =
        Objects.requireNonNullElse(
            table.getTable().streamProperties().truncationName(), TableName.of(table.getTable()));
    addDefinition(table, /* target= */ null, name, /* isTruncation= */ true);
  }

  /**
   * Returns whether its table was rewritten since the previous change or TRUNCATE. Throws SQLSTATE
   * 0A000 if no schema of a subscriber fits both.
   */
  boolean addChange(Change change) {
    return addDefinition(
        change.table(),
        change.target(),
        getTableName(change.table(), change.target()),
        /* isTruncation= */ false);
  }

  Change applyLastNames(Change change) {
    History history =
        Objects.requireNonNull(historiesByOid.get(change.table().getTable().getOid()));
    return history.isRenamed ? applyDefinition(change, history.table, history.target) : change;
  }

  /**
   * A rename releases delayed deletes into the next transaction, with their old names. This gives
   * them the names with which its {@code changes} write their table. Without such a write, they get
   * those of {@code schema} if another table is written under a name that {@code previousSchema}
   * lacks, so that the consumer needs the rename anyway.
   */
  static void renameDelayedDeletes(List<Change> changes, Schema previousSchema, Schema schema) {
    if (changes.stream().allMatch(change -> change.lsn() == 0)) {
      return;
    }
    var writesByTableId = new HashMap<Integer, Change>();
    changes.stream()
        .filter(change -> change.lsn() == 0)
        .forEach(change -> writesByTableId.putIfAbsent(change.table().getId(), change));
    boolean hasNewName =
        writesByTableId.values().stream()
            .anyMatch(
                write ->
                    hasOtherNames(write, previousSchema.findTable(write.table().getId()), null));
    changes.replaceAll(
        change -> {
          if (change.lsn() == 0) {
            return change;
          }
          int tableId = change.table().getId();
          Change write = writesByTableId.get(tableId);
          TableSchema table =
              write != null ? write.table() : hasNewName ? schema.findTable(tableId) : null;
          RowEvent.Target target = write == null ? null : write.target();
          return table != null && hasOtherNames(change, table, target)
              ? applyDefinition(change, table, target)
              : change;
        });
  }

  private static boolean hasOtherNames(
      Change change, @Nullable TableSchema table, RowEvent.@Nullable Target target) {
    return table != null
        && table.getTable().isVisible()
        && !(getTableName(change.table(), change.target()).equals(getTableName(table, target))
            && hasSameColumnNames(change.table(), table));
  }

  private static TableName getTableName(TableSchema table, RowEvent.@Nullable Target target) {
    return target == null
        ? TableName.of(table.getTable())
        : new TableName(target.schemaName(), target.tableName());
  }

  private static Change applyDefinition(
      Change change, TableSchema table, RowEvent.@Nullable Target target) {
    return new Change(
        table,
        change.oldKey(),
        change.oldValue(),
        change.key(),
        change.newValue(),
        change.step(),
        target,
        change.lsn());
  }

  private static boolean hasSameColumnNames(TableSchema earlier, TableSchema later) {
    return earlier.equals(later)
        || matchesAllColumns(earlier.getTable(), later.getTable(), JoinedTables::hasSameName);
  }

  private boolean addDefinition(
      TableSchema table, RowEvent.@Nullable Target target, TableName name, boolean isTruncation) {
    int oid = table.getTable().getOid();
    if (oidsByName.computeIfAbsent(name, _ -> oid) != oid) {
      throw createError("two tables named \"%s\"".formatted(name.name()));
    }
    History history = historiesByOid.computeIfAbsent(oid, _ -> new History(table, name));
    Table earlier = history.table.getTable();
    Table later = table.getTable();
    boolean hasNewStorage = earlier.id() != later.id();
    if (hasNewStorage && !matchesAllColumns(earlier, later, JoinedTables::isConvertible)) {
      throw createError("two types of a column of \"%s\"".formatted(name.name()));
    }
    history.isReplaced |= hasNewStorage || isTruncation;
    history.isRenamed |= !name.equals(history.name) || !hasSameColumnNames(history.table, table);
    if (history.isReplaced && history.isRenamed) {
      throw createError("both a rename and a rewrite or TRUNCATE of \"%s\"".formatted(name.name()));
    }
    history.table = table;
    history.target = target;
    history.name = name;
    return hasNewStorage;
  }

  private static boolean matchesAllColumns(
      Table earlier, Table later, BiPredicate<Column, Column> condition) {
    return earlier.columns().stream()
        .filter(Column::isTransferred)
        .allMatch(
            column ->
                later.columns().stream()
                    .filter(Column::isTransferred)
                    .allMatch(other -> condition.test(column, other)));
  }

  private static boolean hasSameName(Column earlier, Column later) {
    return (earlier.id() == later.id()) == earlier.name().equals(later.name());
  }

  /** Any other change of type may have converted the values with an unknown expression. */
  private static boolean isConvertible(Column earlier, Column later) {
    DataType earlierType = earlier.type().dataType();
    DataType laterType = later.type().dataType();
    return !earlier.name().equals(later.name())
        || earlierType == laterType
        || (INTEGER_TYPES.contains(earlierType) && INTEGER_TYPES.contains(laterType))
        || (earlierType == DataType.VARCHAR && laterType == DataType.TEXT)
        || (earlierType == DataType.TEXT && laterType == DataType.VARCHAR);
  }

  private static SqlException createError(String description) {
    return SqlException.createUnsupported(
            "sending %s in one transaction with the rest of a cascade".formatted(description))
        .withField(
            SqlException.Field.HINT,
            "Until the slot has passed the cascade, connect with options='-c kindb.stream_order=commit'."
                + " A deleted row then precedes its children.");
  }
}
