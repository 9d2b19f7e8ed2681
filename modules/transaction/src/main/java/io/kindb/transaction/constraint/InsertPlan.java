package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.transaction.buffer.RowWrite;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commit of a transaction that only inserts into one table, built row by row without the write
 * buffer. It has the conditions that an optimistic {@link ConstraintChecker} would produce, and is
 * limited to the tables for which that checker reads nothing. It reports no violation: after a
 * failed condition, the rows of {@link #listWrites} go through the buffer and the checker.
 */
public final class InsertPlan {
  private final TableSchema table;
  private final CommitRequest request;
  private final Set<byte[]> parentKeys = KeyMap.createLookupSet();

  /** The hashes of the row keys and the UNIQUE keys. */
  private final LongOpenHashSet uniqueKeyHashes = new LongOpenHashSet(2);

  /** The hashes of the row keys, in the order of insertion. They are distinct. */
  private final LongArrayList rowKeyHashes = new LongArrayList(1);

  /** The row keys in the order of insertion, if the table is published and they have no events. */
  private @Nullable List<byte[]> publishedKeys;

  /** Requires {@link #supportsTable}. */
  public InsertPlan(Schema schema, TableSchema table) {
    this.table = table;
    publishedKeys = schema.isPublished(table) ? new ArrayList<>(1) : null;
    request = new CommitRequest(FenceTag.forTransaction(schema.getVersion()));
  }

  public static boolean supportsTable(Schema schema, TableSchema table, ChainMonitor chains) {
    for (Edge edge : table.getParentEdges()) {
      if (!isCheckedByOneCondition(edge)
          || schema.listExclusiveTableIds().contains(edge.getParent().getId())) {
        return false;
      }
    }
    for (Edge edge : table.getChildEdges()) {
      if (edge.allowsDanglingReferences()) {
        return false;
      }
    }
    return table.getTable().state() == ElementState.PUBLIC && !chains.isCyclic(schema, table);
  }

  /**
   * Adds the row of {@code insert}. Returns false if it belongs to another table or may repeat a
   * key of an earlier row; only {@link #listWrites} is valid after that.
   */
  public boolean addRow(RowWrite.Put insert) {
    Row row = insert.row();
    long rowKeyHash = Keys.computeHash(row.key());
    if (insert.table().getId() != table.getId()
        || !uniqueKeyHashes.add(rowKeyHash)
        || !addUniqueKeys(row)) {
      return false;
    }
    rowKeyHashes.add(rowKeyHash);
    if (publishedKeys != null) {
      publishedKeys.add(row.key());
    }
    RowConditions.addInsert(request, table, row, insert.payload());
    for (Edge edge : table.getParentEdges()) {
      byte[] parentKey = Edges.computeParentKey(edge, row);
      if (parentKey != null && parentKeys.add(parentKey)) {
        request.addCondition(
            RowConditions.createParentCondition(parentKey, Condition.ANY, RowLockMode.KEY_SHARE));
      }
    }
    return true;
  }

  /** Gives the request the order of its rows, once all are added. Only the first call counts. */
  public void addEvents() {
    if (publishedKeys != null && publishedKeys.size() > 1) {
      int position = 0;
      for (byte[] key : publishedKeys) {
        request.addEvent(key, RowEvent.createInsert(position++, key));
      }
    }
    publishedKeys = null;
  }

  public CommitRequest getRequest() {
    return request;
  }

  /**
   * Decodes the added rows, in the order of insertion. {@code memoryCheck} sees each, and may
   * throw.
   */
  public List<RowWrite> listWrites(Consumer<RowWrite> memoryCheck) {
    var putsByKeyHash = new Long2ObjectOpenHashMap<Write.PutRow>(rowKeyHashes.size());
    request.forEachWrite(
        write -> {
          if (write instanceof Write.PutRow put) {
            putsByKeyHash.put(Keys.computeHash(put.key()), put);
          }
        });
    var writes = new ArrayList<RowWrite>(rowKeyHashes.size());
    for (long keyHash : rowKeyHashes) {
      Write.PutRow put = requireNonNull(putsByKeyHash.get(keyHash));
      Row row =
          table.getRowCodec().decodeRow(put.key(), RowCodec.createStoredValue(0, put.payload()));
      writes.add(new RowWrite.Put(table, null, row, put.payload()));
      memoryCheck.accept(writes.getLast());
    }
    return writes;
  }

  /**
   * A blocking reference needs the ancestor check (I10), unless its parent can have no ancestor.
   */
  private static boolean isCheckedByOneCondition(Edge edge) {
    ForeignKey foreignKey = edge.getForeignKey();
    return edge.isEnforcedOnWrites()
        && foreignKey.referencesPrimaryKey()
        && !foreignKey.matchFull()
        && foreignKey.parentTableId() != foreignKey.childTableId()
        && !(edge.isBlockingForWriters()
            && edge.getParent().getParentEdges().stream().anyMatch(Edge::isCascadeForWriters));
  }

  /** Returns false if a UNIQUE key of {@code row} may be that of an earlier row. */
  private boolean addUniqueKeys(Row row) {
    for (IndexSchema index : table.getIndexes()) {
      byte[] uniqueKey = RowConditions.computeUniqueKey(index, row);
      if (uniqueKey != null) {
        if (!uniqueKeyHashes.add(Keys.computeHash(uniqueKey))) {
          return false;
        }
        request.addCondition(new Condition.NoEntries(uniqueKey, List.of()));
      }
    }
    return true;
  }
}
