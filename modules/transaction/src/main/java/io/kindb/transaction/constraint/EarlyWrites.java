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
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a running statement has buffered for its nested statements. As in PostgreSQL,
 * their foreign keys act and are checked only with the statement's last writes, unless it
 * {@linkplain #separateWrites separates} them.
 */
public final class EarlyWrites {
  public static final EarlyWrites NONE = new EarlyWrites(List.of(), List.of());

  private final List<RowWrite> writes;
  private final List<RowChange> changes;

  /** Is filled by {@link #separateWrites}. */
  private Map<byte[], RowChange> changesByKey = Map.of();

  /** The write before those of {@link #selectWrites}. */
  private @Nullable RowWrite previousWrite;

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
  public Promise<Unit> bufferWrites(WriteScope scope, List<RowWrite> newWrites) {
    WriteBuffer buffer = scope.buffer();
    int startSize = buffer.getSize();
    return WriteApplier.applyWithoutActions(scope, newWrites)
        .map(
            unit -> {
              buffer.recordEarlyChanges(startSize);
              writes.addAll(newWrites);
              changes.addAll(buffer.listChanges().subList(startSize, buffer.getSize()));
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

  public int getWriteCount() {
    return writes.size();
  }

  /**
   * Must follow the statement's last write, and precede {@link #selectWrites}. Yields false if one
   * row has taken another's primary or referenced key, so that their actions cannot run apart.
   */
  public Promise<Boolean> separateWrites(WriteBuffer buffer) {
    changesByKey = KeyMap.createLookupMap();
    boolean[] reusesKey = {false};
    return buffer
        .runPass(changes, change -> reusesKey[0] |= changesByKey.put(change.key(), change) != null)
        .then(_ -> buffer.runPass(writes, write -> reusesKey[0] |= hasSuccessor(buffer, write)))
        .map(_ -> !reusesKey[0]);
  }

  private static boolean hasSuccessor(WriteBuffer buffer, RowWrite write) {
    Row oldRow = write.getOldRow();
    Row newRow = write instanceof RowWrite.Put put ? put.row() : null;
    return oldRow != null
        && write.table().getChildEdges().stream()
            .filter(edge -> Edges.computeChangedPrefix(edge, oldRow, newRow) != null)
            .anyMatch(edge -> RemovedKeyCheck.findSuccessor(buffer, edge, oldRow) != null);
  }

  /** Returns the writes from {@code startIndex} to before {@code endIndex}, with their changes. */
  public EarlyWrites selectWrites(int startIndex, int endIndex) {
    var selected = new EarlyWrites();
    selected.previousWrite = startIndex == 0 ? null : writes.get(startIndex - 1);
    for (RowWrite write : writes.subList(startIndex, endIndex)) {
      selected.writes.add(write);
      selected.changes.add(requireNonNull(changesByKey.get(write.getKey())));
      if (write instanceof RowWrite.Put put && put.changesPrimaryKey()) {
        selected.changes.add(requireNonNull(changesByKey.get(put.row().key())));
      }
    }
    return selected;
  }

  List<RowWrite> getWrites() {
    return writes;
  }

  /** Returns all writes of the statement. */
  public List<RowWrite> concatenateWrites(List<RowWrite> lastWrites) {
    return isEmpty() ? lastWrites : Stream.concat(writes.stream(), lastWrites.stream()).toList();
  }

  /** Makes the buffer's current statement the one in which the foreign keys of these writes act. */
  void recordActionStatement(WriteBuffer buffer) {
    changes.forEach(buffer::recordLateActions);
  }

  /**
   * Returns whether a tombstone cannot stand for one of the deletes: its row lacks the committed
   * keys, or another row has taken one of them. Also returns true after an expanded delete of the
   * same statement, since the expansion of each further tombstone would scan the whole buffer.
   */
  public boolean needsExpansion(WriteBuffer buffer) {
    if (previousWrite instanceof RowWrite.Delete previous
        && previous.table().hasCascadeSteps()
        && requireNonNull(buffer.findChange(previous.getKey())).kind() != RowChange.Kind.DELETE) {
      return true;
    }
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
