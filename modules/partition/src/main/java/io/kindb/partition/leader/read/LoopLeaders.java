package io.kindb.partition.leader.read;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.LeaderListener;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one event loop remembers about all its leaders together, so that a {@link LoopScan} need not
 * visit each: their {@link Roster}, and the {@link KeyBounds} of the recently scanned relations.
 */
public final class LoopLeaders implements LeaderListener {
  private static final long MAX_BOUNDS_BYTES = 4 << 20;

  /** Each write of a relation with bounds costs a comparison. */
  private static final long BOUNDS_RETENTION_MILLIS = 60_000;

  private static final class RelationBounds {
    @Nullable KeyBounds ascending;
    @Nullable KeyBounds descending;
    long lastUseMillis;

    long estimateSizeBytes() {
      return (ascending == null ? 0 : ascending.estimateSizeBytes())
          + (descending == null ? 0 : descending.estimateSizeBytes());
    }
  }

  private final EventLoop loop;
  private final Supplier<List<ReadHandler>> servingLeaders;

  /** For the leaders of {@link #roster}, in the order of their last use. */
  private final Int2ObjectLinkedOpenHashMap<RelationBounds> boundsByRelationId =
      new Int2ObjectLinkedOpenHashMap<>();

  private final Int2IntOpenHashMap indexesByPartitionId = new Int2IntOpenHashMap();
  private Roster roster = new Roster(0, List.of());
  private boolean isRosterOutdated = true;

  public LoopLeaders(EventLoop loop, Supplier<List<ReadHandler>> servingLeaders) {
    this.loop = loop;
    this.servingLeaders = servingLeaders;
    indexesByPartitionId.defaultReturnValue(-1);
  }

  /** Must be called when a leader begins to serve, or its quorum changes. */
  public void recordRosterChange() {
    isRosterOutdated = true;
  }

  /** Must be called when a leadership ends. Nothing of it stays reachable from here. */
  public void recordLeaderLoss() {
    replaceRoster(new Roster(0, List.of()));
    isRosterOutdated = true;
  }

  @Override
  public void recordFenceChange() {
    roster.recordFenceChange();
  }

  @Override
  public void recordWrites(int partitionId, List<Write> writes) {
    int index = boundsByRelationId.isEmpty() ? -1 : indexesByPartitionId.get(partitionId);
    if (index < 0) {
      return;
    }
    for (Write write : writes) {
      RelationBounds bounds = boundsByRelationId.get(Keys.getRelationId(write.key()));
      if (bounds != null && !(write instanceof Write.RemoveEntry)) {
        if (bounds.ascending != null) {
          bounds.ascending.recordWrite(index, write.key());
        }
        if (bounds.descending != null) {
          bounds.descending.recordWrite(index, write.key());
        }
      }
    }
  }

  public void handleTick() {
    long oldestMillis = loop.getMonotonicMillis() - BOUNDS_RETENTION_MILLIS;
    boundsByRelationId.values().removeIf(bounds -> bounds.lastUseMillis < oldestMillis);
    long byteCount =
        boundsByRelationId.values().stream().mapToLong(RelationBounds::estimateSizeBytes).sum();
    while (byteCount > MAX_BOUNDS_BYTES) {
      byteCount -= boundsByRelationId.removeFirst().estimateSizeBytes();
    }
  }

  Roster getRoster() {
    if (isRosterOutdated) {
      isRosterOutdated = false;
      replaceRoster(new Roster(loop.getRandom().nextLong() | 1, servingLeaders.get()));
    }
    return roster;
  }

  /** Returns the bounds for the result of the last {@link #getRoster}. */
  KeyBounds getBounds(int relationId, boolean descending) {
    RelationBounds bounds = boundsByRelationId.getAndMoveToLast(relationId);
    if (bounds == null) {
      bounds = new RelationBounds();
      boundsByRelationId.put(relationId, bounds);
    }
    bounds.lastUseMillis = loop.getMonotonicMillis();
    KeyBounds found = descending ? bounds.descending : bounds.ascending;
    if (found == null) {
      found = new KeyBounds(relationId, descending, roster.leaders.size());
      bounds.ascending = descending ? bounds.ascending : found;
      bounds.descending = descending ? found : bounds.descending;
    }
    return found;
  }

  private void replaceRoster(Roster newRoster) {
    if (!newRoster.leaders.equals(roster.leaders)) {
      boundsByRelationId.clear();
      indexesByPartitionId.clear();
      for (ReadHandler leader : newRoster.leaders) {
        indexesByPartitionId.put(
            leader.getLeadership().getPartitionId(), indexesByPartitionId.size());
      }
    }
    roster = newRoster;
  }
}
