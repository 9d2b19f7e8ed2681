package io.kindb.transaction.execution;

import io.kindb.catalog.Schema;
import io.kindb.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The transaction blocks of one event loop. While another session is about to lock tables, those
 * that already write them may finish, and the others may not start to.
 *
 * <p>No safety depends on this. A block that it misses gets SQLSTATE 40001 from the lock's epoch.
 */
public final class OpenBlocks {
  private final EventLoop loop;
  private final Set<TransactionState> blocks = new LinkedHashSet<>();
  private final Set<TransactionState> drainingBlocks = new LinkedHashSet<>();
  private Set<Integer> drainedTableIds = Set.of();
  private long drainEndVersion;
  private long drainEndMillis = Long.MIN_VALUE;

  OpenBlocks(EventLoop loop) {
    this.loop = loop;
  }

  public void addBlock(TransactionState block) {
    blocks.add(block);
  }

  public void removeBlock(TransactionState block) {
    blocks.remove(block);
    drainingBlocks.remove(block);
  }

  /**
   * Admits no new writer of {@code tableIds} below {@code lockVersion}, for at most {@code
   * timeoutMillis} from the first such call. Returns whether an admitted one can still finish.
   */
  public boolean drainTables(Set<Integer> tableIds, long lockVersion, long timeoutMillis) {
    if (lockVersion != drainEndVersion || !tableIds.equals(drainedTableIds) || hasDrainExpired()) {
      drainedTableIds = tableIds;
      drainEndVersion = lockVersion;
      drainEndMillis = loop.getMonotonicMillis() + timeoutMillis;
      drainingBlocks.clear();
      blocks.stream().filter(block -> block.writesAnyTable(tableIds)).forEach(drainingBlocks::add);
    }
    return drainingBlocks.stream()
        .anyMatch(block -> block.holdsLocks() && !block.getLocks().awaitsSchemaChange());
  }

  /**
   * Returns whether {@code block} may keep the locks of a statement that ran under {@code schema}.
   */
  boolean isAdmitted(TransactionState block, Schema schema) {
    return schema.getVersion() >= drainEndVersion
        || hasDrainExpired()
        || drainingBlocks.contains(block)
        || !block.writesAnyTable(drainedTableIds);
  }

  private boolean hasDrainExpired() {
    return loop.getMonotonicMillis() >= drainEndMillis;
  }
}
