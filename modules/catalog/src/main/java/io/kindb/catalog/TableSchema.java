package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A table of one catalog version: its encodings and its position in the constraint graph. */
public final class TableSchema {
  private final Table table;
  private final GeneratedValues generatedValues;
  private final KeyCodec primaryKeyCodec;
  private final List<IndexSchema> indexes;
  private final BitSet indexedColumnIds = new BitSet();
  private final BitSet keyColumnIds = new BitSet();
  private final BitSet referencingColumnIds = new BitSet();

  /** The columns of partial and expression indexes, which can tell 1.0 from 1.00. */
  private final BitSet exactColumnIds = new BitSet();

  private final boolean hasComputedKey;
  private final boolean hasUnpublishedColumn;

  // Filled in while the Schema is constructed, and constant afterwards.
  final List<Edge> childEdges = new ArrayList<>();
  final List<Edge> parentEdges = new ArrayList<>();
  RowCodec rowCodec;
  boolean reachesBlockingEdge;
  boolean reachesChangingEdge;
  boolean checksNetEffect;
  boolean hasMutableCheck;
  boolean belongsToSchemaWithTriggers;

  /** Computed on first use. Concurrent threads may each compute an equal one. */
  private volatile @Nullable KeySubtree keySubtree;

  TableSchema(Table table, int partitionCount) {
    this(table, partitionCount, IndexExpressions.Compiler.UNAVAILABLE);
  }

  TableSchema(Table table, int partitionCount, IndexExpressions.Compiler compiler) {
    this.table = table;
    rowCodec = new RowCodec(table.columns());
    generatedValues = new GeneratedValues(table, compiler);
    List<Column> keyColumns =
        table.primaryKeyColumnIds().stream().map(table.columns()::get).toList();
    primaryKeyCodec =
        new KeyCodec(
            table.id(),
            keyColumns,
            table.primaryKeyColumnIds(),
            null,
            false,
            KeyCodec.Placement.FIRST_COLUMN,
            partitionCount);
    indexes =
        table.indexes().stream()
            .map(index -> new IndexSchema(table, index, partitionCount, compiler))
            .toList();
    hasComputedKey = !table.indexes().stream().allMatch(Index::isPlain);
    hasUnpublishedColumn =
        table.columns().stream().anyMatch(column -> column.state() == ElementState.WRITE_ONLY);
    for (Index index : table.indexes()) {
      if (!index.isPlain()) {
        index.columnIds().forEach(exactColumnIds::set);
      }
      index.columnIds().forEach(indexedColumnIds::set);
      if (index.kind() == Index.Kind.UNIQUE || index.kind() == Index.Kind.REVERSE) {
        index.columnIds().forEach(keyColumnIds::set);
      }
      if (index.kind() == Index.Kind.REVERSE) {
        index.columnIds().forEach(referencingColumnIds::set);
      }
    }
  }

  public Table getTable() {
    return table;
  }

  public int getId() {
    return table.id();
  }

  public RowCodec getRowCodec() {
    return rowCodec;
  }

  public GeneratedValues getGeneratedValues() {
    return generatedValues;
  }

  public KeyCodec getPrimaryKeyCodec() {
    return primaryKeyCodec;
  }

  /** Returns the indexes in every state, reverse indexes included. */
  public List<IndexSchema> getIndexes() {
    return indexes;
  }

  public IndexSchema getIndex(int indexId) {
    return indexes.get(table.indexes().indexOf(table.getIndex(indexId)));
  }

  /** A reverse index that has no name of its own takes that of its foreign key. */
  public String getIndexName(IndexSchema index) {
    String name = index.getIndex().name();
    return parentEdges.stream()
        .filter(edge -> name.isEmpty() && edge.getReverseIndex().equals(index))
        .map(edge -> edge.getForeignKey().name())
        .findFirst()
        .orElse(name);
  }

  /** Returns the foreign keys that reference this table, in every state, oldest first. */
  public List<Edge> getChildEdges() {
    return childEdges;
  }

  /** Returns the foreign keys of this table, in every state, oldest first. */
  public List<Edge> getParentEdges() {
    return parentEdges;
  }

  /** Returns whether a delete from this table can reach a blocking edge, and so needs a probe. */
  public boolean reachesBlockingEdge() {
    return reachesBlockingEdge;
  }

  /**
   * Returns whether ON DELETE SET NULL can reach the table, and one of its CHECKs reads the time or
   * the session, so that a valid row can come to violate it.
   */
  public boolean hasMutableCheck() {
    return hasMutableCheck;
  }

  /**
   * Returns whether a delete from this table can reach an edge whose action is changing (I16), or
   * whose child a committing block has locked.
   */
  public boolean reachesChangingEdge() {
    return reachesChangingEdge;
  }

  /**
   * Returns whether a check of a block's buffered writes ignores the states between its statements.
   * That holds if the block has changed the table, whose constraints then did not apply throughout.
   * The block has carried out their referential actions itself.
   */
  public boolean checksNetEffect() {
    return checksNetEffect;
  }

  /** Returns whether any table has a trigger. Most statements look no further. */
  public boolean belongsToSchemaWithTriggers() {
    return belongsToSchemaWithTriggers;
  }

  /** Returns whether a column is being added: it is written, but not yet visible. */
  public boolean hasUnpublishedColumn() {
    return hasUnpublishedColumn;
  }

  /** Returns whether the column is in the primary key or in any index, whatever its state. */
  public boolean isIndexed(int columnId) {
    return indexedColumnIds.get(columnId) || table.primaryKeyColumnIds().contains(columnId);
  }

  /**
   * Returns a copy of {@code row} that has only the values of {@linkplain #isIndexed indexed}
   * columns.
   */
  public Row clearUnindexedValues(Row row) {
    @Nullable Object[] values = new Object[row.values().length];
    for (int id = 0; id < values.length; id++) {
      values[id] = isIndexed(id) ? row.values()[id] : null;
    }
    return new Row(
        row.key(),
        row.version(),
        row.keyStamp(),
        row.creationStamp(),
        row.columnStamps(),
        values,
        row.backfillStamp(),
        row.pendingTimestamps());
  }

  /** Returns the primary-key columns of {@code row} in a form that can be decoded. */
  public byte[] encodePrimaryKeyValues(Row row) {
    return table.encodePrimaryKeyValues(row);
  }

  /** Returns a new row. Its primary-key columns must not be null. */
  public Row createRow(@Nullable Object[] values, long stamp) {
    Row row = createUncheckedRow(values, stamp);
    checkIndexValues(values);
    return row;
  }

  /** As {@link #createRow}, for a caller that calls {@link #checkIndexValues} itself. */
  public Row createUncheckedRow(@Nullable Object[] values, long stamp) {
    byte[] key = requireNonNull(primaryKeyCodec.encodeRow(values), "null in a primary key");
    return new Row(key, 0, stamp, stamp, Row.NO_STAMPS, values);
  }

  /**
   * As {@link #createUncheckedRow}, for {@code row} under the new primary key in {@code values}.
   */
  public Row moveRow(Row row, @Nullable Object[] values, long stamp) {
    Row moved = createUncheckedRow(values, row.computeMovedStamp(stamp));
    long[] stamps = Row.NO_STAMPS;
    for (int id = 0; id < values.length; id++) {
      if (values[id] == null
          && (row.hasClearingStamp(id)
              || (referencingColumnIds.get(id) && row.values()[id] != null))) {
        stamps = stamps.length == 0 ? new long[values.length] : stamps;
        stamps[id] = Row.deriveClearingStamp(stamp);
      }
    }
    return new Row(moved.key(), 0, moved.keyStamp(), moved.creationStamp(), stamps, values);
  }

  /**
   * Returns {@code row} with new values and the same primary key. The key stamp of the result
   * differs from that of {@code row} exactly if the update conflicts with key-share locks.
   */
  public Row updateRow(Row row, @Nullable Object[] values, long stamp) {
    Row updated = updateRowWithoutLimits(row, values, stamp);
    if (!Arrays.equals(updated.columnStamps(), row.columnStamps())) {
      checkIndexValues(values);
    }
    return updated;
  }

  /** As {@link #updateRow}, for a cascade step, which must not fail (I9). */
  public Row updateRowWithoutLimits(Row row, @Nullable Object[] values, long stamp) {
    return updateRowWithoutLimits(row, values, Set.of(), stamp);
  }

  /** As above. A cleared reference in {@code assignedColumnIds} changes even if it stays NULL. */
  public Row updateRowWithoutLimits(
      Row row, @Nullable Object[] values, Set<Integer> assignedColumnIds, long stamp) {
    long[] stamps = row.columnStamps();
    long keyStamp = row.keyStamp();
    boolean hasNewStamp = false;
    int endId = Math.min(values.length, Math.max(stamps.length, indexedColumnIds.length()));
    for (int id = 0; id < endId; id++) {
      boolean isChanged =
          row.hasClearingStamp(id)
              ? values[id] != null || assignedColumnIds.contains(id)
              : indexedColumnIds.get(id) && !isSameKey(id, row.values()[id], values[id]);
      if (isChanged) {
        if (!hasNewStamp) {
          stamps = Arrays.copyOf(stamps, values.length);
          hasNewStamp = true;
        }
        // An uncommitted NULL may be that of this transaction's own delete.
        boolean clearsReference =
            values[id] == null
                && referencingColumnIds.get(id)
                && (row.values()[id] != null || row.version() == 0);
        stamps[id] = clearsReference ? Row.deriveClearingStamp(stamp) : stamp;
        keyStamp = keyColumnIds.get(id) ? stamp : keyStamp;
      }
    }
    if (!row.pendingTimestamps().isEmpty()) {
      // A staged index has these, so its entry changes even if the stored timestamp does not.
      stamps = Arrays.copyOf(stamps, values.length);
      for (int id : row.pendingTimestamps().keySet()) {
        stamps[id] = stamp;
      }
    }
    return new Row(row.key(), 0, keyStamp, row.creationStamp(), stamps, values);
  }

  /** Returns the {@linkplain IndexSchema#estimateKeyWork work} of all indexes. */
  public long estimateKeyWork(@Nullable Row row) {
    return hasComputedKey && row != null ? IndexSchema.estimateKeyWork(indexes, row.values()) : 0;
  }

  /**
   * Throws if an index's expression fails for {@code values}, and SQLSTATE 54000 if an entry would
   * be too large.
   */
  public void checkIndexValues(@Nullable Object[] values) {
    if (hasComputedKey || mayExceedKeySize(values)) {
      for (IndexSchema index : indexes) {
        if (index.getIndex().state().isWritable()) {
          try {
            index.checkValues(values);
          } catch (SqlException error) {
            throw attributeError(error, index.getIndex().name(), index.getIndex().state());
          }
        }
      }
    }
  }

  /**
   * Returns {@code error}, which arose in the expression of an index or CHECK. Unless that is
   * public, the error names it, so that the writer can wait for the outcome of the schema change.
   */
  public SqlException attributeError(SqlException error, String elementName, ElementState state) {
    return state == ElementState.PUBLIC
        ? error
        : error.withTable(table).withField(SqlException.Field.CONSTRAINT, elementName);
  }

  private boolean mayExceedKeySize(@Nullable Object[] values) {
    for (int id = indexedColumnIds.nextSetBit(0);
        id >= 0;
        id = indexedColumnIds.nextSetBit(id + 1)) {
      if (values[id] != null && !(values[id] instanceof Long || values[id] instanceof UUID)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether no index of the column can tell the two values apart. */
  public boolean isSameKey(int columnId, @Nullable Object first, @Nullable Object second) {
    if (first == null || second == null || first.equals(second)) {
      return Objects.equals(first, second);
    }
    return Arrays.equals(encodeKeyColumn(columnId, first), encodeKeyColumn(columnId, second));
  }

  private byte[] encodeKeyColumn(int columnId, Object value) {
    var writer = new ByteWriter(16);
    DataType type = table.columns().get(columnId).type().dataType();
    if (exactColumnIds.get(columnId)) {
      ValueCodec.writeValue(writer, type, value);
    } else {
      ValueCodec.writeKey(writer, type, value);
    }
    return writer.toByteArray();
  }

  /** Returns whether a tombstone in {@code table} may have children to delete or null. */
  public boolean hasCascadeSteps() {
    for (Edge edge : getChildEdges()) {
      if (edge.getDeleteBehavior().changesChildren()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the tables whose rows a deleted row of this table can remove as key ranges. */
  public KeySubtree getKeySubtree() {
    KeySubtree subtree = keySubtree;
    if (subtree == null) {
      subtree = new KeySubtree(this);
      keySubtree = subtree;
    }
    return subtree;
  }
}
