package io.kindb.cascade;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;

/**
 * Contains the exceptions of one {@link CascadeLevel}. After one, the level's progress is
 * uncertain, so the leaderships of its tombstones restart, and drive them again in a new level.
 */
final class LevelGuard {
  private final Runnable levelRemoval;
  private final Int2ObjectMap<TombstoneHandle> handlesByPartitionId =
      new Int2ObjectLinkedOpenHashMap<>(1);

  LevelGuard(Runnable levelRemoval) {
    this.levelRemoval = levelRemoval;
  }

  void addHandle(TombstoneHandle handle) {
    handlesByPartitionId.put(Keys.getPartitionId(handle.getTombstone().rowKey()), handle);
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException defect) {
      handleFailure(defect);
    }
  }

  void handleFailure(RuntimeException defect) {
    levelRemoval.run();
    List.copyOf(handlesByPartitionId.values()).forEach(handle -> handle.restartLeadership(defect));
  }
}
