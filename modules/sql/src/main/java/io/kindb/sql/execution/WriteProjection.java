package io.kindb.sql.execution;

import io.kindb.sql.execution.RoutineRunner.Firing;
import io.kindb.transaction.NestedStatements;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Refuses a statement early if the writes of its queued triggers cannot fit its transaction. Their
 * firings can take minutes, so it extrapolates from the first ones of each table.
 */
final class WriteProjection {
  private static final class TableFirings {
    int firedCount;
    int remainingCount;
    long addedBytes;
  }

  private static final int SAMPLE_FIRING_COUNT = 4_096;

  /** Later firings may write less, and a statement that fits must not be refused. */
  private static final double PROJECTED_FRACTION = 0.75;

  private final NestedStatements statements;
  private final Map<Integer, TableFirings> firingsByTableId = new TreeMap<>();
  private long writeBytes;

  WriteProjection(NestedStatements statements, List<Firing> firings) {
    this.statements = statements;
    if (firings.size() > SAMPLE_FIRING_COUNT) {
      firings.forEach(firing -> getTableFirings(firing).remainingCount++);
      writeBytes = statements.estimateWriteBytes();
    }
  }

  /** Must follow each of the firings. Throws SQLSTATE 54000 if the others will not fit. */
  void recordFiring(Firing firing) {
    if (firingsByTableId.isEmpty()) {
      return;
    }
    TableFirings table = getTableFirings(firing);
    long earlierBytes = writeBytes;
    writeBytes = statements.estimateWriteBytes();
    table.addedBytes += writeBytes - earlierBytes;
    table.remainingCount--;
    if (++table.firedCount % SAMPLE_FIRING_COUNT == 0) {
      double remainingBytes =
          firingsByTableId.values().stream()
              .filter(sampled -> sampled.firedCount >= SAMPLE_FIRING_COUNT)
              .mapToDouble(
                  sampled ->
                      (double) sampled.addedBytes / sampled.firedCount * sampled.remainingCount)
              .sum();
      statements.checkWriteBytes(writeBytes + (long) (PROJECTED_FRACTION * remainingBytes));
    }
  }

  private TableFirings getTableFirings(Firing firing) {
    return firingsByTableId.computeIfAbsent(firing.table().getId(), _ -> new TableFirings());
  }
}
