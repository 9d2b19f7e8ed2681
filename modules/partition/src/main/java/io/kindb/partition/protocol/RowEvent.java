package io.kindb.partition.protocol;

import io.kindb.catalog.Column;
import io.kindb.catalog.Table;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one statement of a transaction has done to one row of a published table. The transaction's
 * {@link Write}s have only its net effect, from which a change stream cannot tell the order of the
 * statements, a row's earlier values, or that a row has a new primary key.
 *
 * @param step increases with the transaction's statements and the expansions of their cascades. A
 *     row has at most one event in each
 * @param position orders the events of a step
 * @param oldKey the previous key, if an update has changed it
 * @param payload the new row, unless that is the one that the transaction stores at {@code key}
 * @param oldValue the stored row, if the transaction has since discarded the table, whose rows it
 *     then does not write. Also the old row of an event with {@link Target#columns}
 * @param discardedTable the last definition of such a table, in its first event
 * @param target null unless the transaction has since renamed or discarded the table, or changed
 *     its publications or columns
 */
public record RowEvent(
    int step,
    int position,
    Kind kind,
    byte[] key,
    byte @Nullable [] oldKey,
    byte @Nullable [] payload,
    byte @Nullable [] oldValue,
    @Nullable Table discardedTable,
    @Nullable Target target) {
  /** The numbers, flags and lengths of an event or of a target. */
  private static final int FIXED_BYTES = 28;

  private static final Codec<Table> TABLE_CODEC = RecordCodec.create(Table.class);

  /** The operation. */
  public enum Kind {
    @Tag(0)
    INSERT,
    @Tag(1)
    UPDATE,
    @Tag(2)
    DELETE
  }

  /** A column, with its name at the time of an event. */
  public record NamedColumn(int id, String name) {
    public static NamedColumn of(Column column) {
      return new NamedColumn(column.id(), column.name());
    }
  }

  /**
   * The table's name at the time of an event, and the publications that had its operation.
   *
   * @param absentColumnIds the columns that were added later without a default. A subscriber would
   *     take their NULL for a value that the statement has written
   * @param columns those at the time of the event, if whole rows identify the table's rows and one
   *     of the columns has since been dropped. Otherwise empty
   */
  public record Target(
      String schemaName,
      String tableName,
      List<Integer> publicationIds,
      List<Integer> absentColumnIds,
      List<NamedColumn> columns) {
    private int computeSizeBytes() {
      return FIXED_BYTES
          + (schemaName + tableName).getBytes(StandardCharsets.UTF_8).length
          + Long.BYTES * (publicationIds.size() + absentColumnIds.size())
          + columns.stream()
              .mapToInt(column -> Long.BYTES + column.name.getBytes(StandardCharsets.UTF_8).length)
              .sum();
    }
  }

  /** Returns an event of a transaction that only inserts rows. */
  public static RowEvent createInsert(int position, byte[] key) {
    return new RowEvent(0, position, Kind.INSERT, key, null, null, null, null, null);
  }

  /** Returns a lookup key for the uses of {@code key} within one step. */
  public static byte[] qualifyKey(int step, byte[] key) {
    return ByteBuffer.allocate(key.length + Integer.BYTES).put(key).putInt(step).array();
  }

  /** Returns whether the rows of this event have values that no stored row keeps. */
  public boolean hasDroppedColumns() {
    return target != null && !target.columns.isEmpty();
  }

  /** Returns an upper bound of the encoded size. */
  public int computeSizeBytes() {
    return FIXED_BYTES
        + key.length
        + (oldKey == null ? 0 : oldKey.length)
        + (payload == null ? 0 : payload.length)
        + (oldValue == null ? 0 : oldValue.length)
        + (discardedTable == null ? 0 : computeTableBytes(discardedTable))
        + (target == null ? 0 : target.computeSizeBytes());
  }

  private static int computeTableBytes(Table table) {
    var writer = new ByteWriter();
    TABLE_CODEC.write(writer, table);
    return writer.getSize();
  }
}
