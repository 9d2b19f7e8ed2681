package io.kindb.partition.leader.lock;

import io.kindb.partition.lock.RowLockHolder;
import io.kindb.partition.lock.RowLockTable;
import io.kindb.partition.protocol.HolderQuery;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Ends the row locks of transactions whose gateway has died, and forgets those that ended without a
 * lock here. Once a second it asks each gateway loop about the holders that were already present in
 * the previous round. So a short transaction costs no message, and a long one costs one for each
 * event loop.
 */
public final class HolderMonitor {
  private static final long ROUND_MILLIS = 1_000;

  /** Rounds are counted instead of time, so that a pause of this node ends no lock. */
  private static final int MAX_UNANSWERED_COUNT = 4;

  /**
   * Planning the commit of a large transaction occupies its loop, which gets more rounds for it.
   */
  private static final int LOCKS_PER_EXTRA_ROUND = 10_000;

  private record Entry(RowLockTable table, RowLockHolder holder) {}

  private final EventLoop loop;
  private final Supplier<List<RowLockTable>> tables;
  private final Map<Integer, Integer> remainingRoundsByOrigin = new HashMap<>();
  private Set<TransactionId> previousOwners = Set.of();
  private long nextRoundMillis;

  /** {@code tables} lists the tables of the partitions that {@code loop} leads. */
  public HolderMonitor(EventLoop loop, Supplier<List<RowLockTable>> tables) {
    this.loop = loop;
    this.tables = tables;
  }

  public void handleTick() {
    if (loop.getMonotonicMillis() < nextRoundMillis) {
      return;
    }
    nextRoundMillis = loop.getMonotonicMillis() + ROUND_MILLIS;
    var owners = new HashSet<TransactionId>();
    SortedMap<Integer, List<Entry>> entriesByOrigin = new TreeMap<>();
    for (RowLockTable table : tables.get()) {
      for (RowLockHolder holder : table.getHolders()) {
        TransactionId owner = holder.getOwner();
        owners.add(owner);
        if (owner.hasGateway() && previousOwners.contains(owner)) {
          entriesByOrigin
              .computeIfAbsent(owner.origin(), _ -> new ArrayList<>())
              .add(new Entry(table, holder));
        }
      }
    }
    previousOwners = owners;
    remainingRoundsByOrigin.keySet().retainAll(entriesByOrigin.keySet());
    entriesByOrigin.values().forEach(this::queryGateway);
  }

  /** Ends the row locks of all transactions of {@code nodeId}. */
  public void removeHoldersOf(int nodeId) {
    for (RowLockTable table : tables.get()) {
      List.copyOf(table.getHolders()).stream()
          .filter(holder -> holder.getOwner().getNodeId() == nodeId)
          .forEach(table::removeHolder);
    }
  }

  private void queryGateway(List<Entry> entries) {
    List<TransactionId> ids =
        entries.stream().map(entry -> entry.holder.getOwner()).distinct().toList();
    TransactionId first = ids.getFirst();
    if (remainingRoundsByOrigin.merge(
            first.origin(), MAX_UNANSWERED_COUNT - 1, (rounds, _) -> rounds - 1)
        < 0) {
      entries.forEach(entry -> entry.table.removeHolder(entry.holder));
      return;
    }
    loop.getMessenger()
        .call(
            HolderQuery.SERVICE,
            first.getNodeId(),
            first.getLoopIndex(),
            new HolderQuery(ids),
            MAX_UNANSWERED_COUNT * ROUND_MILLIS)
        .onComplete(
            (answer, _) -> {
              if (answer != null) {
                remainingRoundsByOrigin.put(
                    first.origin(),
                    MAX_UNANSWERED_COUNT + (int) (answer.lockCount() / LOCKS_PER_EXTRA_ROUND));
                removeHolders(entries, new HashSet<>(answer.endedIds()));
              }
            });
  }

  private static void removeHolders(List<Entry> entries, Set<TransactionId> endedIds) {
    for (Entry entry : entries) {
      if (endedIds.contains(entry.holder.getOwner())) {
        entry.table.removeHolder(entry.holder);
      }
    }
  }
}
