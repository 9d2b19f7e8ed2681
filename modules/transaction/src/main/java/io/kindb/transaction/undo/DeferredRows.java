package io.kindb.transaction.undo;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.transaction.constraint.Edges;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The rows of one level that reference a table of the same level. They wait in memory to be sorted.
 */
final class DeferredRows {
  private static final int HEAP_BYTES_PER_ROW = 240;

  /** The keys are hashed: a collision only adds a dependency. */
  private record Node(UndoItem item, long[] ownKeyHashes, long[] parentKeyHashes) {}

  private final Schema schema;
  private final Set<Integer> tableIds;
  private final List<Node> nodes = new ArrayList<>();
  private long heapBytes;

  DeferredRows(Schema schema, Set<Integer> tableIds) {
    this.schema = schema;
    this.tableIds = tableIds;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** Returns false if {@code item} depends on no row of the level. */
  boolean tryAddItem(UndoItem item) {
    TableSchema table = schema.findTable(item.change().tableId());
    if (table == null
        || !(item.change() instanceof DeletePage.DeletedRow(byte[] key, byte[] storedValue))
        || storedValue.length == 0
        || table.getParentEdges().stream().noneMatch(this::staysInLevel)) {
      return false;
    }
    Row row = table.getRowCodec().decodeRow(key, storedValue);
    long[] parentKeyHashes =
        table.getParentEdges().stream()
            .filter(this::staysInLevel)
            .map(edge -> Edges.computeParentKey(edge, row))
            .filter(Objects::nonNull)
            .mapToLong(Keys::computeHash)
            .toArray();
    if (parentKeyHashes.length == 0) {
      return false;
    }
    long[] ownKeyHashes =
        Edges.listReferencedKeys(table, row).stream().mapToLong(Keys::computeHash).toArray();
    nodes.add(new Node(item, ownKeyHashes, parentKeyHashes));
    heapBytes += HEAP_BYTES_PER_ROW + item.change().computeSizeBytes();
    return true;
  }

  /** Returns single rows and cycles of rows, each after its parents. May run on a worker thread. */
  List<List<UndoItem>> sortUnits() {
    var indexesByKeyHash = new Long2IntOpenHashMap(nodes.size());
    indexesByKeyHash.defaultReturnValue(-1);
    for (int index = 0; index < nodes.size(); index++) {
      for (long keyHash : nodes.get(index).ownKeyHashes) {
        indexesByKeyHash.putIfAbsent(keyHash, index);
      }
    }
    int[][] dependencies =
        nodes.stream()
            .map(
                node ->
                    Arrays.stream(node.parentKeyHashes)
                        .mapToInt(indexesByKeyHash::get)
                        .filter(index -> index >= 0)
                        .toArray())
            .toArray(int[][]::new);
    return StrongComponents.sortComponents(dependencies).stream()
        .map(
            component -> Arrays.stream(component).mapToObj(index -> nodes.get(index).item).toList())
        .toList();
  }

  private boolean staysInLevel(Edge edge) {
    return tableIds.contains(edge.getParent().getId());
  }
}
