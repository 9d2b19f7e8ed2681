package io.kindb.integrity.cascade;

import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.txn.Gateway;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Drives the tombstones of the partitions that one event loop leads. */
public final class CascadeDriver implements Consumer<TombstoneHandle> {
  private static final int STARTS_PER_TURN = 512;

  private final Gateway gateway;
  private final EntryRemover entryRemover;
  private final ArrayDeque<TombstoneHandle> newTombstones = new ArrayDeque<>();
  private final Map<CascadeLevel.Id, CascadeLevel> levelsById = new HashMap<>();

  public CascadeDriver(Gateway gateway) {
    this.gateway = gateway;
    entryRemover = new EntryRemover(gateway);
  }

  @Override
  public void accept(TombstoneHandle handle) {
    if (newTombstones.isEmpty()) {
      gateway.loop().executeAtEndOfTurn(this::startTombstones);
    }
    newTombstones.add(handle);
  }

  private void startTombstones() {
    for (int count = 0; count < STARTS_PER_TURN && !newTombstones.isEmpty(); count++) {
      startTombstone(newTombstones.remove());
    }
    if (!newTombstones.isEmpty()) {
      gateway.loop().executeNextTurn(this::startTombstones);
    }
  }

  private void startTombstone(TombstoneHandle handle) {
    Tombstone tombstone = handle.getTombstone();
    var task = new TombstoneTask(gateway, entryRemover, handle);
    if (tombstone.hasChildren()) {
      var levelId =
          new CascadeLevel.Id(
              tombstone.cascadeId(), tombstone.catalogVersion(), tombstone.depth() + 1);
      levelsById
          .computeIfAbsent(
              levelId, id -> new CascadeLevel(gateway, id, () -> levelsById.remove(id)))
          .addTask(task);
    } else {
      task.finishIfDone();
    }
  }
}
