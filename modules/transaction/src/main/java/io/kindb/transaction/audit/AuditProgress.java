package io.kindb.transaction.audit;

/**
 * The finished part of one slice or pass.
 *
 * @param scannedCount the partitions whose rows and entries have been read
 * @param comparedCount the partitions whose replicas have been compared
 */
public record AuditProgress(long rowCount, int scannedCount, int comparedCount) {
  static final AuditProgress NONE = new AuditProgress(0, 0, 0);

  AuditProgress addProgress(AuditProgress other) {
    return new AuditProgress(
        rowCount + other.rowCount,
        scannedCount + other.scannedCount,
        comparedCount + other.comparedCount);
  }
}
