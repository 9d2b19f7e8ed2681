package io.kindb.cli.importer;

import static java.util.Objects.requireNonNull;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import io.kindb.sql.parser.SqlFormatter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.postgresql.replication.ReplicationSlotInfo;

/**
 * The replication slot and the publication that an import keeps in its source, both under {@code
 * name}.
 */
record SourceSlot(SourceUrl url, String name) {
  private static final String PREREQUISITES =
      """
      SELECT problem FROM (VALUES
        (current_setting('server_version_num')::int < 140000, 'it must run PostgreSQL 14 or later'),
        (pg_is_in_recovery(), 'it must be a primary'),
        (current_setting('wal_level') <> 'logical', 'it needs wal_level = logical'),
        (NOT has_database_privilege(current_database(), 'CREATE'), 'the user needs the CREATE privilege on the database'),
        (current_setting('max_replication_slots')::int < (SELECT count(*) + 2 FROM pg_replication_slots),
          'it needs two free slots; raise max_replication_slots'),
        (current_setting('max_wal_senders')::int < (SELECT count(*) + 2 FROM pg_stat_replication),
          'it needs two free WAL senders; raise max_wal_senders')
      ) AS prerequisites (is_violated, problem) WHERE is_violated""";

  /**
   * Holds exactly the transactions whose commit LSN is below {@code lsn}, until it is closed.
   *
   * @param lsn 0 if the snapshot is not a slot's
   */
  record SourceSnapshot(SourceUrl url, SqlSession exporter, String name, long lsn)
      implements AutoCloseable {
    /**
     * Its scans have a repeatable order. Fails with {@link #LOST_SNAPSHOT_STATE} once the exporter
     * is gone.
     */
    SqlSession openSession() throws SQLException {
      Connection connection = url.openSession().connection();
      try {
        return SqlSession.open(
            connection,
            """
            BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT %s;
            SET enable_seqscan = off; SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0"""
                .formatted(SqlFormatter.quoteString(name)));
      } catch (SQLException exception) {
        throw SqlSession.isTransient(exception)
            ? exception
            : new SQLException(
                "the source has lost its snapshot: " + exception.getMessage(),
                LOST_SNAPSHOT_STATE,
                exception);
      }
    }

    @Override
    public void close() throws SQLException {
      exporter.close();
    }
  }

  /** Transient, but only for work that takes a new snapshot. */
  static final String LOST_SNAPSHOT_STATE = "40000";

  static void checkPrerequisites(SourceUrl url, SqlSession source) throws SQLException {
    List<String> problems = source.queryStrings(PREREQUISITES);
    if (!problems.isEmpty()) {
      throw new CommandException("the source cannot be followed: %s", String.join("; ", problems));
    }
    url.openReplicationSession().close();
  }

  /** Creates what does not exist yet, and returns the LSN from which the slot has all changes. */
  long createIfAbsent(SqlSession source, List<SourceTable> tables) throws SQLException {
    if (source.queryLong("SELECT count(*) FROM pg_publication WHERE pubname = ?", name) == 0) {
      source.execute(
          "CREATE PUBLICATION "
              + name
              + (tables.isEmpty() ? "" : " FOR TABLE ")
              + tables.stream()
                  .map(table -> "ONLY " + table.sqlName())
                  .collect(Collectors.joining(", ")));
    }
    if (findConfirmedLsn(source).isEmpty()) {
      dropSlot(source);
      source.updateRows("SELECT pg_create_logical_replication_slot(?, 'pgoutput')", name);
    }
    return findConfirmedLsn(source).orElseThrow();
  }

  /** Throws unless the slot has every change of {@code tables} from {@code lsn} on. */
  void checkComplete(SqlSession source, List<SourceTable> tables, long lsn) throws SQLException {
    if (findConfirmedLsn(source).orElse(Long.MAX_VALUE) > lsn) {
      throw new CommandException(
          "the source's slot %s was dropped, invalidated or read by another consumer", name);
    }
    if (source.queryLong(
            """
        SELECT count(*) FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid AND r.xmin = p.xmin
        WHERE pubname = ?""",
            name)
        != tables.size()) {
      throw new CommandException("the source's publication %s was altered or dropped", name);
    }
  }

  Optional<Long> findConfirmedLsn(SqlSession source) throws SQLException {
    return source
        .queryRows(
            """
        SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots
        WHERE slot_name = ? AND confirmed_flush_lsn IS NOT NULL AND wal_status <> 'lost'""",
            row -> row.getLong(1),
            name)
        .stream()
        .findFirst();
  }

  /** Stores {@code snapshot}'s LSN in the source, which loses it if it is reverted further. */
  void recordSnapshot(SqlSession source, SourceSnapshot snapshot) throws SQLException {
    source.execute("COMMENT ON PUBLICATION %s IS '%d'".formatted(name, snapshot.lsn()));
  }

  /** Returns the LSN of the last {@link #recordSnapshot}, or 0. */
  long readRecordedSnapshotLsn(SqlSession source) throws SQLException {
    return source.queryLong(
        """
        SELECT coalesce(max(substring(obj_description(oid, 'pg_publication'), '^[0-9]{1,18}$')::bigint), 0)
        FROM pg_publication WHERE pubname = ?""",
        name);
  }

  /** Waits for the source's running write transactions. */
  SourceSnapshot exportSnapshot() throws SQLException {
    return exportSnapshot(url.openReplicationSession());
  }

  /** Waits for no transaction, and so gives no LSN. */
  SourceSnapshot exportCurrentSnapshot() throws SQLException {
    SqlSession exporter =
        SqlSession.open(
            url.openSession().connection(), "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    try {
      return new SourceSnapshot(
          url, exporter, exporter.queryStrings("SELECT pg_export_snapshot()").getFirst(), 0);
    } catch (SQLException exception) {
      exporter.close();
      throw exception;
    }
  }

  /** {@code exporter} is a replication session, which is closed with the result or a failure. */
  SourceSnapshot exportSnapshot(SqlSession exporter) throws SQLException {
    try {
      ReplicationSlotInfo slot =
          exporter
              .getDriverConnection()
              .getReplicationAPI()
              .createReplicationSlot()
              .logical()
              .withSlotName(name + "_" + exporter.getDriverConnection().getBackendPID())
              .withOutputPlugin("pgoutput")
              .withTemporaryOption()
              .make();
      return new SourceSnapshot(
          url,
          exporter,
          requireNonNull(slot.getSnapshotName()),
          slot.getConsistentPoint().asLong());
    } catch (SQLException exception) {
      exporter.close();
      throw exception;
    }
  }

  /** Ends the WAL sender of an earlier stream, whose node may have vanished. */
  void terminateConsumer(SqlSession source) throws SQLException {
    source.updateRows(
        "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots WHERE slot_name = ?",
        name);
  }

  /** Returns a warning with instructions if the source could not be cleaned, and otherwise "". */
  String dropFromSource() {
    try (SqlSession source = url.openSession()) {
      source.connection().setNetworkTimeout(Runnable::run, 30_000);
      dropSlot(source);
      source.execute("DROP PUBLICATION IF EXISTS " + name);
      return "";
    } catch (SQLException exception) {
      return formatCleanupWarning(name, String.valueOf(exception.getMessage()));
    }
  }

  static String formatCleanupWarning(String slotName, String reason) {
    return """
        Warning: the source may keep its WAL until its disk is full. %s
        Run there: SELECT pg_drop_replication_slot('%s'); DROP PUBLICATION %s;"""
        .formatted(reason, slotName, slotName);
  }

  private void dropSlot(SqlSession source) throws SQLException {
    // A slot that is still being created waits for other transactions, whatever its client does.
    source.updateRows(
        "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots WHERE starts_with(slot_name, ?)",
        name);
    source.updateRows(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        name);
  }
}
