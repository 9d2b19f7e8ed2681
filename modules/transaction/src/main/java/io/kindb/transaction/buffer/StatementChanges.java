package io.kindb.transaction.buffer;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.transaction.buffer.RowChange.Kind;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Reduces the log of a {@link WriteBuffer} to one {@link StatementChange} for each row and step.
 */
public final class StatementChanges {
  private static final int NO_INDEX = -1;

  private final WriteBuffer buffer;
  private final IntPredicate tableIdFilter;
  private final List<StatementChange> changes = new ArrayList<>();

  /**
   * The index in {@code changes} of each live row of the current step, by the position of its last
   * change. That is still to come for a row between two keys.
   */
  private Int2IntMap indexesByPosition = new Int2IntOpenHashMap(0);

  private int step = -1;
  private int statementNumber = -1;

  private StatementChanges(WriteBuffer buffer, IntPredicate tableIdFilter) {
    this.buffer = buffer;
    this.tableIdFilter = tableIdFilter;
  }

  /** Yields the changes in the order of writing. The buffer must not change meanwhile. */
  public static Promise<List<StatementChange>> collectChanges(
      WriteBuffer buffer, IntPredicate tableIdFilter) {
    var collector = new StatementChanges(buffer, tableIdFilter);
    return buffer.runPass(buffer.listChanges(), collector::addChange).map(_ -> collector.changes);
  }

  private void addChange(RowChange change) {
    if (!tableIdFilter.test(change.tableId()) || isRepeatedDelete(change)) {
      return;
    }
    if (change.statementNumber() != statementNumber) {
      statementNumber = change.statementNumber();
      step++;
      indexesByPosition = new Int2IntOpenHashMap(0);
    }
    int index = indexesByPosition.getOrDefault(change.position(), NO_INDEX);
    if (index == NO_INDEX && change.previous() != null && change.getOldRow() != null) {
      index =
          indexesByPosition.getOrDefault(requireNonNull(change.previous()).position(), NO_INDEX);
    }
    if (index == NO_INDEX) {
      index = changes.size();
      changes.add(new StatementChange(step, change, change));
    } else {
      changes.set(index, new StatementChange(step, changes.get(index).first(), change));
    }

    if (change.kind() == Kind.PUT) {
      indexesByPosition.put(change.position(), index);
    } else if (change.rekeyed()) {
      indexesByPosition.put(buffer.getMovePosition(change), index);
    }
  }

  /** An expansion or a late tombstone repeats the delete of an earlier change. */
  private static boolean isRepeatedDelete(RowChange change) {
    return (change.kind() == Kind.REMOVE || change.kind() == Kind.DELETE)
        && change.getOldRow() == null;
  }
}
