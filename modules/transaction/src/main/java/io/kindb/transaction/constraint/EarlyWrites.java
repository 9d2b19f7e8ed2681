package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The writes that a running statement has buffered for its nested statements. As in PostgreSQL,
 * their foreign keys act and are checked only after the statement's last write: together, or from a
 * {@link ForeignKeyQueue}.
 */
public final class EarlyWrites {
  public static final EarlyWrites NONE = new EarlyWrites(List.of(), List.of());

  private final List<RowWrite> writes;
  private final List<RowChange> changes;

  public EarlyWrites() {
    this(new ArrayList<>(0), new ArrayList<>(0));
  }

  private EarlyWrites(List<RowWrite> writes, List<RowChange> changes) {
    this.writes = writes;
    this.changes = changes;
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /**
   * Appends {@code newWrites} to the buffer. After a failure, the statement must fail or call the
   * result of {@link #createCheckpoint}.
   */
  public Promise<Unit> bufferWrites(
      WriteScope scope, List<RowWrite> newWrites, boolean areActions) {
    WriteBuffer buffer = scope.buffer();
    int startSize = buffer.getSize();
    return WriteApplier.applyWithoutActions(scope, newWrites, areActions)
        .map(
            unit -> {
              if (!areActions) {
                writes.addAll(newWrites);
              }
              for (RowChange change : buffer.listChanges().subList(startSize, buffer.getSize())) {
                // The cascaded delete of a row that nothing can reference has no events.
                if (!change.cascaded()
                    || !scope.schema().getTable(change.tableId()).getChildEdges().isEmpty()) {
                  buffer.recordEarlyChange(change);
                  changes.add(change);
                }
              }
              return unit;
            });
  }

  /** Returns an action that forgets the writes that are added from now on. */
  public Runnable createCheckpoint() {
    int writeCount = writes.size();
    int changeCount = changes.size();
    return () -> {
      writes.subList(writeCount, writes.size()).clear();
      changes.subList(changeCount, changes.size()).clear();
    };
  }

  List<RowWrite> getWrites() {
    return writes;
  }

  /** Returns all writes of the statement. */
  public List<RowWrite> concatenateWrites(List<RowWrite> lastWrites) {
    return isEmpty() ? lastWrites : Stream.concat(writes.stream(), lastWrites.stream()).toList();
  }

  /** Makes the buffer's current statement the one in which the foreign keys of these writes act. */
  public void recordActionStatement(WriteBuffer buffer) {
    changes.forEach(buffer::recordLateActions);
  }

  /** Reverts {@link #recordActionStatement}. */
  public void recordPendingActions(WriteBuffer buffer) {
    changes.forEach(buffer::recordEarlyChange);
  }

  /**
   * Returns whether a tombstone cannot stand for one of the deletes: its row lacks the committed
   * keys, or another row has taken one of them.
   */
  public boolean needsExpansion(WriteBuffer buffer) {

    for (RowWrite write : writes) {
      if (write instanceof RowWrite.Delete(TableSchema table, Row row)
          && !table.getChildEdges().isEmpty()
          && (!WriteApplier.hasCommittedKeys(buffer, row)
              || !row.isSameRow(requireNonNull(buffer.findChange(row.key())).getOldRow())
              || table.getChildEdges().stream()
                  .anyMatch(edge -> RemovedKeyCheck.findSuccessor(buffer, edge, row) != null))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the effect of these writes on keys and references, as the later changes have left it,
   * followed by {@code lastDeltas} without the repeated deletes.
   */
  List<RowDelta> concatenateDeltas(Schema schema, WriteBuffer buffer, List<RowDelta> lastDeltas) {
    if (isEmpty()) {
      return lastDeltas;
    }
    var deltas = new ArrayList<RowDelta>();
    Set<byte[]> keys = KeyMap.createLookupSet();
    for (RowChange change : changes) {
      var own = new RowDelta(schema.getTable(change.tableId()), change.getOldRow(), change);
      // While actions are pending, ReferenceCheck also tests the references that an update keeps.
      boolean needsCheck =
          own.changesKeyColumns()
              || (buffer.hasPendingActions()
                  && requireNonNull(buffer.findChange(change.key())).position()
                      == change.position());
      if (needsCheck && keys.add(change.key())) {
        deltas.add(
            new RowDelta(
                own.table(), own.oldRow(), requireNonNull(buffer.findChange(change.key()))));
      }
    }
    for (RowDelta delta : lastDeltas) {
      if (delta.oldRow() != null
          || delta.getNewRow() != null
          || !keys.contains(delta.change().key())) {
        deltas.add(delta);
      }
    }
    return deltas;
  }
}
