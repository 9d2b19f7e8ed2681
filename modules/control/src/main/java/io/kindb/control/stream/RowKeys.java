package io.kindb.control.stream;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The keys of a row that constrain the order of changes. */
final class RowKeys {
  private RowKeys() {}

  /** Returns the primary key and the UNIQUE keys. */
  static List<byte[]> listOwnKeys(TableSchema table, Row row) {
    return listKeys(table, row, /* includesDeferrable= */ true);
  }

  /** Returns those of {@link #listOwnKeys} that a consumer checks at each row. */
  static List<byte[]> listImmediateKeys(TableSchema table, Row row) {
    return listKeys(table, row, /* includesDeferrable= */ false);
  }

  private static List<byte[]> listKeys(TableSchema table, Row row, boolean includesDeferrable) {
    var keys = new ArrayList<byte[]>(2);
    keys.add(row.key());
    for (IndexSchema index : table.getIndexes()) {
      byte[] key = Edges.findEnforcedKey(index, row);
      if (key != null && (includesDeferrable || !index.getIndex().isDeferrable())) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** Returns the keys that the row references, in the form of {@link #listOwnKeys}. */
  static List<byte[]> listParentKeys(TableSchema table, Row row) {
    var keys = new ArrayList<byte[]>(2);
    for (Edge edge : table.getParentEdges()) {
      byte[] key = Edges.computeParentKey(edge, row);
      if (key != null) {
        keys.add(key);
      }
    }
    return keys;
  }

  static List<byte[]> subtractKeys(List<byte[]> keys, List<byte[]> otherKeys) {
    return otherKeys.isEmpty()
        ? keys
        : keys.stream()
            .filter(key -> otherKeys.stream().noneMatch(other -> Arrays.equals(key, other)))
            .toList();
  }
}
