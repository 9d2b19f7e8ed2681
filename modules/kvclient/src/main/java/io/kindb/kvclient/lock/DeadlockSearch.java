package io.kindb.kvclient.lock;

import io.kindb.kvclient.LockRegistry;
import io.kindb.kvclient.LockWait;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether one wait is the victim of a deadlock. It follows the wait-for edges breadth
 * first: a leader names the blockers of a wait, and a blocker's gateway names the blocker's own
 * wait.
 *
 * <p>Only smaller waits, by {@link LockWait#VICTIM_ORDER}, are followed. So exactly one member of a
 * cycle finds it, and no transaction has to abort another.
 *
 * <p>The edges are read at different times. A cycle counts only if a second search finds it among
 * the same waits. All of them were then in progress between the searches, and released nothing.
 *
 * <p>A transaction that waits for a schema change waits for the one block that has staged changes.
 * That block ends such waits among its blockers, since it would lose every such cycle on a busy
 * table.
 */
final class DeadlockSearch {
  private final LockRegistry registry;
  private final LockWait start;
  private final Predicate<LockWait> isCandidate;
  private final boolean endsSchemaWaits;
  private final Set<TransactionId> visitedOwners = new HashSet<>();
  private final Set<LockWait> visitedWaits = new HashSet<>();

  private DeadlockSearch(
      LockRegistry registry,
      LockWait start,
      Predicate<LockWait> isCandidate,
      boolean endsSchemaWaits) {
    this.endsSchemaWaits = endsSchemaWaits;
    this.registry = registry;
    this.start = start;
    this.isCandidate = isCandidate;
  }

  static Promise<Boolean> isVictim(LockRegistry registry, LockWait wait) {
    var first =
        new DeadlockSearch(
            registry, wait, other -> LockWait.VICTIM_ORDER.compare(other, wait) < 0, false);
    return first
        .findCycle(List.of(wait))
        .then(
            found ->
                found
                    ? new DeadlockSearch(registry, wait, first.visitedWaits::contains, false)
                        .findCycle(List.of(wait))
                    : Promise.of(false));
  }

  /**
   * Ends the schema waits of all transactions that {@code wait}, of a staging block, depends on.
   */
  static Promise<?> endSchemaWaits(LockRegistry registry, LockWait wait) {
    return new DeadlockSearch(registry, wait, _ -> true, true).findCycle(List.of(wait));
  }

  private Promise<Boolean> findCycle(List<LockWait> level) {
    if (level.isEmpty()) {
      return Promise.of(false);
    }
    return Parallel.map(level, registry::fetchBlockers)
        .then(
            blockerLists -> {
              List<TransactionId> blockers =
                  blockerLists.stream().flatMap(List::stream).filter(visitedOwners::add).toList();
              return blockers.contains(start.owner())
                  ? Promise.of(true)
                  : Parallel.map(blockers, owner -> registry.fetchStatus(owner, endsSchemaWaits))
                      .map(this::selectWaits)
                      .then(this::findCycle);
            });
  }

  private List<LockWait> selectWaits(List<LockRegistry.Status> statuses) {
    var waits = new ArrayList<LockWait>();
    for (LockRegistry.Status status : statuses) {
      LockWait wait = status.currentWait();
      if (wait != null && isCandidate.test(wait)) {
        visitedWaits.add(wait);
        waits.add(wait);
      }
    }
    return waits;
  }
}
