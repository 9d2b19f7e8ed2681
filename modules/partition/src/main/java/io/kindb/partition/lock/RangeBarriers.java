package io.kindb.partition.lock;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The barriers on key ranges of one leadership. They end with it, and their readers then start
 * again. docs/internals/snapshots.md has the argument.
 *
 * <p>Invariant (I19): while a barrier is open, its keys are written only by the commits that it has
 * reported when it opened. A later commit waits for its close, and any other write expires it.
 */
public final class RangeBarriers {
  /** The keys of one barrier in this partition. */
  public static final class Barrier {
    private final TransactionId id;
    private final long token;
    private final long expiryMillis;
    private final Set<byte[]> rowKeys = KeyMap.createLookupSet();
    private final List<KeySpan> spans = new ArrayList<>(1);
    private final List<LockOwner> reportedOwners = new ArrayList<>(0);
    private final Promise<Unit> ended = new Promise<>();

    private Barrier(TransactionId id, long token, long expiryMillis) {
      this.id = id;
      this.token = token;
      this.expiryMillis = expiryMillis;
    }

    /** The removal of an entry changes no result, since its row has changed before. */
    public boolean conflictsWith(List<Write> writes) {
      for (Write write : writes) {
        if (!(write instanceof Write.RemoveEntry) && containsKey(write.key())) {
          return true;
        }
      }
      return false;
    }

    private boolean containsKey(byte[] key) {
      for (KeySpan span : spans) {
        if (span.containsKey(key)) {
          return true;
        }
      }
      return rowKeys.contains(key);
    }

    private boolean overlaps(KeySpan range) {
      return spans.stream().anyMatch(span -> span.overlaps(range.startKey(), range.endKey()))
          || rowKeys.stream().anyMatch(range::containsKey);
    }

    public long getToken() {
      return token;
    }

    public void addRanges(List<byte[]> addedKeys, List<KeySpan> addedSpans) {
      rowKeys.addAll(addedKeys);
      spans.addAll(addedSpans);
    }

    public void recordReport(LockOwner owner) {
      reportedOwners.add(owner);
    }
  }

  private final EventLoop loop;

  /** Includes the closed ones until their timeouts, since a close can be repeated. */
  private final Map<TransactionId, Barrier> barriersById = new LinkedHashMap<>(0);

  private final List<Barrier> openBarriers = new ArrayList<>(0);

  public RangeBarriers(EventLoop loop) {
    this.loop = loop;
  }

  /** A barrier that has expired is opened again, with another token. */
  public Barrier openBarrier(TransactionId id, long timeoutMillis) {
    return barriersById.computeIfAbsent(
        id,
        _ -> {
          long token = loop.getRandom().nextLong() | 1;
          openBarriers.add(new Barrier(id, token, loop.getMonotonicMillis() + timeoutMillis));
          return openBarriers.getLast();
        });
  }

  /**
   * Returns whether the barrier has lasted from its opening with {@code token} to its first close.
   * The clock must have been raised to the snapshot's timestamp.
   */
  public boolean closeBarrier(TransactionId id, long token) {
    Barrier barrier = barriersById.get(id);
    if (barrier != null) {
      endBarrier(barrier);
    }
    return barrier != null && barrier.token == token;
  }

  /**
   * Returns null if a commit of {@code writes} that arrives now may proceed. It waits only for the
   * barriers that are open now, so overlapping ones cannot starve it.
   */
  public @Nullable Promise<?> findWait(List<Write> writes) {
    if (openBarriers.isEmpty()) {
      return null;
    }
    List<Promise<Unit>> waits =
        openBarriers.stream()
            .filter(barrier -> barrier.conflictsWith(writes))
            .map(barrier -> barrier.ended)
            .toList();
    return waits.isEmpty() ? null : Promise.all(waits);
  }

  /** Must be called when {@code writes} get their timestamp. */
  public void recordWrites(List<Write> writes, LockOwner owner) {
    if (!openBarriers.isEmpty()) {
      expireBarriers(
          openBarriers,
          barrier -> !barrier.reportedOwners.contains(owner) && barrier.conflictsWith(writes));
    }
  }

  /** As {@link #recordWrites}, for the removal of {@code ranges}. */
  public void recordRemoval(List<KeySpan> ranges) {
    expireBarriers(openBarriers, barrier -> ranges.stream().anyMatch(barrier::overlaps));
  }

  public void handleTick() {
    if (!barriersById.isEmpty()) {
      long nowMillis = loop.getMonotonicMillis();
      expireBarriers(barriersById.values(), barrier -> barrier.expiryMillis <= nowMillis);
    }
  }

  private void expireBarriers(Collection<Barrier> candidates, Predicate<Barrier> condition) {
    for (Barrier barrier : candidates.stream().filter(condition).toList()) {
      barriersById.remove(barrier.id);
      endBarrier(barrier);
    }
  }

  private void endBarrier(Barrier barrier) {
    if (openBarriers.remove(barrier)) {
      barrier.reportedOwners.clear();
      // No commit may be evaluated in the middle of a batch of reads.
      loop.execute(() -> barrier.ended.complete(Unit.VALUE));
    }
  }
}
