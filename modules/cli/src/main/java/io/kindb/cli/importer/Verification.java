package io.kindb.cli.importer;

import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Compares both sides at one LSN of the source, while the import keeps following. */
record Verification(
    ImportSource source,
    SourceFollower follower,
    TargetDatabase target,
    ControlTables control,
    BooleanSupplier isCancelled) {
  private static final Duration WAIT_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final ControlTables.Reply CANCELLED_REPLY =
      new ControlTables.Reply(false, "the comparison was cancelled by 'kindb import finish'");

  ControlTables.Reply compareTables() throws SQLException, InterruptedException {
    source.checkSchema();
    SqlSession exporter;
    try {
      exporter = source.getSlot().url().openReplicationSession();
    } catch (SQLException exception) {
      return createFailureReply(exception);
    }
    try (exporter) {
      return compareTables(exporter);
    }
  }

  /** A failure of the comparison's own sessions must not end the follower. */
  private static ControlTables.Reply createFailureReply(SQLException exception) {
    return new ControlTables.Reply(
        false, "the comparison was interrupted: " + exception.getMessage());
  }

  private ControlTables.Reply compareTables(SqlSession exporter)
      throws SQLException, InterruptedException {
    int exporterPid = exporter.getDriverConnection().getBackendPID();
    Future<SourceSlot.SourceSnapshot> export =
        Tasks.startTask(() -> source.getSlot().exportSnapshot(exporter));
    try {
      if (!followDuringExport(export, exporterPid)) {
        // A waiting backend does not notice that its client is gone.
        source.getSession().updateRows("SELECT pg_terminate_backend(?, 10000)", exporterPid);
        return CANCELLED_REPLY;
      }
    } finally {
      export.cancel(/* mayInterruptIfRunning= */ true);
    }
    SourceSlot.SourceSnapshot snapshot;
    try {
      snapshot = Tasks.awaitResult(export);
    } catch (SQLException exception) {
      return createFailureReply(exception);
    }
    return compareAtSnapshot(snapshot);
  }

  /**
   * The snapshot's LSN follows the end of each transaction that the export waits for. So the
   * follower can advance to any LSN that was read before such a wait was seen.
   *
   * @return false after a cancellation
   */
  private boolean followDuringExport(Future<?> export, int exporterPid)
      throws SQLException, InterruptedException {
    long endLsn = 0;
    long nextCheckNanos = System.nanoTime();
    while (!export.isDone()) {
      if (isCancelled.getAsBoolean()) {
        return false;
      }
      if (System.nanoTime() - nextCheckNanos >= 0) {
        nextCheckNanos = System.nanoTime() + WAIT_CHECK_INTERVAL.toNanos();
        long flushLsn = source.readFlushLsn();
        if (source.isWaitingForTransaction(exporterPid)) {
          endLsn = flushLsn;
        }
      }
      follower.pollStream(endLsn);
    }
    return true;
  }

  private ControlTables.Reply compareAtSnapshot(SourceSlot.SourceSnapshot snapshot)
      throws SQLException, InterruptedException {
    if (follower.getLastEditLsn() >= snapshot.lsn()) {
      // A transaction ends shortly before it releases its waiters.
      return new ControlTables.Reply(
          false, "the import has passed the source's snapshot. Verify again");
    }
    follower.followUntil(snapshot.lsn());
    TargetColumns columns = TargetColumns.readColumns(control.session());
    List<SourceTable> tables =
        source.listTables().stream().map(columns::selectImportedColumns).toList();
    ControlTables.Reply reply;
    try (var comparer = TableComparer.open(target)) {
      Future<ControlTables.Reply> comparison =
          Tasks.startTask(
              () -> {
                try {
                  return comparer.compareTables(snapshot, tables);
                } catch (SQLException exception) {
                  return createFailureReply(exception);
                }
              });
      try {
        while (!comparison.isDone() && !isCancelled.getAsBoolean()) {
          follower.pollStream();
        }
        reply = comparison.isDone() ? Tasks.awaitResult(comparison) : CANCELLED_REPLY;
      } finally {
        comparison.cancel(/* mayInterruptIfRunning= */ true);
      }
    }
    if (reply.succeeded()) {
      control.setVerifiedStartTime(source.readStartTime());
    }
    return reply;
  }
}
