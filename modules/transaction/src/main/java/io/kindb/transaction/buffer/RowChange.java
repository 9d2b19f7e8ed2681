package io.kindb.transaction.buffer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a {@link WriteBuffer}: the state of a row key after a write.
 *
 * @param base the committed row that the transaction replaces; null if the key is assumed to be
 *     free, or after a blind delete
 * @param row the current row, or null if it is deleted
 * @param rekeyed whether a primary-key update moved a row to or from this key
 * @param originKey for a row that primary-key updates have moved here, its key before the first
 * @param keptForeignKeyIds for a row that this change moves here, the unvalidated foreign keys
 *     whose references are still those of the committed row
 * @param cascaded whether a referential action deleted the row, which the statement did not name
 * @param statementNumber the statement that caused the change; for an expanded cascade, its delete
 * @param position the index of this change in the buffer
 * @param previous the preceding change of the same key
 */
public record RowChange(
    Kind kind,
    int tableId,
    byte[] key,
    @Nullable Row base,
    @Nullable Row row,
    byte @Nullable [] payload,
    boolean rekeyed,
    byte @Nullable [] originKey,
    List<Integer> keptForeignKeyIds,
    boolean cascaded,
    int statementNumber,
    int position,
    @Nullable RowChange previous) {
  /** What the commit does with the key. */
  public enum Kind {
    PUT,

    /** The row becomes a tombstone, which deletes or nulls its children after the commit. */
    DELETE,
    /** As {@link #DELETE}, for a row that was not read. */
    BLIND_DELETE,
    /** The row is removed, and the transaction itself changes its children. */
    REMOVE;

    public boolean createsTombstone() {
      return this == DELETE || this == BLIND_DELETE;
    }
  }

  /** Returns the row that the key had before this change. */
  public @Nullable Row getOldRow() {
    return previous == null ? base : previous.row;
  }

  /**
   * Returns the change, this one or an earlier one of its key, that deleted or moved {@code
   * oldRow}.
   */
  public @Nullable RowChange findRemoval(Row oldRow) {
    for (RowChange change = this;
        change != null && !oldRow.isSameRow(change.row);
        change = change.previous) {
      if (oldRow.isSameRow(change.getOldRow())) {
        return change;
      }
    }
    return null;
  }

  /**
   * Returns whether this PUT's value differs from that of {@code base} or, without one, from NULL.
   */
  public boolean writesColumn(int columnId) {
    return !Objects.deepEquals(
        requireNonNull(row).values()[columnId], base == null ? null : base.values()[columnId]);
  }

  /** Returns this change with other contents, at the same position of the buffer. */
  RowChange withContents(
      Kind newKind,
      @Nullable Row newBase,
      @Nullable Row newRow,
      byte @Nullable [] newPayload,
      @Nullable RowChange newPrevious) {
    return new RowChange(
        newKind,
        tableId,
        key,
        newBase,
        newRow,
        newPayload,
        rekeyed,
        originKey,
        keptForeignKeyIds,
        cascaded,
        statementNumber,
        position,
        newPrevious);
  }
}
