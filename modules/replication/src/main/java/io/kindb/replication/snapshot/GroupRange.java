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

  /** Completes when {@link #deleteAll} can tell from memory whether the group has few keys. */
  public Promise<Unit> preloadKeys(StorageSession session) {
    return session.preloadReads(this::scanFirstKeys);
  }

  /** Does not wait for the disk. */
  public void deleteAll(StorageSession session) {
    NonBlockingReader reader = session.openReader();
    List<byte[]> keys = scanFirstKeys(reader);
    if (reader.hasMisses() || keys.size() > MAX_POINT_DELETIONS) {
      session.deleteRange(startKey, endKey);
    } else {
      keys.forEach(session::delete);
    }
  }

  private List<byte[]> scanFirstKeys(NonBlockingReader reader) {
    return reader.scanKeys(startKey, endKey, MAX_POINT_DELETIONS + 1);
  }
}
