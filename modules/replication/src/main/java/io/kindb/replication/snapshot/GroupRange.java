package io.kindb.replication.snapshot;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageSession;
import java.util.List;

/** The storage keys of one group. */
public record GroupRange(byte[] startKey, byte[] endKey) {
  /** Up to this many keys are deleted one by one, because a range deletion slows later reads. */
  private static final int MAX_POINT_DELETIONS = 1_000;

  public static GroupRange of(int groupId) {
    return new GroupRange(
        Storage.createGroupPrefix(groupId), Storage.createGroupPrefix(groupId + 1));
  }

  /**
   * Reads from the disk whether the group has few keys. So an empty group gets no range deletion,
   * which would keep its ingested files out of the last level. Nothing may write to it meanwhile.
   */
  public Promise<Unit> deleteAllAfterReading(StorageSession session) {
    return session
        .readWithoutBlocking(this::scanFirstKeys)
        .map(
            keys -> {
              deleteKeys(session, keys, /* isComplete= */ keys.size() <= MAX_POINT_DELETIONS);
              return Unit.VALUE;
            });
  }

  /** Does not wait for the disk. */
  public void deleteAll(StorageSession session) {
    NonBlockingReader reader = session.openReader();
    List<byte[]> keys = scanFirstKeys(reader);
    deleteKeys(session, keys, !reader.hasMisses() && keys.size() <= MAX_POINT_DELETIONS);
  }

  private void deleteKeys(StorageSession session, List<byte[]> keys, boolean isComplete) {
    if (isComplete) {
      keys.forEach(session::delete);
    } else {
      session.deleteRange(startKey, endKey);
    }
  }

  private List<byte[]> scanFirstKeys(NonBlockingReader reader) {
    return reader.scanKeys(startKey, endKey, MAX_POINT_DELETIONS + 1);
  }
}
