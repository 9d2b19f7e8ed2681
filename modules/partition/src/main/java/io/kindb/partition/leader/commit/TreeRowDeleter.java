package io.kindb.partition.leader.commit;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Write;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the {@link Write.DeleteTreeRow}s of one prepare. */
final class TreeRowDeleter {
  /** The gateway knows the size of neither the rows nor their entries. Larger ones take steps. */
  private static final int MAX_BYTES = 1 << 20;

  private final Schema schema;
  private final PendingMutation pending;
  private long entryBytes;

  TreeRowDeleter(Schema schema, PendingMutation pending) {
    this.schema = schema;
    this.pending = pending;
  }

  /** Returns whether the commit of a tree has read too much of it. */
  static boolean exceedsRowLimit(PendingMutation pending) {
    return pending.getRowBytes() > MAX_BYTES;
  }

  /** Adds the removal of the row and of its other entries to the mutation, or returns a refusal. */
  @Nullable AbortReason addDelete(Write.DeleteTreeRow delete) {
    byte[] key = delete.key();
    TableSchema table = schema.getTable(Keys.getRelationId(key));
    byte[] storedValue =
        requireNonNull(pending.readRow(key), "DeleteTreeRow without a RowLive condition");
    Row row = table.getRowCodec().decodeRow(key, storedValue);
    if (!delete.isRoot() && !confirmEntry(table, row, delete.entryKeys().getFirst())) {
      return AbortReason.ROW_CHANGED;
    }
    List<Write> writes = pending.getMutation().writes();
    writes.add(new Write.RemoveRow(key));
    for (IndexSchema index : table.getIndexes()) {
      for (byte[] entryKey : pending.getEntryKeys(index, row)) {
        if (delete.entryKeys().stream().noneMatch(removed -> Arrays.equals(removed, entryKey))) {
          writes.add(new Write.RemoveEntry(entryKey));
          entryBytes += entryKey.length;
        }
      }
    }
    return entryBytes > MAX_BYTES || pending.hasEntryMisses() ? AbortReason.OVERLOADED : null;
  }

  private static boolean confirmEntry(TableSchema table, Row row, byte[] entryKey) {
    return table
        .getIndex(Keys.getRelationId(entryKey))
        .confirmReference(Keys.getReferenceId(entryKey), row);
  }
}
