package io.kindb.sql.session;

import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryUse;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The large unnamed statements that the idle sessions of one event loop have already used. The
 * protocol allows another Bind, but drivers send a new Parse, so they are evicted when memory is
 * short.
 */
final class IdleStatements {
  /** A statement up to this size is never evicted. */
  static final int MIN_EVICTED_BYTES = 128 << 10;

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
   * Evicts the oldest statements while the node's statements take more than a sixteenth of its
   * budget. The newest is the likeliest to be bound again, and is evicted only above an eighth.
   */
  void evictStatements() {
    while (!holders.isEmpty()
        && budget.getUsage(MemoryUse.SYNTAX_TREES).reservedBytes()
            > budget.getCapacityBytes() / (holders.size() > 1 ? 16 : 8)) {
      holders.removeFirst().removeStatement("");
    }
  }
}
