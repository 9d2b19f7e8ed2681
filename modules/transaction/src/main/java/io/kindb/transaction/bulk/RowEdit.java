package io.kindb.transaction.bulk;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The insert, update or delete of one row, as another database has performed it. Values are indexed
 * by column id.
 *
 * @param identityColumnIds the columns of {@code oldValues} that select the row. They are equal for
 *     all edits of a table
 * @param oldValues null for an insert
 * @param newValues null for a delete. In an update they may be {@link #UNCHANGED}, as a hidden key
 *     must be
 */
public record RowEdit(
    TableSchema table,
    List<Integer> identityColumnIds,
    @Nullable Object @Nullable [] oldValues,
    @Nullable Object @Nullable [] newValues) {
  public static final Object UNCHANGED = new Object();

  /** If false, finding the old row takes a scan of the table. */
  boolean hasKeyIdentity() {
    return identityColumnIds.containsAll(table.getTable().primaryKeyColumnIds());
  }

  byte[] encodeKey(@Nullable Object[] values) {
    KeyCodec codec = table.getPrimaryKeyCodec();
    return requireNonNull(codec.encodePrefix(codec.extractValues(values)), "null in a primary key");
  }

  /** Returns bytes that are equal for the rows of this table that have the same identity. */
  byte[] encodeIdentity(@Nullable Object[] values) {
    var writer = new ByteWriter();
    writer.writeInt(table.getId());
    for (int columnId : identityColumnIds) {
      Object value = values[columnId];
      writer.writeBoolean(value != null);
      if (value != null) {
        ValueCodec.writeValue(
            writer, table.getTable().columns().get(columnId).type().dataType(), value);
      }
    }
    return writer.toByteArray();
  }

  /** Returns {@code newValues}, with the unchanged ones taken from {@code previousValues}. */
  @Nullable Object[] mergeValues(@Nullable Object @Nullable [] previousValues) {
    @Nullable Object[] values = requireNonNull(newValues).clone();
    for (int columnId = 0; columnId < values.length; columnId++) {
      if (UNCHANGED.equals(values[columnId])) {
        values[columnId] = previousValues == null ? null : previousValues[columnId];
      }
    }
    table
        .getGeneratedValues()
        .updateValues(previousValues == null ? values : previousValues, values);
    return values;
  }
}
