package io.kindb.partition.leader.commit;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.leader.ProposedRows;
import io.kindb.partition.protocol.Write;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates patches. A patch does not wait for the earlier patches of its row to be applied: it
 * builds on the last one proposed, which precedes it in the log. So one replication round commits
 * any number of updates of a hot row.
 */
final class RowPatcher {
  private final ProposedRows patchedRows = new ProposedRows();

  /**
   * Returns the result of {@code write}, whose row is locked and live, or null if it does not
   * apply.
   */
  Write.@Nullable PutRow evaluatePatch(
      Write.PatchRow write, Schema schema, PendingMutation pending) {
    byte[] key = write.key();
    patchedRows.replaceBeforeImage(key, pending);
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
    patchedRows.addVersion(put, pending);
  }
}
