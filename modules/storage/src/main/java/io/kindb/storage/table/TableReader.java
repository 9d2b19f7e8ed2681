package io.kindb.storage.table;

import io.kindb.runtime.Bytes;
import io.kindb.storage.DiskReader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader.Visitor;
import io.kindb.storage.table.BlockReader.Status;
import io.kindb.storage.table.TableVersion.Table;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads by key, and scans within one filter prefix, from the table files. Not thread-safe.
 *
 * <p>It passes a read to its fallback if an unflushed write may affect it, if it finds a pair that
 * is older than a range deletion around it, or if it cannot use a file or a block.
 */
public final class TableReader implements DiskReader {
  private static final int MAX_BLOCK_BYTES = 64 << 10;

  /** An event loop leaves a scan over more deletion markers to a worker. */
  private static final int MAX_DELETED_KEY_COUNT = 1 << 10;

  // RocksDB's types of entries.
  private static final int DELETION_TYPE = 0;
  private static final int VALUE_TYPE = 1;

  private final TableSet tableSet;
  private final UnflushedWrites unflushedWrites;
  private final DiskReader fallback;
  private final BlockReader reader = new BlockReader(Arena.ofAuto(), MAX_BLOCK_BYTES);
  private final List<TableCursor> cursors = new ArrayList<>(List.of(new TableCursor(reader)));

  /** The cursors of the running scan that are within its range, in the order of their files. */
  private final List<TableCursor> activeCursors = new ArrayList<>();

  /** The sequence number of the newest range deletion that overlaps the running read. */
  private long deletionSequence;

  private byte @Nullable [] lastVisitedKey;

  /** A visitor may read through another reader of the same session. */
  private boolean isScanning;

  public TableReader(TableSet tableSet, UnflushedWrites unflushedWrites, DiskReader fallback) {
    this.tableSet = tableSet;
    this.unflushedWrites = unflushedWrites;
    this.fallback = fallback;
  }

  @Override
  public byte @Nullable [] get(byte[] key, boolean mayBlock) {
    if (isScanning || key.length < Storage.GROUP_ID_LENGTH || unflushedWrites.mayAffectKey(key)) {
      return fallback.get(key, mayBlock);
    }
    startRead(mayBlock);
    byte[] value = findValue(key);
    return switch (reader.getStatus()) {
      case OK -> value;
      case MISSED -> MISS;
      case DECLINED -> fallback.get(key, mayBlock);
    };
  }

  @Override
  public boolean scan(
      byte[] startKey, byte[] endKey, boolean descending, boolean mayBlock, Visitor visitor) {
    int sharedLength = Storage.computeSharedLength(startKey, endKey);
    if (isScanning
        || sharedLength < Storage.FILTER_PREFIX_LENGTH
        || unflushedWrites.mayAffectRange(startKey, endKey, sharedLength)) {
      return fallback.scan(startKey, endKey, descending, mayBlock, visitor);
    }
    startRead(mayBlock);
    isScanning = true;
    try {
      seekCursors(startKey, endKey, descending);
      visitPairs(descending ? startKey : endKey, descending, visitor);
    } finally {
      isScanning = false;
    }
    if (reader.getStatus() != Status.DECLINED) {
      return reader.getStatus() == Status.OK;
    }
    byte[] lastKey = lastVisitedKey;
    byte[] restStartKey =
        lastKey == null || descending ? startKey : Bytes.computeSuccessor(lastKey);
    byte[] restEndKey = lastKey != null && descending ? lastKey : endKey;
    return Bytes.ORDER.compare(restStartKey, restEndKey) >= 0
        || fallback.scan(restStartKey, restEndKey, descending, mayBlock, visitor);
  }

  private void startRead(boolean mayBlock) {
    reader.startRead(mayBlock);
    deletionSequence = DeletedRanges.NO_SEQUENCE;
    lastVisitedKey = null;
  }

  private byte @Nullable [] findValue(byte[] key) {
    int groupId = Storage.getGroupId(key);
    long hash = TableFunctions.computeFilterHash(key, key.length);
    TableCursor cursor = cursors.getFirst();
    for (Table table : tableSet.getVersion().findTables(groupId)) {
      TableFile file = findCandidateFile(table, groupId, key, key, hash);
      if (file != null && cursor.seekCeiling(file, key) && cursor.block.compareUserKey(key) == 0) {
        return readValue(cursor);
      }
      if (reader.getStatus() != Status.OK) {
        break;
      }
    }
    return null;
  }

  /** Returns the table's file if it may have an entry in the inclusive range. */
  private @Nullable TableFile findCandidateFile(
      Table table, int groupId, byte[] firstKey, byte[] lastKey, long hash) {
    if (!table.overlapsRange(groupId, firstKey, lastKey)) {
      return null;
    }
    TableFile file = table.file();
    if (file == null) {
      reader.declineRead();
      return null;
    }
    deletionSequence =
        Math.max(deletionSequence, file.deletedRanges.findMaxSequence(firstKey, lastKey));
    return file.mayContainHash(reader, firstKey, hash) ? file : null;
  }

  /** Returns null for a deletion, or if it has declined the read. */
  private byte @Nullable [] readValue(TableCursor cursor) {
    int type = cursor.block.getType();
    if (type == VALUE_TYPE && cursor.getSequence() >= deletionSequence) {
      return cursor.block.copyValue();
    }
    if (type != DELETION_TYPE) {
      reader.declineRead();
    }
    return null;
  }

  /** After a miss it continues with the other files, so that the disk reads their blocks too. */
  private void seekCursors(byte[] startKey, byte[] endKey, boolean descending) {
    int groupId = Storage.getGroupId(startKey);
    long hash = TableFunctions.computeFilterHash(startKey, Storage.FILTER_PREFIX_LENGTH);
    activeCursors.clear();
    for (Table table : tableSet.getVersion().findTables(groupId)) {
      TableFile file = findCandidateFile(table, groupId, startKey, endKey, hash);
      if (file != null) {
        if (cursors.size() == activeCursors.size()) {
          cursors.add(new TableCursor(reader));
        }
        TableCursor cursor = cursors.get(activeCursors.size());
        if ((descending ? cursor.seekLower(file, endKey) : cursor.seekCeiling(file, startKey))
            && isWithinBound(cursor, descending ? startKey : endKey, descending)) {
          activeCursors.add(cursor);
        }
      }
    }
  }

  private void visitPairs(byte[] boundKey, boolean descending, Visitor visitor) {
    int deletedCount = 0;
    while (!activeCursors.isEmpty() && reader.getStatus() == Status.OK) {
      TableCursor newest = findNextCursor(descending);
      byte[] key = newest.block.copyKey(Block.KEY_TRAILER_BYTES);
      byte[] value = readValue(newest);
      // A descending cursor meets the versions of a key oldest first.
      boolean isValid = descending && newest.moveToPrevious();
      for (; isValid && newest.block.compareUserKey(key) == 0; isValid = newest.moveToPrevious()) {
        value = readValue(newest);
      }
      if (reader.getStatus() != Status.OK) {
        return;
      }
      if (descending && !(isValid && isWithinBound(newest, boundKey, descending))) {
        activeCursors.remove(newest);
      }
      if (value != null) {
        lastVisitedKey = key;
        if (!visitor.visit(key, value)) {
          return;
        }
      } else if (++deletedCount == MAX_DELETED_KEY_COUNT) {
        reader.missUnlessBlocking();
      }
      skipKey(key, boundKey, descending);
    }
  }

  /** Returns the first cursor that is at the next key of the scan. */
  private TableCursor findNextCursor(boolean descending) {
    TableCursor next = activeCursors.getFirst();
    for (int index = 1; index < activeCursors.size(); index++) {
      int order = activeCursors.get(index).block.compareUserKey(next.block);
      if (descending ? order > 0 : order < 0) {
        next = activeCursors.get(index);
      }
    }
    return next;
  }

  /** Moves all cursors past {@code key}, and drops those that leave the range. */
  private void skipKey(byte[] key, byte[] boundKey, boolean descending) {
    for (int index = activeCursors.size() - 1; index >= 0; index--) {
      TableCursor cursor = activeCursors.get(index);
      boolean isValid = true;
      while (isValid && cursor.block.compareUserKey(key) == 0) {
        isValid = descending ? cursor.moveToPrevious() : cursor.moveToNext();
      }
      if (!isValid || !isWithinBound(cursor, boundKey, descending)) {
        activeCursors.remove(index);
      }
    }
  }

  /** {@code boundKey} is the start of a descending scan's range, and otherwise its end. */
  private static boolean isWithinBound(TableCursor cursor, byte[] boundKey, boolean descending) {
    return (cursor.block.compareUserKey(boundKey) >= 0) == descending;
  }
}
