package io.kindb.kvclient;

import io.kindb.partition.protocol.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * The origin of the running schema change.
 *
 * @param requestId null if no change is running, or several are
 * @param outlastsSession whether the change can take effect after its session has ended. That of a
 *     block cannot until it begins to commit.
 */
public record SchemaChangeOwner(@Nullable TransactionId requestId, boolean outlastsSession) {
  public static final SchemaChangeOwner NONE = new SchemaChangeOwner(null, false);
  public static final SchemaChangeOwner SEVERAL = new SchemaChangeOwner(null, true);

  /** Returns whether the change may be that of an ended session of {@code nodeId}. */
  public boolean mayOutlastSessionOf(int nodeId) {
    return outlastsSession && (requestId == null || requestId.getNodeId() == nodeId);
  }
}
