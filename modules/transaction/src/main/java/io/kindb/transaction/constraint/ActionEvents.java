package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ForeignKeyEvents;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The CASCADE and SET NULL events of one {@link ForeignKeyQueue}. */
final class ActionEvents {
  /** Gets each write of an action. */
  interface WriteListener {
    /** See {@link UnbufferedActions#addWrite}. */
    void addWrite(RowWrite write, Edge edge, byte @Nullable [] parentOriginKey);
  }

  /** A row, by the key that it had before the transaction, and one of its foreign keys. */
  private record Reference(int foreignKeyId, ByteBuffer originKey) {}

  /** A parent that has taken the key of {@code prefix}. */
  private record NewParent(byte[] originKey, byte[] prefix) {}

  /** A row whose triggers have prevented the action of {@code removal}. */
  private record KeptRow(KeyRemoval removal, Row row) {}

  private final WriteBuffer buffer;
  private final RandomGenerator random;
  private final UpdateActions updateActions;
  private final BlockerEvents blockers;
  private final WriteListener listener;
  private final List<KeptRow> keptRows = new ArrayList<>(0);

  /**
   * The references that the current level has cascaded. If parents shift or exchange their keys,
   * such a reference has the old key of another parent, whose action must skip it.
   */
  private Map<Reference, NewParent> parentsByReference = new HashMap<>(0);

  private boolean isFirstLevel = true;

  ActionEvents(WriteScope scope, BlockerEvents blockers, WriteListener listener) {
    buffer = scope.buffer();
    random = scope.random();
    updateActions = new UpdateActions(scope.errors());
    this.blockers = blockers;
    this.listener = listener;
  }

  void beginLaterLevel() {
    parentsByReference = new HashMap<>(0);
    isFirstLevel = false;
  }

  /** {@code rows} reference the key of {@code removal} now. */
  Promise<Unit> runAction(
      KeyRemoval removal, List<Row> rows, Function<ForeignKeyEvents.Action, Promise<Unit>> runner) {
    var children = new ArrayList<>(rows);
    if (!parentsByReference.isEmpty()) {
      children.removeIf(row -> followsOtherParent(removal, row));
    }
    children.sort(Comparator.comparing(Row::key, Keys.LOGICAL_ORDER));
    if (!isFirstLevel && removal.newParent != null && !children.isEmpty()) {
      updateActions.recordCascadedChange(removal.edge, removal.oldParent, removal.newParent);
    }
    var action = new RunningAction(removal, children);
    return runner
        .apply(action)
        .map(
            unit -> {
              action.recordSkippedRows(null);
              return unit;
            });
  }

  private boolean followsOtherParent(KeyRemoval removal, Row child) {
    NewParent parent = parentsByReference.get(identifyReference(removal.edge, child));
    return parent != null
        && Arrays.equals(parent.prefix, removal.prefix)
        && !Arrays.equals(parent.originKey, buffer.findOriginKey(removal.oldParent));
  }

  private Reference identifyReference(Edge edge, Row child) {
    return new Reference(edge.getForeignKey().id(), ByteBuffer.wrap(buffer.findOriginKey(child)));
  }

  /** Throws if a trigger has kept a reference to a removed key. PostgreSQL stores that orphan. */
  void checkKeptRows() {
    for (KeptRow kept : keptRows) {
      RowChange change = buffer.findChange(kept.row.key());
      Row row = change == null ? kept.row : change.row();
      Edge edge = kept.removal.edge;
      if (row != null
          && Arrays.equals(kept.removal.prefix, Edges.computeReferencePrefix(edge, row))) {
        throw SqlException.createUnsupported(
                "a trigger on \"%s\" that prevents the referential action of \"%s\""
                    .formatted(edge.getChild().getTable().name(), edge.getForeignKey().name()))
            .withField(
                SqlException.Field.DETAIL,
                "The trigger skips the row or restores its reference, which would leave it without a parent.");
      }
    }
  }

  private final class RunningAction implements ForeignKeyEvents.Action {
    private final KeyRemoval removal;
    private final Edge edge;
    private final List<Row> rows;
    private final Set<Integer> assignedColumnIds;
    private final @Nullable NewParent newParent;

    /** The index in {@code rows} after the last written one. */
    private int nextRowIndex;

    private final int initialBufferSize = buffer.getSize();

    RunningAction(KeyRemoval removal, List<Row> rows) {
      this.removal = removal;
      this.rows = rows;
      edge = removal.edge;
      ForeignKey key = edge.getForeignKey();
      assignedColumnIds =
          removal.deletesRows()
              ? Set.of()
              : Set.copyOf(
                  removal.newParent == null ? key.nulledColumnIds() : key.childColumnIds());
      byte[] newPrefix =
          removal.newParent == null ? null : edge.computeChildrenPrefix(removal.newParent.values());
      newParent =
          newPrefix == null
              ? null
              : new NewParent(buffer.findOriginKey(removal.oldParent), newPrefix);
    }

    @Override
    public TableSchema getTable() {
      return edge.getChild();
    }

    @Override
    public boolean deletesRows() {
      return removal.deletesRows();
    }

    @Override
    public Set<Integer> getAssignedColumnIds() {
      return assignedColumnIds;
    }

    @Override
    public List<Row> getRows() {
      return rows;
    }

    @Override
    public @Nullable Object[] computeValues(Row row) {
      return removal.newParent == null
          ? edge.clearReference(row.values())
          : updateActions.computeValues(edge, removal.oldParent, removal.newParent, row.values());
    }

    @Override
    public void checkUnchanged(Row row) {
      RowChange change =
          buffer.getSize() == initialBufferSize ? null : buffer.findChange(row.key());
      if (change != null && !row.equals(change.row())) {
        throw ConstraintErrors.createTriggeredChange();
      }
    }

    @Override
    public void deleteRow(Row row) {
      beginWrite(row);
      listener.addWrite(new RowWrite.Delete(getTable(), row), edge, null);
    }

    @Override
    public void updateRow(Row row, @Nullable Object[] values, Set<Integer> columnIds) {
      beginWrite(row);
      RowWrite.Put put =
          removal.newParent == null && columnIds.equals(assignedColumnIds) && isCleared(values)
              ? RowWrite.createSetNull(getTable(), row, values, random)
              : RowWrite.createUncheckedPut(getTable(), row, values, columnIds, random);
      byte[] prefix = Edges.computeReferencePrefix(edge, put.row());
      boolean followsParent = newParent != null && Arrays.equals(prefix, newParent.prefix);
      if (followsParent) {
        parentsByReference.put(identifyReference(edge, row), newParent);
      } else if (Arrays.equals(prefix, removal.prefix)) {
        keptRows.add(new KeptRow(removal, put.row()));
      }
      listener.addWrite(put, edge, followsParent ? requireNonNull(newParent).originKey : null);
    }

    private boolean isCleared(@Nullable Object[] values) {
      return assignedColumnIds.stream().allMatch(columnId -> values[columnId] == null);
    }

    private void beginWrite(Row row) {
      checkUnchanged(row);
      recordSkippedRows(row);
      blockers.recordAction(getTable(), row, deletesRows() ? null : assignedColumnIds);
    }

    /** Records the rows before {@code writtenRow}, or all remaining ones if it is null. */
    void recordSkippedRows(@Nullable Row writtenRow) {
      boolean keepsKey = newParent != null && Arrays.equals(newParent.prefix, removal.prefix);
      while (nextRowIndex < rows.size()) {
        Row row = rows.get(nextRowIndex++);
        if (row.equals(writtenRow)) {
          return;
        }
        if (!keepsKey) {
          keptRows.add(new KeptRow(removal, row));
        }
      }
    }
  }
}
