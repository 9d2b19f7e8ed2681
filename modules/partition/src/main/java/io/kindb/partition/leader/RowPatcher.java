package io.kindb.partition.leader;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates patches. A patch does not wait for the earlier patches of its row to be applied: it
 * builds on the last one proposed, which precedes it in the log. So one replication round commits
 * any number of updates of a hot row.
 */
final class RowPatcher {
  private final Leadership leadership;

  /** The last patch of each row, until it is applied. */
  private final Map<byte[], PendingMutation> lastPatchesByKey = KeyMap.createLookupMap();

  RowPatcher(Leadership leadership) {
    this.leadership = leadership;
  }

  /**
   * Returns the reason for a no vote, or null after filling in {@code pending}, which must then be
   * proposed.
   */
  @Nullable AbortReason evaluatePatch(
      Write.PatchRow write, Schema schema, PendingMutation pending) {
    byte[] key = write.key();
    byte[] storedValue = readLatestValue(key);
    if (storedValue == null) {
      return AbortReason.ROW_ABSENT;
    }
    byte[] payload =
        write.patch().computePayload(schema.getTable(Keys.getRelationId(key)), key, storedValue);
    if (payload == null) {
      return AbortReason.ROW_CHANGED;
    }
    pending.setBeforeImage(key, storedValue);
    pending.getMutation().writes().add(new Write.PutRow(key, payload));
    lastPatchesByKey.put(key, pending);
    pending.awaitRelease().onValue(_ -> lastPatchesByKey.remove(key, pending));
    return null;
  }

  private byte @Nullable [] readLatestValue(byte[] key) {
    PendingMutation lastPatch = lastPatchesByKey.isEmpty() ? null : lastPatchesByKey.get(key);
    return lastPatch != null
            && lastPatch.getMutation().writes().getFirst() instanceof Write.PutRow put
        ? RowCodec.createStoredValue(lastPatch.getVoteTimestamp(), put.payload())
        : leadership.storage.get(key);
  }
}
