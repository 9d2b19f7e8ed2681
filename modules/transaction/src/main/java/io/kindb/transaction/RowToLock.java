package io.kindb.transaction;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowLockMode;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A row that a statement has read, with the mode in which to lock it. */
public record RowToLock(TableSchema table, Row row, RowLockMode mode) {
  /** Returns the lock of an update that gives {@code row} these values. */
  public static RowToLock forUpdate(TableSchema table, Row row, @Nullable Object[] values) {
    boolean changesKey = changesUniqueKey(table, row.values(), values);
    return new RowToLock(table, row, changesKey ? RowLockMode.KEY_UPDATE : RowLockMode.UPDATE);
  }

  /**
   * Returns whether {@code newest} is a version of {@code row} with the same primary key and UNIQUE
   * values, which a key-share lock under REPEATABLE READ requires.
   */
  public static boolean hasSameIdentity(TableSchema table, Row row, @Nullable Row newest) {
    return newest != null
        && newest.creationStamp() == row.creationStamp()
        && !changesUniqueKey(table, row.values(), newest.values());
  }

  /** Returns whether two versions of a row differ in a primary-key or UNIQUE column. */
  public static boolean changesUniqueKey(
      TableSchema table, @Nullable Object[] oldValues, @Nullable Object[] newValues) {
    return hasUniqueColumn(table, id -> !Objects.deepEquals(oldValues[id], newValues[id]));
  }

  /**
   * Returns whether {@code predicate} holds for the id of a column in a key that a foreign key
   * could reference.
   */
  public static boolean hasUniqueColumn(TableSchema table, Predicate<Integer> predicate) {
    for (IndexSchema index : table.getIndexes()) {
      if (index.isUnique()
          && index.getIndex().isPlain()
          && index.getIndex().columnIds().stream().anyMatch(predicate)) {
        return true;
      }
    }
    return table.getTable().primaryKeyColumnIds().stream().anyMatch(predicate);
  }
}
