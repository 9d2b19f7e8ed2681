package io.kindb.partition.lock;

import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.TransactionId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One transaction in a {@link RowLockTable}. Its random token proves that it has lost no lock: the
 * table takes a lock away only by removing the whole holder.
 */
public final class RowLockHolder {
  final NavigableMap<Long, RowLockClaim> claimsByNumber = new TreeMap<>();

  /** A new request with a lower number is a late copy of one that has been released. */
  long minNumber;

  private final TransactionId owner;
  private final long token;
  private boolean stagesSchema;

  RowLockHolder(TransactionId owner, long token) {
    this.owner = owner;
    this.token = token;
  }

  public TransactionId getOwner() {
    return owner;
  }

  public long getToken() {
    return token;
  }

  public int getClaimCount() {
    return claimsByNumber.size();
  }

  public void recordStagedSchema() {
    stagesSchema = true;
  }

  public boolean hasStagedSchema() {
    return stagesSchema;
  }

  public List<LockRequest> listGrantedLocks() {
    return claimsByNumber.values().stream()
        .filter(RowLockClaim::isGranted)
        .map(RowLockClaim::getRequest)
        .toList();
  }

  /** Returns the claims that are queued. A transaction has at most one. */
  public List<RowLockClaim> listWaitingClaims() {
    return claimsByNumber.values().stream().filter(RowLockClaim::isWaiting).toList();
  }
}
