package io.kindb.transaction.audit;

import java.util.ArrayList;
import java.util.List;

/** The counts and findings of an audit in progress. */
final class AuditTally {
  private final List<Finding> findings = new ArrayList<>();
  private long findingCount;
  EntryDigest digest;
  long rowCount;
  long referenceCount;
  int uncheckedReplicaCount;
  int scannedPartitionCount;
  int comparedPartitionCount;

  AuditTally(int partitionCount, boolean hasSketch) {
    digest = EntryDigest.createEmpty(partitionCount, hasSketch);
  }

  AuditProgress getProgress() {
    return new AuditProgress(rowCount, scannedPartitionCount, comparedPartitionCount);
  }

  void addFinding(Finding finding) {
    findingCount++;
    if (findings.size() < AuditReport.MAX_LISTED_FINDINGS) {
      findings.add(finding);
    }
  }

  void addFindings(AuditReport report) {
    report.findings().forEach(this::addFinding);
    findingCount += report.findingCount() - report.findings().size();
  }

  void addResult(SliceResult result) {
    AuditReport report = result.report();
    addFindings(report);
    digest = digest.addDigest(result.digest());
    rowCount += report.rowCount();
    referenceCount += report.referenceCount();
    uncheckedReplicaCount += report.uncheckedReplicaCount();
  }

  AuditReport createReport(int partitionCount) {
    return new AuditReport(
        rowCount,
        referenceCount,
        partitionCount,
        findingCount,
        List.copyOf(findings),
        uncheckedReplicaCount);
  }
}
