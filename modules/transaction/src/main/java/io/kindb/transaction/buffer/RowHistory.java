package io.kindb.transaction.buffer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows rows back through a buffer that no longer changes, across primary-key updates. */
public final class RowHistory {
  /** A row as it was until the statement {@code statementNumber} replaced it. */
  public record Version(Row row, int statementNumber, boolean isCommitted) {}

  private final Int2ObjectMap<RowChange> removalsByMovePosition = new Int2ObjectOpenHashMap<>(0);

  public RowHistory(WriteBuffer buffer) {
    for (RowChange change : buffer.listChanges()) {
      if (change.row() == null && change.rekeyed()) {
        removalsByMovePosition.put(buffer.getMovePosition(change), change);
      }
    }
  }

  /** Returns the versions before the row that {@code put} has written, from the newest. */
  public List<Version> listEarlierVersions(RowChange put) {
    var versions = new ArrayList<Version>(1);
    for (RowChange change = put; change != null; ) {
      RowChange replacement = findReplacement(change);
      if (replacement == null) {
        break;
      }
      change = replacement.previous();
      versions.add(
          new Version(
              requireNonNull(replacement.getOldRow()),
              replacement.statementNumber(),
              change == null));
    }
    return versions;
  }

  /** Returns the change whose old row {@code put} continues, or null if it is an insert. */
  private @Nullable RowChange findReplacement(RowChange put) {
    return requireNonNull(put.row()).isSameRow(put.getOldRow())
        ? put
        : removalsByMovePosition.get(put.position());
  }
}
