package io.kindb.transaction.audit;

import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One of an audit's two passes over partitions. The first computes their {@link EntryDigest}, and
 * makes the checks that the digest does not cover. The second looks up the entries and parents of
 * the rows that may cause its mismatches.
 */
interface AuditPass {
  /** The first pass is repeated while its sketch overflows, as it does during a large cascade. */
  int MAX_FIRST_PASS_COUNT = 3;

  /** {@code mismatches} is null for the first pass, and the sum of its digests for the second. */
  Promise<Unit> auditPartitions(
      List<Integer> partitionIds,
      @Nullable EntryDigest mismatches,
      Consumer<SliceResult> resultConsumer);

  static Promise<AuditReport> runBothPasses(Gateway gateway, AuditPass pass) {
    return runBothPasses(gateway, pass, MAX_FIRST_PASS_COUNT);
  }

  private static Promise<AuditReport> runBothPasses(
      Gateway gateway, AuditPass pass, int remainingCount) {
    int partitionCount = gateway.getLatestSchema().getPartitionCount();
    List<Integer> partitionIds = IntStream.rangeClosed(1, partitionCount).boxed().toList();
    var tally = new AuditTally(partitionCount, /* hasSketch= */ true);
    return pass.auditPartitions(partitionIds, null, tally::addResult)
        .then(_ -> gateway.loop().executeBlocking(tally.digest::removeStaleEntries))
        .then(
            mismatches -> {
              EntrySketch remainder = tally.digest.sketch();
              if (remainder != null && !remainder.isEmpty() && remainingCount > 1) {
                return runBothPasses(gateway, pass, remainingCount - 1);
              }
              List<Integer> mismatchedIds =
                  partitionIds.stream().filter(mismatches::hasMismatchInPartition).toList();
              Promise<Unit> checked =
                  mismatchedIds.isEmpty()
                      ? Promise.done()
                      : pass.auditPartitions(
                          mismatchedIds, mismatches, result -> tally.addFindings(result.report()));
              return checked.map(_ -> tally.createReport(partitionCount));
            });
  }
}
