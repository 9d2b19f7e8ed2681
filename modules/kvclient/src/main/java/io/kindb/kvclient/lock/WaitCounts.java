package io.kindb.kvclient.lock;

/**
 * How often a transaction has waited for a row lock.
 *
 * @param forMigrations how many of those waits were for a block with a staged schema change
 */
public record WaitCounts(long total, long forMigrations) {
  public static final WaitCounts NONE = new WaitCounts(0, 0);

  WaitCounts addWait(boolean isForMigration) {
    return new WaitCounts(total + 1, forMigrations + (isForMigration ? 1 : 0));
  }
}
