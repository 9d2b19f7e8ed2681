package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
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
  private record ProposedPatch(PendingMutation pending, Write.PutRow put) {}

  /** The last patch of each row, until it is applied. */
  private final Map<byte[], ProposedPatch> lastPatchesByKey = KeyMap.createLookupMap();

  /**
   * Returns the result of {@code write}, whose row is locked and live, or null if it does not
   * apply.
   */
  Write.@Nullable PutRow evaluatePatch(
      Write.PatchRow write, Schema schema, PendingMutation pending) {
    byte[] key = write.key();
    ProposedPatch last = lastPatchesByKey.isEmpty() ? null : lastPatchesByKey.get(key);
    if (last != null) {
      pending.setBeforeImage(
          key, RowCodec.createStoredValue(last.pending.getVoteTimestamp(), last.put.payload()));
    }
    byte[] storedValue =
        requireNonNull(pending.readRow(key), "PatchRow without a RowLive condition");
    byte[] payload =
        write.patch().computePayload(schema.getTable(Keys.getRelationId(key)), key, storedValue);
    return payload == null ? null : new Write.PutRow(key, payload);
  }

  /**
   * Lets later patches build on {@code put}. The commit of {@code pending} must be proposed next.
   */
  void recordProposal(Write.PutRow put, PendingMutation pending) {
    var proposed = new ProposedPatch(pending, put);
    lastPatchesByKey.put(put.key(), proposed);
    pending.awaitRelease().onValue(_ -> lastPatchesByKey.remove(put.key(), proposed));
  }
}
