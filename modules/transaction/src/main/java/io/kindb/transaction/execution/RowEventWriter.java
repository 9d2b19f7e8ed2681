package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Publication;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.StatementChange;
import io.kindb.transaction.buffer.StatementChanges;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.KeyExchanges;
import io.kindb.transaction.constraint.WriteScope;
import io.kindb.transaction.execution.PublicationHistory.Description;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a commit request the {@link RowEvent}s of its published tables.
 *
 * <p>Invariant: a table has the events of all its changes, or of none.
 */
final class RowEventWriter {
  private final WriteScope scope;
  private final PublicationHistory history;
  private final CommitRequest request;
  private final KeyExchanges exchanges;
  private final Map<Integer, Boolean> publishedByTableId = new HashMap<>();
  private final Set<Integer> describedTableIds = new HashSet<>(0);
  private Map<Integer, RowWrite.Put> temporaryRowsByPosition = Map.of();

  private RowEventWriter(WriteScope scope, PublicationHistory history, CommitRequest request) {
    this.scope = scope;
    this.history = history;
    this.request = request;
    exchanges = new KeyExchanges(scope, this::getTable, this::getStatementTable);
  }

  /** A single write under the commit's own catalog is its own event. */
  static Promise<Unit> addEvents(
      WriteScope scope, PublicationHistory history, CommitRequest request) {
    WriteBuffer buffer = scope.buffer();
    if (history.isEmpty()
        && (buffer.getSize() == 1 || scope.schema().listPublications().isEmpty())) {
      return Promise.done();
    }
    var writer = new RowEventWriter(scope, history, request);
    return StatementChanges.collectChanges(buffer, writer::isPublished).then(writer::addChanges);
  }

  private boolean isPublished(int tableId) {
    return publishedByTableId.computeIfAbsent(
        tableId,
        _ -> {
          TableSchema table = scope.schema().findTable(tableId);
          return table != null
              ? scope.schema().isPublished(table) || history.wasPublished(tableId)
              : history.findDiscardedTable(tableId) != null && history.wasPublished(tableId);
        });
  }

  private boolean isDiscarded(RowChange change) {
    return scope.schema().findTable(change.tableId()) == null;
  }

  private TableSchema getTable(int tableId) {
    TableSchema table = scope.schema().findTable(tableId);
    return table != null ? table : requireNonNull(history.findDiscardedTable(tableId));
  }

  private TableSchema getStatementTable(StatementChange change) {
    RowChange first = change.first();
    TableSchema earlier = history.findDefinition(first.statementNumber(), first.tableId());
    return earlier != null ? earlier : getTable(first.tableId());
  }

  private Promise<Unit> addChanges(List<StatementChange> changes) {
    return scope
        .buffer()
        .runPass(changes, exchanges::addChange)
        .then(_ -> exchanges.planTemporaryRows(changes, request))
        .then(
            rows -> {
              temporaryRowsByPosition = rows;
              return scope.buffer().runPass(changes, this::addChange);
            });
  }

  /** The updates to temporary keys take the even steps. */
  private void addChange(StatementChange change) {
    RowChange first = change.first();
    RowChange last = change.last();
    int step = 2 * change.step() + 1;
    if (change.getNewRow() == null) {
      if (!change.isInsert()) {
        addEvent(change, step, first.getOldRow(), first.key(), null, null);
      }
      return;
    }
    boolean isStored =
        requireNonNull(scope.buffer().findChange(last.key())).position() == last.position();
    byte[] payload = isStored && !isDiscarded(last) ? null : last.payload();
    if (change.isInsert()) {
      addEvent(change, step, null, last.key(), last.row(), payload);
      return;
    }
    byte[] oldKey = first.key();
    Row oldRow = first.getOldRow();
    RowWrite.Put temporary = temporaryRowsByPosition.get(first.position());
    if (temporary != null) {
      addEvent(change, step - 1, oldRow, oldKey, temporary.row(), temporary.payload());
      oldRow = temporary.row();
      oldKey = oldRow.key();
    }
    addEvent(change, step, oldRow, oldKey, last.row(), payload);
  }

  private void addEvent(
      StatementChange change,
      int step,
      @Nullable Row oldRow,
      byte[] oldKey,
      @Nullable Row newRow,
      byte @Nullable [] payload) {
    RowChange first = change.first();
    RowEvent.Kind kind =
        newRow == null
            ? RowEvent.Kind.DELETE
            : change.isInsert() ? RowEvent.Kind.INSERT : RowEvent.Kind.UPDATE;
    byte[] key = newRow == null ? oldKey : newRow.key();
    RowEvent.Target target = findTarget(first, kind);
    byte[] oldValue = findDiscardedValue(first);
    // The last definition neither stores a dropped column nor has its default for older rows.
    if (target != null && !target.columns().isEmpty()) {
      RowCodec codec = getStatementTable(change).getRowCodec();
      payload = newRow == null ? null : codec.encodePayloadWithoutLimit(newRow);
      oldValue = oldRow == null ? null : encodeStoredValue(codec, oldRow);
    }
    request.addEvent(
        first.key(),
        new RowEvent(
            step,
            exchanges.getEventPosition(first.position()),
            kind,
            key,
            Arrays.equals(oldKey, key) ? null : oldKey,
            payload,
            oldValue,
            isDiscarded(first) && describedTableIds.add(first.tableId())
                ? getTable(first.tableId()).getTable()
                : null,
            target));
  }

  private byte @Nullable [] findDiscardedValue(RowChange change) {
    Row base = change.base();
    return base == null || change.previous() != null || !isDiscarded(change)
        ? null
        : encodeStoredValue(getTable(change.tableId()).getRowCodec(), base);
  }

  private static byte[] encodeStoredValue(RowCodec codec, Row row) {
    return RowCodec.createStoredValue(row.version(), codec.encodePayloadWithoutLimit(row));
  }

  private RowEvent.@Nullable Target findTarget(RowChange change, RowEvent.Kind kind) {
    Description earlier = history.findDescription(change.statementNumber(), change.tableId());
    if (earlier == null) {
      return null;
    }
    Schema schema = scope.schema();
    Table table = getTable(change.tableId()).getTable();
    Publication.Operation operation =
        switch (kind) {
          case INSERT -> Publication.Operation.INSERT;
          case UPDATE -> Publication.Operation.UPDATE;
          case DELETE -> Publication.Operation.DELETE;
        };
    RowEvent.Target target = earlier.createTarget(operation, table);
    return !isDiscarded(change)
            && target.equals(Description.of(schema, table).createTarget(operation, table))
        ? null
        : target;
  }
}
