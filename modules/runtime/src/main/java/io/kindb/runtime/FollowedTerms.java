package io.kindb.runtime;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntBidirectionalIterator;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * By group, the term in which this node's replica follows a leader, or 0. Thread-safe.
 *
 * <p>Invariant: the replica's event loop sets the term before any vote for a later one counts. So
 * an {@link Echoes.Echo} that has read a term precedes those votes (I6).
 */
public final class FollowedTerms {
  private final AtomicLongArray termsByGroupId = new AtomicLongArray(1 << 15);

  /** The version of each group's last change, in ascending order. */
  private final Int2LongLinkedOpenHashMap versionsByGroupId = new Int2LongLinkedOpenHashMap();

  private volatile long bootId;
  private volatile long version;

  /** Must precede the first term. */
  public void setBootId(long newBootId) {
    bootId = newBootId;
  }

  public long getBootId() {
    return bootId;
  }

  /** Returns the number of changes so far. */
  public long getVersion() {
    return version;
  }

  public long getTerm(int groupId) {
    return termsByGroupId.get(groupId);
  }

  /** {@code claim} has pairs of a group id and a term, from a leader of release 0.5.0. */
  public boolean followsAll(long[] claim) {
    return IntStream.range(0, claim.length / 2)
        .allMatch(index -> getTerm((int) claim[2 * index]) == claim[2 * index + 1]);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The lock guards the update.
  public synchronized void setTerm(int groupId, long term) {
    termsByGroupId.set(groupId, term);
    versionsByGroupId.putAndMoveToLast(groupId, ++version);
  }

  /** The groups that have changed up to {@code version}, and their terms in that version. */
  public record Changes(long version, int[] groupIds, long[] terms) {}

  /** Returns the changes after {@code baseVersion}. */
  public synchronized Changes listChanges(long baseVersion) {
    var groupIds = new IntArrayList();
    if (baseVersion < version) {
      IntBidirectionalIterator earlierIds =
          versionsByGroupId.keySet().iterator(versionsByGroupId.lastIntKey());
      while (earlierIds.hasPrevious()) {
        int groupId = earlierIds.previousInt();
        if (versionsByGroupId.get(groupId) <= baseVersion) {
          break;
        }
        groupIds.add(groupId);
      }
    }
    return new Changes(
        version, groupIds.toIntArray(), groupIds.intStream().mapToLong(this::getTerm).toArray());
  }
}
