package io.kindb.transaction.buffer;

import io.kindb.catalog.Row;
import io.kindb.kvclient.read.KeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a transaction finds under one primary key or index prefix, or on one page of it. */
public final class KeyMatches {
  final List<Row> rows = new ArrayList<>(1);
  final List<RowChange> ownChanges = new ArrayList<>(0);
  final List<byte[]> entryKeys = new ArrayList<>(0);
  final List<byte[]> staleEntryKeys = new ArrayList<>(0);

  /** The stale entries, and those whose rows have a tombstone. */
  final List<byte[]> unconfirmedEntryKeys = new ArrayList<>(0);

  byte @Nullable [] tombstoneKey;
  @Nullable KeyRange remainder;

  /** How many of the first {@code rows} their reader counts. */
  int heldRowCount;

  /** Returns whether no row matches, not even one that a write of the transaction hides. */
  public boolean isAbsent() {
    return rows.isEmpty() && ownChanges.isEmpty() && entryKeys.size() == staleEntryKeys.size();
  }

  /** Returns the live rows, the transaction's own included. */
  public List<Row> getRows() {
    return rows;
  }

  /** Returns the transaction's changes of the committed rows that match. */
  public List<RowChange> getOwnChanges() {
    return ownChanges;
  }

  /** Returns every stored entry that was read. */
  public List<byte[]> getEntryKeys() {
    return entryKeys;
  }

  /** Returns the entries that their rows no longer hold. */
  public List<byte[]> getStaleEntryKeys() {
    return staleEntryKeys;
  }

  /** Returns the key of a matching row that has a tombstone, if there is one. */
  public byte @Nullable [] getTombstoneKey() {
    return tombstoneKey;
  }

  /** Returns the range that follows this page, or null if it is the last. */
  public @Nullable KeyRange getRemainder() {
    return remainder;
  }
}
