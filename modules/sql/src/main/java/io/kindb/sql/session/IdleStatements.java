package io.kindb.sql.session;

import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The large unnamed statements that the idle sessions of one event loop have already used. The
 * protocol allows another Bind, but drivers send a new Parse, so they are evicted when memory is
 * short.
 */
final class IdleStatements {
  private final MemoryBudget budget;

  /** In the order in which the sessions became idle. */
  private final SequencedSet<NamedObjects> holders = new LinkedHashSet<>();

  IdleStatements(MemoryBudget budget) {
    this.budget = budget;
  }

  void addHolder(NamedObjects holder) {
    holders.addLast(holder);
    evictStatements();
  }

  void removeHolder(NamedObjects holder) {
    holders.remove(holder);
  }

  /**
   * Evicts the oldest statements while the node's sessions reserve more than a quarter of their
   * share. The newest is the likeliest to be bound again, and is evicted only above half.
   */
  void evictStatements() {
    while (!holders.isEmpty()
        && budget.getUsage(MemoryClass.SESSIONS).reservedBytes()
            > budget.getShareBytes(MemoryClass.SESSIONS) / (holders.size() > 1 ? 4 : 2)) {
      holders.removeFirst().removeStatement("");
    }
  }
}
