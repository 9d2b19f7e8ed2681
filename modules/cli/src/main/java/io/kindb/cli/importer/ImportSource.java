package io.kindb.cli.importer;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/** The source of a running import, with a session for its checks. */
final class ImportSource implements AutoCloseable {
  private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The checks of a large catalog take at most one part in this many of the time. */
  private static final int CHECK_INTERVAL_FACTOR = 50;

  private final SourceSlot slot;
  private final Set<String> expectedFacts;
  private final Set<Long> tableOids;
  private final SqlSession session;
  private @Nullable SourceSchema schema;
  private long nextCheckNanos;

  ImportSource(SourceSlot slot, ControlTables control) throws SQLException {
    this.slot = slot;
    expectedFacts = control.readFacts();
    tableOids = control.readSnapshotLsns().keySet();
    session = slot.url().openSession();
  }

  SourceSlot getSlot() {
    return slot;
  }

  SqlSession getSession() {
    return session;
  }

  /** Throws if the source's catalog differs from that at the start of the import. */
  SourceSchema checkSchema() throws SQLException {
    long startNanos = System.nanoTime();
    SourceSchema current = SourceSchema.readSchema(session);
    current.checkUnchanged(expectedFacts);
    schema = current;
    nextCheckNanos =
        startNanos
            + Math.clamp(
                CHECK_INTERVAL_FACTOR * (System.nanoTime() - startNanos),
                MIN_CHECK_INTERVAL_NANOS,
                TimeUnit.MINUTES.toNanos(1));
    return current;
  }

  synchronized void checkSchemaIfDue() throws SQLException {
    if (System.nanoTime() - nextCheckNanos >= 0) {
      checkSchema();
    }
  }

  /** Returns the tables that are imported. */
  List<SourceTable> listTables() throws SQLException {
    return (schema != null ? schema : checkSchema())
        .tables().stream().filter(table -> tableOids.contains(table.oid())).toList();
  }

  long readFlushLsn() throws SQLException {
    return session.queryLong("SELECT pg_current_wal_flush_lsn() - '0/0'");
  }

  /** Throws unless the source's WAL reaches {@code importedLsn}. */
  void checkWalEnd(long importedLsn) throws SQLException {
    long endLsn = readFlushLsn();
    if (endLsn < importedLsn) {
      throw new CommandException(
          "the source was restored to an earlier state: its WAL ends at %s, but its changes up to %s are imported",
          LogSequenceNumber.valueOf(endLsn).asString(),
          LogSequenceNumber.valueOf(importedLsn).asString());
    }
  }

  /** Identifies the server process. The next one may have started from older files. */
  String readStartTime() throws SQLException {
    return session.queryStrings("SELECT pg_postmaster_start_time()::text").getFirst();
  }

  /**
   * Returns an LSN above every commit so far, also the asynchronous ones, and flushes the WAL up to
   * it.
   */
  long writeMarker() throws SQLException {
    return session.queryLong("SELECT pg_logical_emit_message(true, 'kindb_import', '') - '0/0'");
  }

  boolean isWaitingForTransaction(int backendPid) throws SQLException {
    return session.queryLong(
            "SELECT count(*) FROM pg_locks WHERE pid = ? AND locktype = 'transactionid' AND NOT granted",
            backendPid)
        > 0;
  }

  /** Describes the tables in which an open or prepared transaction may have written, if any. */
  Optional<String> findOpenWriter() throws SQLException {
    List<String> tableNames =
        session.queryStrings(
            """
        SELECT DISTINCT relation::regclass::text FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE datname = current_database() AND mode = 'RowExclusiveLock' AND relation::bigint = ANY (?)""",
            session.connection().createArrayOf("int8", tableOids.toArray()));
    return tableNames.isEmpty()
        ? Optional.empty()
        : Optional.of("an open transaction has written " + String.join(", ", tableNames));
  }

  @Override
  public void close() throws SQLException {
    session.close();
  }
}
