package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.partition.state.KeyMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Replays the {@link RowEvent}s of a transaction on its old rows. Whatever they leave of its net
 * effect follows in one further step: the rows of a single write, of a cascade, of unpublished
 * tables, and of commits before cluster version 6.
 */
final class ChangeReplayer {
  /**
   * @param hasTombstone whether the children of the deleted row follow in later transactions
   * @param isEvent false for a net effect, whose delete may be half of an update of the primary key
   */
  record ReplayedChange(Change change, boolean hasTombstone, boolean isEvent) {}

  /** A key's net effect, and its value and its last delete after the events so far. */
  private static final class KeyState {
    CommittedChange.@Nullable Row row;
    byte @Nullable [] value;
    int deleteIndex = -1;

    /** Whether {@code value} equals the stored row only apart from dropped columns. */
    boolean hasDroppedColumns;
  }

  private final LoggedTransaction transaction;
  private final IntFunction<@Nullable TableSchema> tableLookup;
  private final Map<byte[], KeyState> statesByKey = KeyMap.createLookupMap();
  private final List<ReplayedChange> changes = new ArrayList<>();

  private ChangeReplayer(
      LoggedTransaction transaction, IntFunction<@Nullable TableSchema> tableLookup) {
    this.transaction = transaction;
    this.tableLookup = tableLookup;
  }

  /**
   * Returns the changes of the tables that {@code tableLookup} finds by id, in {@link
   * ChangeOrderer#STEP_ORDER}.
   */
  static List<ReplayedChange> replayChanges(
      LoggedTransaction transaction, IntFunction<@Nullable TableSchema> tableLookup) {
    var replayer = new ChangeReplayer(transaction, tableLookup);
    int stepCount = replayer.replayEvents();
    for (CommittedChange logged : transaction.changes()) {
      logged.rows().forEach(row -> replayer.addRemainder(row, stepCount));
    }
    replayer.changes.sort(Comparator.comparing(ReplayedChange::change, ChangeOrderer.STEP_ORDER));
    return replayer.changes;
  }

  /** Returns the number of steps. */
  private int replayEvents() {
    var events = new ArrayList<RowEvent>(0);
    transaction.changes().forEach(logged -> events.addAll(logged.events()));
    if (events.isEmpty()) {
      return 0;
    }
    for (CommittedChange logged : transaction.changes()) {
      for (CommittedChange.Row row : logged.rows()) {
        KeyState state = getState(row.key());
        state.row = row;
        state.value = row.oldValue();
      }
    }
    events.sort(Comparator.comparingInt(RowEvent::step).thenComparingInt(RowEvent::position));
    int startIndex = 0;
    for (int index = 1; index <= events.size(); index++) {
      if (index == events.size() || events.get(index).step() != events.get(startIndex).step()) {
        replayStep(events.subList(startIndex, index));
        startIndex = index;
      }
    }
    return events.getLast().step() + 1;
  }

  /** All rows leave their keys first, since one may take the key of another. */
  private void replayStep(List<RowEvent> events) {
    int startIndex = changes.size();
    for (RowEvent event : events) {
      TableSchema table = findTable(event.key());
      if (table == null) {
        continue;
      }
      byte[] oldKey = event.oldKey() != null ? event.oldKey() : event.key();
      byte[] oldValue = null;
      if (event.kind() != RowEvent.Kind.INSERT) {
        KeyState state = getState(oldKey);
        oldValue =
            requireNonNull(
                event.oldValue() != null ? event.oldValue() : state.value,
                "the event of an update or delete has no old row");
        state.value = null;
        state.deleteIndex = event.kind() == RowEvent.Kind.DELETE ? changes.size() : -1;
      }
      getState(event.key()).hasDroppedColumns = event.hasDroppedColumns();
      var change =
          new Change(
              table,
              oldKey,
              oldValue,
              event.key(),
              findNewValue(event),
              event.step(),
              event.target(),
              /* lsn= */ 0);
      changes.add(new ReplayedChange(change, /* hasTombstone= */ false, /* isEvent= */ true));
    }
    for (ReplayedChange replayed : changes.subList(startIndex, changes.size())) {
      if (replayed.change.newValue() != null) {
        getState(replayed.change.key()).value = replayed.change.newValue();
      }
    }
  }

  private byte @Nullable [] findNewValue(RowEvent event) {
    if (event.kind() == RowEvent.Kind.DELETE) {
      return null;
    }
    return event.payload() != null
        ? RowCodec.createStoredValue(transaction.timestamp(), event.payload())
        : requireNonNull(
            requireNonNull(getState(event.key()).row, "the log lacks the row of an event")
                .newValue());
  }

  private void addRemainder(CommittedChange.Row row, int step) {
    TableSchema table = findTable(row.key());
    if (table == null) {
      return;
    }
    KeyState state = statesByKey.isEmpty() ? null : statesByKey.get(row.key());
    byte[] value = state == null ? row.oldValue() : state.value;
    if (state != null && state.hasDroppedColumns && value != null) {
      value = requireNonNullElse(row.newValue(), value);
    }
    if (!Arrays.equals(value, row.newValue())) {
      var change = Change.createNetEffect(table, row.key(), value, row.newValue(), step);
      changes.add(new ReplayedChange(change, row.hasTombstone(), /* isEvent= */ false));
    } else if (row.hasTombstone()) {
      int index = requireNonNull(state).deleteIndex;
      changes.set(
          index,
          new ReplayedChange(
              changes.get(index).change, /* hasTombstone= */ true, /* isEvent= */ true));
    }
  }

  private KeyState getState(byte[] key) {
    return statesByKey.computeIfAbsent(key, _ -> new KeyState());
  }

  private @Nullable TableSchema findTable(byte[] key) {
    return tableLookup.apply(Keys.getRelationId(key));
  }
}
