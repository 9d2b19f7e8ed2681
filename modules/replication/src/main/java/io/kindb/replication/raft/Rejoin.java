package io.kindb.replication.raft;

import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a no-op entry that ends the suspicion of some boots. The entry was created after
 * they had started, so it follows everything that their stores may have forgotten.
 *
 * @param isRecovery whether this is the first entry of the winner of a {@link RecoveryElection}.
 *     Any other takes effect only once it is committed, because its leader may have been deposed.
 */
record Rejoin(boolean isRecovery, SortedMap<Integer, Long> bootIdsByNodeId) {
  private static final Codec<Rejoin> CODEC = RecordCodec.create(Rejoin.class);

  /** Returns the payload of {@code entry} if that is a rejoin which names {@code bootId}. */
  static @Nullable Rejoin findForBoot(LogEntry entry, int nodeId, long bootId) {
    if (entry.kind() != LogEntry.Kind.NO_OP || entry.payload().length == 0) {
      return null;
    }
    Rejoin rejoin = CODEC.decode(entry.payload());
    Long namedBootId = rejoin.bootIdsByNodeId.get(nodeId);
    return namedBootId != null && namedBootId == bootId ? rejoin : null;
  }

  byte[] encode() {
    return CODEC.encode(this);
  }
}
