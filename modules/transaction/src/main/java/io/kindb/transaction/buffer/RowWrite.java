package io.kindb.transaction.buffer;

import io.kindb.catalog.BackfillMark;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import java.util.Arrays;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A write that a statement or a referential action has asked for, before it is buffered. */
public sealed interface RowWrite {
  TableSchema table();

  /** Returns the key of the row that the write finds, or for an insert the key that it takes. */
  byte[] getKey();

  /** Returns the row that the write replaces, if it has read one. */
  default @Nullable Row getOldRow() {
    return switch (this) {
      case Put put -> put.oldRow();
      case Delete delete -> delete.row();

      case BlindDelete _ -> null;
    };
  }

  /** Stores {@code row}. It is an insert if {@code oldRow} is null. */
  record Put(TableSchema table, @Nullable Row oldRow, Row row, byte[] payload) implements RowWrite {
    @Override
    public byte[] getKey() {
      return oldRow == null ? row.key() : oldRow.key();
    }

    /** Returns this write with {@code mark} in its payload. */
    public Put withBackfillMark(BackfillMark mark) {
      return new Put(table, oldRow, row, table.getRowCodec().encodeBackfilledPayload(row, mark));
    }

    /** Returns this write, or throws as {@link TableSchema#checkIndexValues}. Thread-safe. */
    public Put checkIndexValues() {
      if (changesIndexedColumn()) {
        table.checkIndexValues(row.values());
      }
      return this;
    }

    /** Returns the work of {@link #checkIndexValues}. */
    public long estimateKeyWork() {
      return changesIndexedColumn() ? table.estimateKeyWork(row) : 0;
    }

    private boolean changesIndexedColumn() {
      return oldRow == null
          || !Arrays.equals(oldRow.key(), row.key())
          || !Arrays.equals(oldRow.columnStamps(), row.columnStamps());
    }

    public boolean changesPrimaryKey() {
      return oldRow != null && oldRow.creationStamp() != row.creationStamp();
    }
  }

  record Delete(TableSchema table, Row row) implements RowWrite {
    @Override
    public byte[] getKey() {
      return row.key();
    }
  }

  record BlindDelete(TableSchema table, byte[] key) implements RowWrite {
    @Override
    public byte[] getKey() {
      return key;
    }
  }

  /**
   * Returns the write of ON DELETE SET NULL. As in a cascade step, no limit on a row or index entry
   * can refuse it (I9).
   */
  static Put createSetNull(
      TableSchema table, Row oldRow, @Nullable Object[] values, RandomGenerator random) {
    Row row = table.updateRowWithoutLimits(oldRow, values, Row.generateStamp(random));
    return new Put(table, oldRow, row, table.getRowCodec().encodePayloadWithoutLimit(row));
  }

  static Put createInsertOfAnySize(
      TableSchema table, @Nullable Object[] values, RandomGenerator random) {
    return createUncheckedInsertOfAnySize(table, values, random).checkIndexValues();
  }

  /** The caller must call {@link Put#checkIndexValues}. */
  static Put createUncheckedInsertOfAnySize(
      TableSchema table, @Nullable Object[] values, RandomGenerator random) {
    Row row = table.createUncheckedRow(values, Row.generateStamp(random));
    return new Put(table, null, row, table.getRowCodec().encodePayloadWithoutLimit(row));
  }

  /** Returns the write that gives {@code oldRow}, or else a new row, these values. */
  static Put createPut(
      TableSchema table, @Nullable Row oldRow, @Nullable Object[] values, RandomGenerator random) {
    return createUncheckedPut(table, oldRow, values, random).checkIndexValues();
  }

  /** The caller must call {@link Put#checkIndexValues}. */
  static Put createUncheckedPut(
      TableSchema table, @Nullable Row oldRow, @Nullable Object[] values, RandomGenerator random) {
    return createUncheckedPut(table, oldRow, values, Set.of(), random);
  }

  /** As above. See {@link TableSchema#updateRowWithoutLimits} for {@code assignedColumnIds}. */
  static Put createUncheckedPut(
      TableSchema table,
      @Nullable Row oldRow,
      @Nullable Object[] values,
      Set<Integer> assignedColumnIds,
      RandomGenerator random) {
    KeyCodec keyCodec = table.getPrimaryKeyCodec();
    long stamp = Row.generateStamp(random);
    Row row =
        oldRow != null
                && Arrays.equals(
                    oldRow.key(), keyCodec.encodePrefix(keyCodec.extractValues(values)))
            ? table.updateRowWithoutLimits(oldRow, values, assignedColumnIds, stamp)
            : oldRow == null
                ? table.createUncheckedRow(values, stamp)
                : table.moveRow(oldRow, values, stamp);
    return new Put(table, oldRow, row, table.getRowCodec().encodePayload(row));
  }
}
