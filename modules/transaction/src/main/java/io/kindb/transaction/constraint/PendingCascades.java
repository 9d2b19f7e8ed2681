package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a statement could observe a cascade that an earlier statement of its transaction
 * has left to a tombstone. If so, the cascades are expanded first.
 */
public final class PendingCascades {
  private final Schema schema;
  private final WriteBuffer buffer;
  private final Set<Integer> affectedTableIds = new HashSet<>();
  private final Map<Integer, Boolean> overlapsByTableId = new HashMap<>();
  private final Map<Integer, Boolean> archiveOverlapsByTableId = new HashMap<>(0);

  public PendingCascades(Schema schema, WriteBuffer buffer) {
    this.schema = schema;
    this.buffer = buffer;
    for (int tableId : buffer.getTombstoneTableIds()) {
      affectedTableIds.addAll(Edges.findAffectedTableIds(schema.getTable(tableId)));
    }
  }

  /**
   * Repeats the commit of a block with its cascades expanded. It would otherwise store a dangling
   * reference until a cascade removes that row, and no order of a change stream would keep the
   * foreign key valid (L6).
   */
  static void requireExpansion(WriteBuffer buffer) {
    if (!buffer.isExpansionRequired()
        && !buffer.getTombstoneTableIds().isEmpty()
        && buffer.hasSeveralStatements()) {
      buffer.requireExpansion();
      throw new RetryException(RetryException.Reason.EXPANSION_REQUIRED);
    }
  }

  public boolean affectsRead(TableSchema table) {
    return affectedTableIds.contains(table.getId());
  }

  /** Returns whether a buffered delete, or its cascade, is in one of {@code tableIds}. */
  public boolean reachesAny(Set<Integer> tableIds) {
    return !Collections.disjoint(tableIds, affectedTableIds)
        || !Collections.disjoint(tableIds, buffer.getTombstoneTableIds());
  }

  public boolean affectsDeferredChecks() {
    return (buffer.isExpansionRequired() && !affectedTableIds.isEmpty()) || affectsDeferrableKeys();
  }

  /** Returns whether a cascade could end a duplicate of a deferrable UNIQUE key in the buffer. */
  private boolean affectsDeferrableKeys() {
    return affectedTableIds.stream()
        .filter(buffer::mayHaveChanges)
        .map(schema::getTable)
        .anyMatch(
            table ->
                table.getIndexes().stream()
                    .anyMatch(index -> index.getIndex().isDeferrable() && takesKey(table, index)));
  }

  private boolean takesKey(TableSchema table, IndexSchema index) {
    for (RowChange change : buffer.listChanges()) {
      Row row = change.tableId() == table.getId() ? change.row() : null;
      byte[] key = row == null ? null : RowConditions.computeUniqueKey(index, row);
      Row base = change.base();
      if (key != null
          && (base == null || !Arrays.equals(key, RowConditions.computeUniqueKey(index, base)))) {
        return true;
      }
    }
    return false;
  }

  public boolean affectsWrites(List<RowWrite> writes, ConstraintTiming timing) {
    if (affectedTableIds.isEmpty()) {
      return false;
    }
    boolean expandsDeletes = WriteApplier.expandsAllDeletes(writes, timing);
    return WriteApplier.needsExpansion(writes, timing)
        || writes.stream().anyMatch(write -> affectsWrite(write, expandsDeletes));
  }

  private boolean affectsWrite(RowWrite write, boolean expandsDeletes) {
    TableSchema table = write.table();
    return affectsRead(table)
        || (write instanceof RowWrite.Delete delete
            && overlapsCascade(table)
            && (expandsDeletes || cascadesInBuffer(delete) || overlapsInArchive(table)))
        || (write instanceof RowWrite.Put put
            && (table.getParentEdges().stream().anyMatch(edge -> affectsRead(edge.getParent()))
                || changesReferencedKey(put)
                || mayTakeDeletedKey(put)));
  }

  private boolean overlapsCascade(TableSchema table) {
    return overlapsByTableId.computeIfAbsent(
        table.getId(),
        _ -> !Collections.disjoint(affectedTableIds, Edges.findAffectedTableIds(table)));
  }

  /**
   * Two cascades run in any order. A subscriber that gets updates but no deletes would show whether
   * one has nulled a row before the other deleted it.
   */
  private boolean overlapsInArchive(TableSchema table) {
    return archiveOverlapsByTableId.computeIfAbsent(
        table.getId(),
        _ ->
            Edges.findAffectedTableIds(table).stream()
                .filter(affectedTableIds::contains)
                .map(schema::getTable)
                .anyMatch(this::isNulledInArchive));
  }

  private boolean isNulledInArchive(TableSchema table) {
    return schema.listPublications().stream()
            .anyMatch(
                publication ->
                    publication.operations().contains(Publication.Operation.UPDATE)
                        && !publication.operations().contains(Publication.Operation.DELETE)
                        && publication.includesTable(table.getTable()))
        && table.getParentEdges().stream()
            .anyMatch(edge -> edge.getDeleteBehavior() == DeleteBehavior.SET_NULL);
  }

  /** Such a cascade could change rows that an earlier statement has already deleted. */
  private boolean cascadesInBuffer(RowWrite.Delete delete) {
    for (Edge edge : delete.table().getChildEdges()) {
      byte[] prefix =
          edge.getDeleteBehavior().changesChildren()
              ? edge.computeChildrenPrefix(delete.row().values())
              : null;
      if (prefix != null && !buffer.findChildren(edge, prefix).isEmpty()) {
        return true;
      }
    }
    return !WriteApplier.hasCommittedKeys(buffer, delete.row());
  }

  private static boolean changesReferencedKey(RowWrite.Put put) {
    Row oldRow = put.oldRow();
    return oldRow != null
        && put.table().getChildEdges().stream()
            .anyMatch(
                edge ->
                    Edges.changesReferencedValues(edge, oldRow, put.row())
                        || Edges.computeChangedPrefix(edge, put.row(), oldRow) != null);
  }

  /** A tombstone would cascade to the children of a row that takes one of its keys. */
  private boolean mayTakeDeletedKey(RowWrite.Put put) {
    TableSchema table = put.table();
    RowChange change = buffer.findChange(put.row().key());
    return buffer.getTombstoneTableIds().contains(table.getId())
        && table.hasCascadeSteps()
        && ((change != null && change.kind().createsTombstone())
            || table.getChildEdges().stream()
                .anyMatch(edge -> !edge.getForeignKey().referencesPrimaryKey()));
  }
}
