package io.kindb.integrity.transaction;

import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.txn.ContendedKeys;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The buffered updates of a block that their partitions may evaluate again at the commit, so that
 * they do not conflict with other writers.
 *
 * <p>Invariant: since the first of them, the client has learned nothing but that its patches and
 * inserts succeeded. Those statements could so have run at the commit. After any other read, the
 * client may rely on an update as a lock, and the commit requires the version that was read.
 */
final class BlockPatches {
  private final ContendedKeys leasedPatchKeys;
  private final Map<byte[], Write.PatchRow> patchesByKey = KeyMap.createMap();

  BlockPatches(ContendedKeys leasedPatchKeys) {
    this.leasedPatchKeys = leasedPatchKeys;
  }

  void addPatch(Write.PatchRow patch) {
    patchesByKey.put(patch.key(), patch);
  }

  Write.@Nullable PatchRow findPatch(byte[] key) {
    return patchesByKey.get(key);
  }

  /** Returns whether the update of {@code key} is likely to commit without a conflict. */
  boolean avoidsConflict(byte[] key) {
    return patchesByKey.containsKey(key) && !leasedPatchKeys.isContended(key);
  }

  /** Makes later blocks, which are likely to read as this one did, queue for these rows. */
  void recordDiscard() {
    patchesByKey.keySet().forEach(leasedPatchKeys::recordConflict);
  }
}
