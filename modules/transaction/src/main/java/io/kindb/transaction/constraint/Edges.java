package io.kindb.transaction.constraint;

import io.kindb.catalog.Column;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keys and rules that are derived from foreign-key edges. */
public final class Edges {
  private Edges() {}

  /** Returns the UNIQUE index that the edge references, or null for the primary key. */
  public static @Nullable IndexSchema findParentIndex(Edge edge) {
    ForeignKey foreignKey = edge.getForeignKey();
    return foreignKey.referencesPrimaryKey()
        ? null
        : edge.getParent().getIndex(foreignKey.parentIndexId());
  }

  /**
   * Returns the row key, or the prefix in the referenced UNIQUE index, of the parent of {@code
   * child}. Returns null if a referencing column is NULL.
   */
  public static byte @Nullable [] computeParentKey(Edge edge, Row child) {
    return encodeParentKey(
        edge, edge.getReverseIndex().getKeyCodec().extractValues(child.values()));
  }

  /** Returns the prefix of the entry of {@code child}, or null if its reference has a NULL. */
  static byte @Nullable [] computeReferencePrefix(Edge edge, Row child) {
    KeyCodec codec = edge.getReverseIndex().getKeyCodec();
    return encodeWithoutNulls(codec, codec.extractValues(child.values()));
  }

  /** As {@link #computeParentKey}, for the values of the referencing columns. */
  static byte @Nullable [] encodeParentKey(Edge edge, @Nullable Object[] keyValues) {
    IndexSchema index = findParentIndex(edge);
    KeyCodec codec = index == null ? edge.getParent().getPrimaryKeyCodec() : index.getKeyCodec();
    return encodeWithoutNulls(codec, keyValues);
  }

  /** Returns the distinct parent keys by which other rows can reference {@code parent}. */
  public static List<byte[]> listReferencedKeys(TableSchema table, Row parent) {
    var keys = new ArrayList<byte[]>(1);
    for (Edge edge : table.getChildEdges()) {
      byte[] key = computeReferencedKey(edge, parent);
      if (key != null && keys.stream().noneMatch(other -> Arrays.equals(other, key))) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** Returns the key that the children of {@code parent} have as their parent key, or null. */
  static byte @Nullable [] computeReferencedKey(Edge edge, Row parent) {
    IndexSchema index = findParentIndex(edge);
    return index == null ? parent.key() : computeUniqueKey(index.getKeyCodec(), parent.values());
  }

  /**
   * Returns the prefix of the entries that reference {@code parent}, or null if its referenced key
   * has a NULL or equals that of {@code otherVersion}.
   */
  static byte @Nullable [] computeChangedPrefix(Edge edge, Row parent, @Nullable Row otherVersion) {
    byte[] prefix = edge.computeChildrenPrefix(parent.values());
    return otherVersion != null
            && Arrays.equals(prefix, edge.computeChildrenPrefix(otherVersion.values()))
        ? null
        : prefix;
  }

  /**
   * Returns whether an update changes a referenced key that has no NULL. As in PostgreSQL, an equal
   * value with another representation, such as 2.50 for 2.5, is a change.
   */
  public static boolean changesReferencedValues(Edge edge, Row oldRow, Row newRow) {
    boolean mayDiffer = false;
    for (int columnId : edge.getForeignKey().parentColumnIds()) {
      Object oldValue = oldRow.values()[columnId];
      if (oldValue == null) {
        return false;
      }
      mayDiffer |= !oldValue.equals(newRow.values()[columnId]);
    }
    return mayDiffer
        && !encodeReferencedValues(edge, oldRow).equals(encodeReferencedValues(edge, newRow));
  }

  /** Returns the exact representation of the values that {@code edge} references. */
  static ByteBuffer encodeReferencedValues(Edge edge, Row parent) {
    var writer = new ByteWriter(32);
    for (int columnId : edge.getForeignKey().parentColumnIds()) {
      Object value = parent.values()[columnId];
      writer.writeByte(value == null ? 0 : 1);
      if (value != null) {
        Column column = edge.getParent().getTable().columns().get(columnId);
        ValueCodec.writeValue(writer, column.type().dataType(), value);
      }
    }
    return ByteBuffer.wrap(writer.toByteArray());
  }

  /** Returns the key of a row in a unique key, or null if it has a NULL and so cannot conflict. */
  public static byte @Nullable [] computeUniqueKey(KeyCodec codec, @Nullable Object[] rowValues) {
    return codec.encodeUniqueKey(rowValues);
  }

  /**
   * Returns the key of {@code row} in a public UNIQUE index, or null. An old row may precede the
   * index, whose expression can then fail for it.
   */
  public static byte @Nullable [] findEnforcedKey(IndexSchema index, Row row) {
    if (!index.isUnique() || index.getIndex().state() != ElementState.PUBLIC || index.isStale()) {
      return null;
    }
    try {
      return computeUniqueKey(index.getKeyCodec(), row.values());
    } catch (SqlException _) {
      return null;
    }
  }

  /**
   * Returns whether a blocker's ancestor walk can reach a deleted row of {@code table} through a
   * UNIQUE key. It recognizes the row by that key's values, which a blind delete does not have.
   */
  public static boolean needsRowForProbe(TableSchema table) {
    for (Edge edge : table.getChildEdges()) {
      if (!edge.getForeignKey().referencesPrimaryKey()
          && edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
        return table.reachesBlockingEdge();
      }
    }
    return false;
  }

  /**
   * Returns the columns through which a walk along CASCADE edges enters or leaves a row of {@code
   * table}.
   */
  static List<Integer> listPathColumnIds(TableSchema table) {
    var columnIds = new ArrayList<Integer>();
    for (Edge edge : table.getParentEdges()) {
      if (edge.isCascadeForWriters()
          || edge.getForeignKey().previousBehavior() == DeleteBehavior.CASCADE) {
        columnIds.addAll(edge.getForeignKey().childColumnIds());
      }
    }
    for (Edge edge : table.getChildEdges()) {
      if (!edge.getForeignKey().referencesPrimaryKey()) {
        columnIds.addAll(edge.getForeignKey().parentColumnIds());
      }
    }
    return columnIds;
  }

  /**
   * Returns whether {@code storedValue} equals {@code row} in its path columns and in {@code
   * otherColumnIds}.
   */
  static boolean hasSamePath(
      Schema schema, Row row, byte[] storedValue, List<Integer> otherColumnIds) {
    if (RowCodec.getKeyStamp(storedValue) == row.keyStamp()) {
      return true;
    }
    TableSchema table = schema.getTable(Keys.getRelationId(row.key()));
    var columnIds = new ArrayList<>(otherColumnIds);
    columnIds.addAll(listPathColumnIds(table));
    return table.getRowCodec().decodeRow(row.key(), storedValue).computeStamp(columnIds)
        == row.computeStamp(columnIds);
  }

  /** Returns whether references may outlast the statement that removes their parent key. */
  static boolean mayDeferRemoval(Edge edge, DeleteBehavior behavior) {
    return behavior == DeleteBehavior.NO_ACTION && edge.allowsTransientViolations();
  }

  /** Returns whether a delete from {@code table} can cascade back to it. */
  static boolean isCyclic(TableSchema table) {
    Set<Integer> affectedIds = findAffectedTableIds(table);
    return table.getParentEdges().stream()
        .anyMatch(
            edge ->
                edge.getDeleteBehavior() == DeleteBehavior.CASCADE
                    && affectedIds.contains(edge.getParent().getId()));
  }

  /** Returns the ids of the tables whose rows a tombstone in {@code table} can delete or null. */
  public static Set<Integer> findAffectedTableIds(TableSchema table) {
    var affectedIds = new HashSet<Integer>();
    for (Edge edge : listReachableEdges(table)) {
      if (edge.getDeleteBehavior().changesChildren()) {
        affectedIds.add(edge.getChild().getId());
      }
    }
    return affectedIds;
  }

  /** Returns the ids of the tables whose rows a tombstone in {@code table} can delete. */
  public static List<Integer> listCascadedTableIds(TableSchema table) {
    return listReachableEdges(table).stream()
        .filter(edge -> edge.getDeleteBehavior() == DeleteBehavior.CASCADE)
        .map(edge -> edge.getChild().getId())
        .toList();
  }

  /**
   * Identifies a key of {@code parent} without its foreign key or index, which may be gone. Returns
   * null if the key has a NULL.
   *
   * @param columnIds the positions in {@code rowValues} of the values of {@code parentColumnIds}
   */
  public static byte @Nullable [] encodeParentIdentity(
      Table parent,
      List<Integer> parentColumnIds,
      @Nullable Object[] rowValues,
      List<Integer> columnIds) {
    var writer = new ByteWriter(32);
    writer.writeRaw(Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, parent.id()));
    for (int index = 0; index < columnIds.size(); index++) {
      Object value = rowValues[columnIds.get(index)];
      if (value == null) {
        return null;
      }
      Column column = parent.columns().get(parentColumnIds.get(index));
      writer.writeVarInt(column.id());
      ValueCodec.writeKey(writer, column.type().dataType(), value);
    }
    return writer.toByteArray();
  }

  /** Returns whether a delete from {@code table} can cause an action that no tombstone performs. */
  public static boolean needsExpansion(TableSchema table, ConstraintTiming timing) {
    return table.reachesBlockingEdge()
        && listReachableEdges(table).stream()
            .anyMatch(
                edge ->
                    !edge.getOlderTwins().isEmpty()
                        && timing.getDeleteBehavior(edge).changesChildren());
  }

  /** Returns the child edges of {@code table} and of the tables to which its tombstones cascade. */
  private static List<Edge> listReachableEdges(TableSchema table) {
    var edges = new ArrayList<>(table.getChildEdges());
    var deletedIds = new HashSet<>(List.of(table.getId()));
    for (int index = 0; index < edges.size(); index++) {
      Edge edge = edges.get(index);
      if (edge.getDeleteBehavior() == DeleteBehavior.CASCADE
          && deletedIds.add(edge.getChild().getId())) {
        edges.addAll(edge.getChild().getChildEdges());
      }
    }
    return edges;
  }

  private static byte @Nullable [] encodeWithoutNulls(
      KeyCodec codec, @Nullable Object[] keyValues) {
    for (Object value : keyValues) {
      if (value == null) {
        return null;
      }
    }
    return codec.encodePrefix(keyValues);
  }
}
