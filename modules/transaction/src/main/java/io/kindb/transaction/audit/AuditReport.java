package io.kindb.transaction.audit;

import java.util.List;

/**
 * The result of an audit.
 *
 * @param referenceCount the non-null references that were checked
 * @param findings the first of {@code findingCount} defects
 * @param uncheckedReplicaCount the replicas that were down, behind or moving, and were not compared
 */
public record AuditReport(
    long rowCount,
    long referenceCount,
    int partitionCount,
    long findingCount,
    List<Finding> findings,
    int uncheckedReplicaCount) {
  public static final int MAX_LISTED_FINDINGS = 1_000;
}
