package io.kindb.storage.table;

import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The store's table files at one moment. Of two that hold a key, the earlier has the newer entry.
 */
final class TableVersion {
  /** {@code file} is null if only RocksDB can read it. The keys are inclusive bounds. */
  record Table(
      @Nullable TableFile file,
      byte[] firstKey,
      byte[] lastKey,
      int firstGroupId,
      int lastGroupId) {
    Table(@Nullable TableFile file, byte[] firstKey, byte[] lastKey) {
      this(file, firstKey, lastKey, Storage.getGroupId(firstKey), Storage.getGroupId(lastKey));
    }

    /** The inclusive range starts in {@code groupId}, which the table overlaps. */
    boolean overlapsRange(int groupId, byte[] startKey, byte[] endKey) {
      return (groupId > firstGroupId || Bytes.ORDER.compare(endKey, firstKey) >= 0)
          && (groupId < lastGroupId || Bytes.ORDER.compare(startKey, lastKey) <= 0);
    }
  }

  private final List<Table> tables;
  private final Map<Integer, Table[]> tablesByGroupId = new ConcurrentHashMap<>();

  TableVersion(List<Table> tables) {
    this.tables = tables;
  }

  /** Returns the tables that overlap a group, in order. */
  Table[] findTables(int groupId) {
    Table[] found = tablesByGroupId.get(groupId);
    if (found == null) {
      found =
          tables.stream()
              .filter(table -> table.firstGroupId <= groupId && groupId <= table.lastGroupId)
              .toArray(Table[]::new);
      tablesByGroupId.put(groupId, found);
    }
    return found;
  }
}
