package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowHistory;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.Edges;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a commit request the {@link DeleteIntent} of each partition in which it deletes. It reads
 * the buffer's whole log, since the net effect lacks the references that the transaction has
 * assigned and then cleared, and the tables that it has dropped.
 */
final class DeleteMarker {
  private final TransactionState state;
  private final WriteBuffer buffer;
  private final Schema schema;
  private final CommitRequest request;
  private final int roleId;

  /** The intent of the first deleted row, which also gets the records that have no partition. */
  private @Nullable DeleteIntent firstIntent;

  private boolean hasRoot;

  DeleteMarker(TransactionState state, Schema schema, CommitRequest request, int roleId) {
    this.state = state;
    buffer = state.getBuffer();
    this.schema = schema;
    this.request = request;
    this.roleId = roleId;
  }

  /** {@code deltas} must span all changes of the buffer. */
  Promise<Unit> markDeletes(List<RowDelta> deltas) {
    return buffer
        .runPass(deltas, delta -> markDeletedRow(delta.change()))
        .then(
            _ -> {
              if (firstIntent == null && state.getTransactionSchema().isStaging()) {
                markDiscardedRoot(deltas);
              }
              return firstIntent == null
                  ? Promise.done()
                  : markOtherRows(firstIntent, deltas.size());
            });
  }

  /**
   * If the tables of all deleted rows are gone, a cleared reference still makes this a delete. Its
   * root needs no key, which no catalog could decode.
   */
  private void markDiscardedRoot(List<RowDelta> deltas) {
    Optional<RowDelta> cleared =
        deltas.stream().filter(DeleteMarker::hasClearedReference).findFirst();
    Optional<RowChange> delete =
        buffer.listChanges().stream()
            .filter(
                change ->
                    isDelete(change)
                        && change.base() != null
                        && schema.findTable(change.tableId()) == null)
            .findFirst();
    if (cleared.isPresent() && delete.isPresent()) {
      firstIntent = getIntent(cleared.orElseThrow().change().key());
      firstIntent
          .insertedRoots()
          .add(new DeletePage.Root(delete.orElseThrow().tableId(), new byte[0]));
    }
  }

  private static boolean hasClearedReference(RowDelta delta) {
    Row row = delta.getNewRow();
    return row != null && IntStream.range(0, row.values().length).anyMatch(row::hasClearingStamp);
  }

  private Promise<Unit> markOtherRows(DeleteIntent intent, int deltaCount) {
    boolean mayLackRows = deltaCount < buffer.getSize() || !hasRoot;
    return buffer
        .runPass(mayLackRows ? buffer.listChanges() : List.of(), this::markUnretainedRow)
        .then(
            _ -> {
              if (!hasRoot && intent.insertedRoots().isEmpty()) {
                // The tables of all roots are gone, and only a root lists the delete.
                intent.rootKeys().add(intent.descendantKeys().removeFirst());
              }
              return buffer.hasLiveRows() ? markLiveRows() : Promise.done();
            });
  }

  private void markDeletedRow(RowChange change) {
    Row base = change.base();
    RowChange delete = base == null || base.isSameRow(change.row()) ? null : findDelete(base);
    if (delete == null && change.kind() != RowChange.Kind.BLIND_DELETE) {
      return;
    }
    DeleteIntent intent = getIntent(change.key());
    firstIntent = firstIntent == null ? intent : firstIntent;
    if (change.kind().createsTombstone()) {
      hasRoot = true;
    } else if (requireNonNull(delete).cascaded()) {
      intent.descendantKeys().add(change.key());
    } else {
      hasRoot = true;
      intent.rootKeys().add(change.key());
    }
  }

  /** Marks a deleted row of a dropped table, or an inserted root by which to list the delete. */
  private void markUnretainedRow(RowChange change) {
    DeleteIntent intent = requireNonNull(firstIntent);
    TableSchema table = schema.findTable(change.tableId());
    Row oldRow = change.getOldRow();
    if (oldRow == null) {
      return;
    }
    if (table == null) {
      if (change.previous() == null && findDelete(oldRow) != null) {
        intent.discardedKeys().add(change.key());
      }
    } else if (!hasRoot
        && isDelete(change)
        && !change.cascaded()
        && intent.insertedRoots().size() < DeletePage.MAX_CHANGE_COUNT) {
      intent
          .insertedRoots()
          .add(new DeletePage.Root(table.getId(), table.encodePrimaryKeyValues(oldRow)));
    }
  }

  private Promise<Unit> markLiveRows() {
    var cascadedTableIds = new HashSet<Integer>();
    for (int tableId : buffer.getTombstoneTableIds()) {
      TableSchema table = schema.findTable(tableId);
      cascadedTableIds.addAll(table == null ? List.of() : Edges.listCascadedTableIds(table));
    }
    var references =
        new ClearedReferences(
            schema, state.getTransactionSchema().getForeignKeyHistory(), cascadedTableIds);
    var history = new RowHistory(buffer);
    return buffer
        .runPass(buffer.listChanges(), change -> addParent(change, references))
        .then(
            _ ->
                buffer.runPass(
                    buffer.listChanges(),
                    change -> {
                      if (change.row() != null && isLatest(change)) {
                        markLiveRow(
                            change,
                            history.listEarlierVersions(change),
                            references,
                            cascadedTableIds);
                      }
                    }));
  }

  private boolean isLatest(RowChange change) {
    return requireNonNull(buffer.findChange(change.key())).position() == change.position();
  }

  private void markLiveRow(
      RowChange change,
      List<RowHistory.Version> versions,
      ClearedReferences references,
      Set<Integer> cascadedTableIds) {
    Row row = requireNonNull(change.row());
    TableSchema table = schema.findTable(change.tableId());
    for (DeletePage.NulledReference reference :
        references.listMatches(change.tableId(), row, versions)) {
      (table == null ? requireNonNull(firstIntent) : getIntent(row.key()))
          .references()
          .add(reference);
    }
    if (table == null) {
      return;
    }
    references
        .listReplacedReferences(table, row, versions)
        .forEach(reference -> getIntent(row.key()).references().add(reference));
    if (mayBeCascaded(table, row, cascadedTableIds)) {
      markOwnWrite(row, versions);
    }
  }

  private void addParent(RowChange change, ClearedReferences references) {
    Row oldRow = change.getOldRow();
    boolean isCommitted = change.previous() == null;
    if (oldRow != null && (isCommitted ? findDelete(oldRow) != null : isDelete(change))) {
      references.addParent(change.tableId(), oldRow, isCommitted);
    }
  }

  private void markOwnWrite(Row row, List<RowHistory.Version> versions) {
    byte[] earlierKey =
        versions.isEmpty() || !versions.getLast().isCommitted()
            ? null
            : versions.getLast().row().key();
    getIntent(earlierKey == null ? row.key() : earlierKey)
        .ownWrites()
        .add(new DeleteIntent.OwnWrite(row.key(), row.creationStamp(), earlierKey));
  }

  /** The transaction itself deletes its own writes that reference one of its deleted rows. */
  private static boolean mayBeCascaded(TableSchema table, Row row, Set<Integer> cascadedTableIds) {
    return cascadedTableIds.contains(table.getId())
        && table.getParentEdges().stream()
            .anyMatch(
                edge ->
                    edge.getDeleteBehavior() == DeleteBehavior.CASCADE
                        && cascadedTableIds.contains(edge.getParent().getId())
                        && Edges.computeParentKey(edge, row) != null);
  }

  private static boolean isDelete(RowChange change) {
    return change.row() == null && !change.rekeyed();
  }

  /** Returns the change that has deleted {@code base}, perhaps under a new primary key, or null. */
  private @Nullable RowChange findDelete(Row base) {
    RowChange removal = buffer.findRemoval(base);
    while (removal != null && removal.rekeyed()) {
      removal = buffer.findRemoval(buffer.getMovedRow(removal));
    }
    return removal;
  }

  private DeleteIntent getIntent(byte[] rowKey) {
    return request.addDeleteIntent(rowKey, /* cascadeId= */ null, roleId);
  }
}
