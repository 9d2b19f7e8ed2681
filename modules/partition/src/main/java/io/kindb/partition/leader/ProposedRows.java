package io.kindb.partition.leader;

import io.kindb.catalog.RowCodec;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last proposed version of some rows, until it is applied. A mutation can build on such a
 * version without waiting: it follows in the log, so it is applied only if that version is.
 */
public final class ProposedRows {
  private record Version(PendingMutation pending, Write.PutRow put) {}

  private final Map<byte[], Version> versionsByKey = KeyMap.createLookupMap();

  /** The mutation of {@code pending}, which cannot abort, must be proposed next. */
  public void addVersion(Write.PutRow put, PendingMutation pending) {
    var version = new Version(pending, put);
    versionsByKey.put(put.key(), version);
    pending.awaitRelease().onValue(_ -> versionsByKey.remove(put.key(), version));
  }

  public boolean isWrittenBy(byte[] key, LockOwner owner) {
    Version version = findVersion(key);
    return version != null && version.pending.getOwner().equals(owner);
  }

  /** Makes {@code pending} read the proposed version of {@code key}, if there is one. */
  public void replaceBeforeImage(byte[] key, PendingMutation pending) {
    Version version = findVersion(key);
    if (version != null) {
      pending.setBeforeImage(
          key,
          RowCodec.createStoredValue(version.pending.getVoteTimestamp(), version.put.payload()));
    }
  }

  private @Nullable Version findVersion(byte[] key) {
    return versionsByKey.isEmpty() ? null : versionsByKey.get(key);
  }
}
