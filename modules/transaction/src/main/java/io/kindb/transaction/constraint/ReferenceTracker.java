package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.buffer.RowWrite;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which parent row each reference names, while one statement changes keys in several waves.
 * The value of a reference does not tell: if keys are shifted or exchanged, the new key of its own
 * parent is the old key of another, whose action may run in a later wave.
 */
final class ReferenceTracker {
  /**
   * The earlier versions of a written row.
   *
   * @param original the row before the statement, or null if the statement inserted it
   * @param assigned the row before the statement's actions
   */
  private record Versions(@Nullable Row original, Row assigned) {}

  private record ParentKey(int foreignKeyId, ByteBuffer key) {
    ParentKey(Edge edge, byte[] key) {
      this(edge.getForeignKey().id(), ByteBuffer.wrap(key));
    }
  }

  private record KeyUpdate(ParentKey originalKey, ParentKey newKey) {
    KeyUpdate(Edge edge, byte[] originalKey, byte[] newKey) {
      this(new ParentKey(edge, originalKey), new ParentKey(edge, newKey));
    }
  }

  private final IdentityHashMap<Row, Versions> versionsByRow = new IdentityHashMap<>(0);
  private final Set<ParentKey> searchedKeys = new HashSet<>();
  private final Set<KeyUpdate> keyUpdates = new HashSet<>();

  /** Records a write of the statement itself, or with {@code isAction} one of its actions. */
  void recordPut(RowWrite.Put put, boolean isAction) {
    versionsByRow.put(
        put.row(),
        isAction
            ? getVersions(requireNonNull(put.oldRow()))
            : new Versions(put.oldRow(), put.row()));
  }

  /**
   * Records an action that searches the stored children. {@code newParent} is null for a delete.
   */
  void recordAction(Edge edge, Row oldParent, @Nullable Row newParent) {
    byte[] originalKey = computeOriginalKey(edge, oldParent);
    byte[] newKey = newParent == null ? null : Edges.computeReferencedKey(edge, newParent);
    if (Arrays.equals(originalKey, Edges.computeReferencedKey(edge, oldParent))) {
      searchedKeys.add(new ParentKey(edge, originalKey));
    }
    if (newKey != null) {
      keyUpdates.add(new KeyUpdate(edge, originalKey, newKey));
    }
  }

  /**
   * Returns whether {@code child}, whose reference has the key of {@code parent}, names that row.
   */
  boolean isChildOf(Edge edge, Row child, Row parent) {
    if (!versionsByRow.containsKey(child) && !versionsByRow.containsKey(parent)) {
      return true;
    }

    Versions versions = getVersions(child);
    byte[] reference = Edges.computeParentKey(edge, versions.assigned);
    byte[] originalReference =
        versions.original == null ? null : Edges.computeParentKey(edge, versions.original);
    if (reference == null) {
      return true;
    }
    // A change of the child's own key, such as its tenant, can give the reference its parent's new
    // key.
    boolean followsParent =
        originalReference != null
            && changesOnlyKeyColumns(edge, versions)
            && keyUpdates.contains(new KeyUpdate(edge, originalReference, reference));
    return Arrays.equals(
        followsParent ? originalReference : reference, computeOriginalKey(edge, parent));
  }

  /** Returns on how many edges the recorded actions must have found {@code storedRow}. */
  int countActions(TableSchema table, Row storedRow) {
    int actionCount = 0;
    for (Edge edge : table.getParentEdges()) {
      byte[] reference = Edges.computeParentKey(edge, storedRow);
      if (reference != null && searchedKeys.contains(new ParentKey(edge, reference))) {
        actionCount++;
      }
    }
    return actionCount;
  }

  /**
   * Returns the referenced key that {@code parent} had before the statement, or else its current
   * one.
   */
  private byte[] computeOriginalKey(Edge edge, Row parent) {
    Row original = getVersions(parent).original;
    byte[] key = original == null ? null : Edges.computeReferencedKey(edge, original);
    return key != null ? key : requireNonNull(Edges.computeReferencedKey(edge, parent));
  }

  /** A row's own key is the one that a self-reference names, or else its primary key. */
  private static boolean changesOnlyKeyColumns(Edge edge, Versions child) {
    List<Integer> keyColumnIds =
        edge.getChild().getId() == edge.getParent().getId()
            ? edge.getForeignKey().parentColumnIds()
            : edge.getChild().getTable().primaryKeyColumnIds();
    return edge.getForeignKey().childColumnIds().stream()
        .allMatch(
            id ->
                Objects.deepEquals(
                        requireNonNull(child.original).values()[id], child.assigned.values()[id])
                    || keyColumnIds.contains(id));
  }

  private Versions getVersions(Row row) {
    return versionsByRow.getOrDefault(row, new Versions(row, row));
  }
}
