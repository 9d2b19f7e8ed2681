package io.kindb.transaction.audit;

import io.kindb.runtime.Promise;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One of an audit's two passes over partitions. The first computes their {@link EntryDigest}, and
 * makes the checks that the digest does not cover. The second looks up the entries and parents of
 * the rows in the buckets that mismatch.
 */
interface AuditPass {
  /** {@code mismatches} is null for the first pass, and the sum of its digests for the second. */
  Promise<List<SliceResult>> auditPartitions(
      List<Integer> partitionIds, @Nullable EntryDigest mismatches);

  static Promise<AuditReport> runBothPasses(int partitionCount, AuditPass pass) {
    List<Integer> partitionIds = IntStream.rangeClosed(1, partitionCount).boxed().toList();
    var tally = new AuditTally(partitionCount);
    return pass.auditPartitions(partitionIds, null)
        .then(
            results -> {
              results.forEach(tally::addResult);
              List<Integer> mismatchedIds =
                  partitionIds.stream().filter(tally.digest::hasMismatchInPartition).toList();
              return mismatchedIds.isEmpty()
                  ? Promise.of(List.<SliceResult>of())
                  : pass.auditPartitions(mismatchedIds, tally.digest);
            })
        .map(
            results -> {
              results.forEach(result -> tally.addFindings(result.report()));
              return tally.createReport(partitionCount);
            });
  }
}
