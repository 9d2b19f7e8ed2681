package io.kindb.kvclient;

import io.kindb.partition.protocol.TransactionId;
import java.util.Comparator;

/**
 * One wait of a transaction for a row lock. A transaction has at most one at a time, and releases
 * no lock during it.
 *
 * @param startTimestamp a value of the gateway's hybrid clock, which identifies the wait
 */
public record LockWait(
    TransactionId owner, int partitionId, long startTimestamp, boolean restartable) {
  /** The greatest wait of a cycle is its victim. The one that began last has closed the cycle. */
  public static final Comparator<LockWait> VICTIM_ORDER =
      Comparator.comparing(LockWait::restartable)
          .thenComparingLong(LockWait::startTimestamp)
          .thenComparing(LockWait::owner);
}
