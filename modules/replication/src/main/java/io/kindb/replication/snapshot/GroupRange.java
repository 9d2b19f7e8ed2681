package io.kindb.replication.snapshot;

import io.kindb.storage.StorageSession;
import java.util.ArrayList;

/** The storage keys of one group. */
public record GroupRange(byte[] startKey, byte[] endKey) {
  /** Up to this many keys are deleted one by one, because a range deletion slows later reads. */
  private static final int MAX_POINT_DELETIONS = 1_000;

  public static GroupRange of(int groupId) {
    return new GroupRange(encodeGroupId(groupId), encodeGroupId(groupId + 1));
  }

  public void deleteAll(StorageSession session) {
    var keys = new ArrayList<byte[]>();
    session.scan(
        startKey,
        endKey,
        /* descending= */ false,
        (key, _) -> keys.add(key) && keys.size() <= MAX_POINT_DELETIONS);
    if (keys.size() > MAX_POINT_DELETIONS) {
      session.deleteRange(startKey, endKey);
    } else {
      keys.forEach(session::delete);
    }
  }

  private static byte[] encodeGroupId(int groupId) {
    return new byte[] {(byte) (groupId >>> 8), (byte) groupId};
  }
}
