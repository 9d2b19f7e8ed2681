package io.kindb.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An index of one catalog version, with the encoding of its entries. */
public final class IndexSchema {
  private final Index index;
  private final KeyCodec keyCodec;

  IndexSchema(Table table, Index index, int partitionCount) {
    this.index = index;
    List<Column> columns = index.columnIds().stream().map(table.columns()::get).toList();
    boolean local =
        index.kind() == Index.Kind.LOCAL
            || (index.kind() == Index.Kind.SECONDARY
                && columns.getFirst().type().dataType().hasFewValues());
    keyCodec =
        new KeyCodec(
            index.id(), columns, index.kind() != Index.Kind.REVERSE, local, partitionCount);
  }

  public Index getIndex() {
    return index;
  }

  public boolean isUnique() {
    return index.kind() == Index.Kind.UNIQUE;
  }

  public KeyCodec getKeyCodec() {
    return keyCodec;
  }

  /** Returns the entry that {@code row} has in this index, or null if it has none. */
  public byte @Nullable [] computeEntryKey(Row row) {
    byte[] prefix = keyCodec.encodePrefix(keyCodec.extractValues(row.values()));
    if (prefix == null) {
      return null;
    }
    if (Keys.getPartitionId(prefix) == KeyCodec.ANY_PARTITION) {
      prefix = Keys.replaceHeader(prefix, Keys.getPartitionId(row.key()), index.id());
    }
    return Keys.createEntryKey(prefix, row.key(), keyCodec.computeReferenceId(row));
  }

  /** Confirms an entry at its row (I1): returns whether {@code row} still holds that reference. */
  public boolean confirmEntry(byte[] entryKey, Row row) {
    return confirmReference(Keys.getReferenceId(entryKey), row);
  }

  public boolean confirmReference(long referenceId, Row row) {
    return referenceId == keyCodec.computeReferenceId(row);
  }
}
