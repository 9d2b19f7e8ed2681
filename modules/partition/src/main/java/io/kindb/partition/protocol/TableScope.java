package io.kindb.partition.protocol;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Since;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a transaction changes, or that a global snapshot may read. Its barrier delays
 * only the transactions whose scopes overlap its own. Where it is null, it has all tables.
 *
 * @param tableIds the tables that are written, or read; ascending
 * @param cascadeTableIds the tables in which a delete starts a cascade, or from which a cascade can
 *     reach one that is read; ascending
 */
@Since(7)
public record TableScope(int[] tableIds, int[] cascadeTableIds) {
  public static final TableScope EMPTY = new Builder().build();

  /**
   * Returns the scope of a reader of {@code tableIds}.
   *
   * @param schemas the catalog versions whose cascades may be running
   */
  public static TableScope forReader(IntSortedSet tableIds, List<Schema> schemas) {
    var ancestorIds = new IntRBTreeSet();
    var unvisitedIds = new IntArrayList(tableIds);
    while (!unvisitedIds.isEmpty()) {
      int tableId = unvisitedIds.popInt();
      for (Schema schema : schemas) {
        TableSchema table = schema.findTable(tableId);
        for (Edge edge : table == null ? List.<Edge>of() : table.getParentEdges()) {
          if (ancestorIds.add(edge.getParent().getId())) {
            unvisitedIds.add(edge.getParent().getId());
          }
        }
      }
    }
    return new TableScope(tableIds.toIntArray(), ancestorIds.toIntArray());
  }

  /** Returns the scope of a transaction with {@code writes}. */
  public static TableScope forWrites(List<Write> writes) {
    var builder = new Builder();
    writes.forEach(builder::addWrite);
    return builder.build();
  }

  /** Returns the scope of the deletes of the rows {@code keys}. */
  public static TableScope forDeletes(List<byte[]> keys) {
    return forWrites(keys.stream().<Write>map(Write.DeleteRow::new).toList());
  }

  public static boolean overlap(@Nullable TableScope first, @Nullable TableScope second) {
    return first == null
        || second == null
        || intersect(first.tableIds, second.tableIds)
        || intersect(first.cascadeTableIds, second.cascadeTableIds);
  }

  public static @Nullable TableScope merge(
      @Nullable TableScope first, @Nullable TableScope second) {
    return first == null || second == null
        ? null
        : new TableScope(
            mergeIds(first.tableIds, second.tableIds),
            mergeIds(first.cascadeTableIds, second.cascadeTableIds));
  }

  public boolean containsTable(int tableId) {
    return Arrays.binarySearch(tableIds, tableId) >= 0;
  }

  private static boolean intersect(int[] ids, int[] otherIds) {
    return Arrays.stream(ids).anyMatch(id -> Arrays.binarySearch(otherIds, id) >= 0);
  }

  private static int[] mergeIds(int[] ids, int[] otherIds) {
    return Arrays.equals(ids, otherIds)
        ? ids
        : IntStream.concat(Arrays.stream(ids), Arrays.stream(otherIds))
            .distinct()
            .sorted()
            .toArray();
  }

  /** Collects the scope of a transaction. An entry changes a result only together with its row. */
  public static final class Builder {
    private static final int[] NO_IDS = {};

    private int[] tableIds = NO_IDS;
    private int[] cascadeTableIds = NO_IDS;

    public void addWrite(Write write) {
      if (!(write instanceof Write.PutEntry || write instanceof Write.RemoveEntry)) {
        tableIds = addId(tableIds, Keys.getRelationId(write.key()));
      }
      if (write instanceof Write.DeleteRow) {
        cascadeTableIds = addId(cascadeTableIds, Keys.getRelationId(write.key()));
      }
    }

    public TableScope build() {
      return new TableScope(tableIds, cascadeTableIds);
    }

    private static int[] addId(int[] ids, int id) {
      if (Arrays.binarySearch(ids, id) >= 0) {
        return ids;
      }
      int[] newIds = Arrays.copyOf(ids, ids.length + 1);
      newIds[ids.length] = id;
      Arrays.sort(newIds);
      return newIds;
    }
  }
}
