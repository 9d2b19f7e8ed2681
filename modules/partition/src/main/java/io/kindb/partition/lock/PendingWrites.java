package io.kindb.partition.lock;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Mutation;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The writes that have a timestamp but are not applied yet, ordered by key. Removals of entries are
 * left out: a reader that sees such an entry rejects it at its row.
 */
public final class PendingWrites {
  private record PendingWrite(byte[] key, long voteTimestamp, @Nullable LockOwner owner) {}

  private static final Comparator<PendingWrite> ORDER =
      (first, second) -> {
        int order = Arrays.compareUnsigned(first.key, second.key);
        return order != 0 ? order : Long.compare(first.voteTimestamp, second.voteTimestamp);
      };

  private final TreeSet<PendingWrite> writes = new TreeSet<>(ORDER);

  /** Makes readers of the mutation's keys wait for the release of {@code owner}. */
  public void addWrites(Mutation mutation, long voteTimestamp, LockOwner owner) {
    for (Write write : mutation.writes()) {
      if (!(write instanceof Write.RemoveEntry)) {
        writes.add(new PendingWrite(write.key(), voteTimestamp, owner));
      }
    }
  }

  public void removeWrites(Mutation mutation, long voteTimestamp) {
    for (Write write : mutation.writes()) {
      if (!(write instanceof Write.RemoveEntry)) {
        writes.remove(new PendingWrite(write.key(), voteTimestamp, null));
      }
    }
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /**
   * Adds to {@code owners} the writers in {@code [startKey, endKey)} that voted by {@code
   * timestamp}.
   */
  public void collectOwners(
      byte[] startKey, byte[] endKey, long timestamp, Collection<LockOwner> owners) {
    if (writes.isEmpty()) {
      return;
    }
    for (PendingWrite write :
        writes.subSet(new PendingWrite(startKey, 0, null), new PendingWrite(endKey, 0, null))) {
      if (write.voteTimestamp <= timestamp) {
        owners.add(requireNonNull(write.owner));
      }
    }
  }
}
