package io.kindb.cli.importer;

import static java.util.Objects.requireNonNull;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import io.kindb.sql.pgoutput.PgOutputDecoder;
import io.kindb.sql.pgoutput.PgOutputMessage;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Applies the source's logical replication stream. The source is told only of stored positions, so
 * it can always resend what is missing.
 */
final class SourceFollower implements AutoCloseable {
  /** Changes collect for this long, since a commit costs mostly by its number of partitions. */
  private static final long BATCH_INTERVAL_MILLIS = 50;

  private static final long IDLE_STORE_INTERVAL_MILLIS = 2_000;
  private static final long POLL_INTERVAL_MILLIS = 5;
  private static final int MESSAGES_PER_POLL = 1_000;

  private final ImportSource source;
  private final TargetDatabase target;
  private final LagTracker lag;
  private final Map<Long, Long> snapshotLsnsByOid;
  private final Map<Long, SourceTable> tablesByOid = new HashMap<>();
  private final Map<Integer, RelationMapping> mappingsByOid = new HashMap<>();
  private final ControlTables.Position startPosition;
  private final SourceHistory history;
  private final EditQueue queue;
  private final SqlSession replicationSession;
  private final PGReplicationStream stream;

  /** That of the open transaction, or 0 between transactions. */
  private long commitLsn;

  private long commitMicros;
  private ControlTables.SourceCommit lastCommit;
  private long transactionChangeCount;
  private long editCount;
  private long lastEditLsn;
  private long lastCommitNanos = System.nanoTime();

  SourceFollower(
      ImportSource source,
      TargetDatabase target,
      ControlTables control,
      String token,
      LagTracker lag)
      throws SQLException {
    this.source = source;
    this.target = target;
    this.lag = lag;
    snapshotLsnsByOid = control.readSnapshotLsns();
    source.listTables().forEach(table -> tablesByOid.put(table.oid(), table));
    SourceSlot slot = source.getSlot();
    slot.terminateConsumer(source.getSession());
    long confirmedLsn = slot.findConfirmedLsn(source.getSession()).orElse(0L);
    history = new SourceHistory(control, confirmedLsn);
    startPosition = history.getStartPosition();
    lastCommit = startPosition.lastCommit();
    queue = new EditQueue(target, token, startPosition);
    checkSlot();
    SourceHistory.checkSnapshots(source, control);
    source.checkWalEnd(snapshotLsnsByOid.values().stream().reduce(startPosition.lsn(), Math::max));
    replicationSession = slot.url().openReplicationSession();
    try {
      // The stream pauses for a snapshot or a validation, and TCP keepalive detects a lost peer.
      replicationSession.execute("SET wal_sender_timeout = 0");
      stream =
          replicationSession
              .getDriverConnection()
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slot.name())
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", slot.name())
              .withStartPosition(LogSequenceNumber.valueOf(confirmedLsn))
              .withAutomaticFlush(false)
              .withStatusInterval((int) BATCH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
              .start();
    } catch (SQLException exception) {
      replicationSession.close();
      throw exception;
    }
  }

  void checkSlot() throws SQLException {
    source
        .getSlot()
        .checkComplete(source.getSession(), source.listTables(), queue.getStoredPosition().lsn());
  }

  /** Returns the number of changes that this follower has received. */
  long getEditCount() {
    return editCount;
  }

  /** Returns the commit LSN of the last change that this follower has received, or 0. */
  long getLastEditLsn() {
    return lastEditLsn;
  }

  /** Applies exactly the transactions that committed below {@code endLsn}. */
  void followUntil(long endLsn) throws SQLException, InterruptedException {
    while (queue.getCompleteLsn() < endLsn) {
      pollStream(endLsn);
    }
    commitQueue();
  }

  /** Applies what has arrived, or waits briefly. */
  void pollStream() throws SQLException, InterruptedException {
    pollStream(Long.MAX_VALUE);
  }

  /** As {@link #pollStream()}, for the transactions that committed below {@code endLsn}. */
  void pollStream(long endLsn) throws SQLException, InterruptedException {
    boolean isIdle = false;
    for (int count = 0;
        count < MESSAGES_PER_POLL && !isIdle && queue.getCompleteLsn() < endLsn;
        count++) {
      ByteBuffer message = stream.readPending();
      isIdle = message == null;
      if (message != null) {
        handleMessage(PgOutputDecoder.decodeMessage(message));
      }
    }
    if (isIdle || queue.getCompleteLsn() >= endLsn) {
      if (isIdle && commitLsn == 0) {
        // A keepalive message reports how far the source has decoded.
        completeTransactions(stream.getLastReceiveLSN().asLong());
      }
      if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastCommitNanos)
          >= (queue.hasCompleteTransactions()
              ? BATCH_INTERVAL_MILLIS
              : IDLE_STORE_INTERVAL_MILLIS)) {
        commitQueue();
      } else {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
    if (!history.isReplaying()) {
      LogSequenceNumber storedLsn = LogSequenceNumber.valueOf(queue.getStoredPosition().lsn());
      stream.setAppliedLSN(storedLsn);
      stream.setFlushedLSN(storedLsn);
    }
    lag.recordPosition(queue.getAppliedLsn(), source::readFlushLsn);
    source.checkSchemaIfDue();
  }

  private void completeTransactions(long endLsn) throws SQLException {
    history.advanceTo(endLsn);
    queue.completeTransactions(endLsn, lastCommit);
  }

  private void commitQueue() throws SQLException, InterruptedException {
    lastCommitNanos = System.nanoTime();
    queue.commitCompleteTransactions();
  }

  private void handleMessage(PgOutputMessage message) throws SQLException, InterruptedException {
    switch (message) {
      case PgOutputMessage.Begin begin -> {
        commitLsn = begin.commitLsn();
        commitMicros = begin.commitMicros();
        transactionChangeCount = 0;
        completeTransactions(commitLsn);
      }
      case PgOutputMessage.Commit commit -> {
        commitLsn = 0;
        completeTransactions(commit.endLsn());
      }
      case PgOutputMessage.Relation relation -> {
        SourceTable table = tablesByOid.get(Integer.toUnsignedLong(relation.oid()));
        if (table == null) {
          throw new CommandException(
              "table %s was added to the source's publication", relation.name());
        }
        var mapping = new RelationMapping(relation, target.getTable(table));
        RelationMapping previous = mappingsByOid.put(relation.oid(), mapping);
        if (previous != null && !previous.hasSameIdentity(mapping)) {
          // The edits of one batch must share their table's replica identity.
          queue.commitAllEdits();
        }
      }
      case PgOutputMessage.Change change -> handleChange(change);
      case PgOutputMessage.Truncate truncate ->
          throw new CommandException(
              "the source has truncated %s, and an import follows no DDL",
              truncate.relationOids().stream()
                  .map(
                      oid -> requireNonNull(tablesByOid.get(Integer.toUnsignedLong(oid))).sqlName())
                  .collect(Collectors.joining(", ")));
      case PgOutputMessage.Type _, PgOutputMessage.Origin _ -> {}
    }
  }

  private void handleChange(PgOutputMessage.Change change)
      throws SQLException, InterruptedException {
    if (++transactionChangeCount == 1) {
      lastCommit = new ControlTables.SourceCommit(commitLsn, commitMicros);
      history.addCommit(lastCommit);
    }
    boolean isApplied =
        commitLsn < startPosition.lsn()
            || (commitLsn == startPosition.lsn()
                && transactionChangeCount <= startPosition.changeCount());
    boolean isCopied =
        commitLsn
            < requireNonNull(snapshotLsnsByOid.get(Integer.toUnsignedLong(change.relationOid())));
    if (!isApplied && !isCopied) {
      editCount++;
      lastEditLsn = commitLsn;
      queue.addEdit(
          requireNonNull(mappingsByOid.get(change.relationOid())).convertChange(change),
          new ControlTables.Position(commitLsn, transactionChangeCount, lastCommit));
    }
  }

  @Override
  public void close() throws SQLException {
    replicationSession.close();
  }
}
