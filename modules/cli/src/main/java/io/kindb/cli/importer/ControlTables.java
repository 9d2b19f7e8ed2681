package io.kindb.cli.importer;

import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.LockSession;
import io.kindb.cli.client.SqlSession;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An import's durable state, and the requests of its commands, in {@link
 * DatabaseLock#CONTROL_SCHEMA}.
 */
record ControlTables(SqlSession session) implements AutoCloseable {
  static final String POSITION_TABLE_NAME = "applied_position";
  static final String LAST_COMMIT_TABLE_NAME = "last_commit";

  private static final String DEFINITIONS =
      """
      CREATE SCHEMA kindb_import;
      CREATE TABLE kindb_import.settings (id int PRIMARY KEY, url bytea, slot_name text, job_count int, cluster_id bigint, final_warning text);
      CREATE TABLE kindb_import.status (id int PRIMARY KEY, phase text, detail text, error text, lag_ms bigint, heartbeat timestamptz);
      CREATE TABLE kindb_import.source_tables (source_oid bigint PRIMARY KEY, snapshot_lsn bigint);
      CREATE TABLE kindb_import.source_facts (fact text);
      CREATE TABLE kindb_import.applied_position (lsn bigint, change_count bigint, PRIMARY KEY (lsn, change_count));
      CREATE TABLE kindb_import.requests (id bigint, action text, succeeded boolean, reply text, queue int DEFAULT 1, PRIMARY KEY (queue, id))""";

  /** An older heartbeat adds to the lag, because the import has no running node. */
  private static final long MAX_HEARTBEAT_AGE_MILLIS = 2_000;

  /**
   * @param slot absent if this cluster cannot decrypt the source's URL
   * @param jobCount 0 for the default
   * @param clusterId that of the first node which ran the import, or 0
   */
  record ImportSettings(String slotName, Optional<SourceSlot> slot, int jobCount, long clusterId) {
    static CommandException createRestoredError() {
      return new CommandException(
          "this cluster was restored from a backup, and the source's slot belongs to the original");
    }
  }

  /**
   * The transactions that committed below {@code lsn} are applied, and the first {@code
   * changeCount} changes of the one that committed at {@code lsn}.
   *
   * @param lastCommit the last of those that has changed an imported table
   */
  record Position(long lsn, long changeCount, SourceCommit lastCommit) {}

  /** Identifies a transaction, also between two histories of the source. */
  record SourceCommit(long lsn, long commitMicros) {
    /** Stands for an unknown commit below {@code endLsn}, and equals no commit of a source. */
    static SourceCommit createUnknown(long endLsn) {
      return new SourceCommit(endLsn - 1, 0);
    }
  }

  enum Action {
    VERIFY,
    FINISH,
    ABORT
  }

  /**
   * @param reverseSlotName for {@link Action#FINISH}: the name, or "" for none. Otherwise null, as
   *     it is in a request of release 0.4.0. The column {@code reply} holds it until the answer
   */
  record Request(long id, Action action, @Nullable String reverseSlotName) {}

  record Reply(boolean succeeded, String text) {}

  static ControlTables open(Connection connection, String token) throws SQLException {
    return new ControlTables(
        SqlSession.open(
            connection, "SET TimeZone = 'UTC'; " + LockSession.formatTokenSetting(token)));
  }

  LockSession getLock() {
    return new LockSession(session);
  }

  void createTables() throws SQLException {
    session.execute(DEFINITIONS);
  }

  void insertImport(SourceSlot slot, int jobCount, Set<Long> tableOids, Set<String> facts)
      throws SQLException {
    session.updateRows("INSERT INTO kindb_import.settings VALUES (1, NULL, ?, 0, 0)", slot.name());
    session.updateRows(
        "INSERT INTO kindb_import.status VALUES (1, 'COPYING', '', NULL, NULL, now())");
    session.updateRows(
        "INSERT INTO kindb_import.source_tables SELECT unnest(?), 0",
        session.connection().createArrayOf("int8", tableOids.toArray()));
    for (String fact : facts) {
      session.updateRows("INSERT INTO kindb_import.source_facts VALUES (?)", fact);
    }
    resumeImport(slot.url(), jobCount);
  }

  void resumeImport(SourceUrl url, int jobCount) throws SQLException {
    session.updateRows(
        "UPDATE kindb_import.settings SET url = ?, job_count = ? WHERE id = 1",
        new UrlCipher(session).encryptUrl(url),
        jobCount);
    setError(null);
  }

  ImportSettings readSettings() throws SQLException {
    var cipher = new UrlCipher(session);
    return session
        .queryRows(
            "SELECT url, slot_name, job_count, cluster_id FROM kindb_import.settings WHERE id = 1",
            row -> {
              String slotName = row.getString(2);
              return new ImportSettings(
                  slotName,
                  cipher.decryptUrl(row.getBytes(1)).map(url -> new SourceSlot(url, slotName)),
                  row.getInt(3),
                  row.getLong(4));
            })
        .getFirst();
  }

  void claimImport(long clusterId) throws SQLException {
    session.updateRows(
        "UPDATE kindb_import.settings SET cluster_id = ? WHERE id = 1 AND cluster_id = 0",
        clusterId);
  }

  ImportStatus readStatus() throws SQLException {
    try {
      return session
          .queryRows(
              "SELECT phase, lag_ms, detail, error, heartbeat, now() FROM kindb_import.status WHERE id = 1",
              ControlTables::mapStatus)
          .getFirst();
    } catch (SQLException exception) {
      if (SqlSession.isUndefinedTable(exception)) {
        return ImportStatus.NONE;
      }
      throw exception;
    }
  }

  private static ImportStatus mapStatus(ResultSet row) throws SQLException {
    long ageMillis =
        Duration.between(
                row.getObject(5, OffsetDateTime.class), row.getObject(6, OffsetDateTime.class))
            .toMillis();
    boolean isStale = ageMillis > MAX_HEARTBEAT_AGE_MILLIS;
    return new ImportStatus(
        ImportStatus.Phase.valueOf(row.getString(1)),
        row.getObject(2) == null ? null : row.getLong(2) + (isStale ? ageMillis : 0),
        isStale ? "no node is working on it" : row.getString(3),
        row.getString(4));
  }

  String readHeartbeat() throws SQLException {
    return session
        .queryStrings("SELECT heartbeat::text FROM kindb_import.status WHERE id = 1")
        .getFirst();
  }

  void recordHeartbeat(@Nullable Long lagMillis, String detail) throws SQLException {
    session.updateRows(
        "UPDATE kindb_import.status SET lag_ms = ?, detail = ?, heartbeat = now() WHERE id = 1",
        lagMillis,
        detail);
  }

  void setPhase(ImportStatus.Phase phase) throws SQLException {
    session.updateRows(
        "UPDATE kindb_import.status SET phase = ?, detail = '', error = NULL WHERE id = 1",
        phase.name());
  }

  /**
   * An error also answers the open requests, so that none takes effect after a later resumption.
   */
  void setError(@Nullable String error) throws SQLException {
    if (error != null) {
      session.updateRows(
          "UPDATE kindb_import.requests SET succeeded = false, reply = ? WHERE queue = 1 AND succeeded IS NULL AND action <> 'ABORT'",
          error);
    }
    session.updateRows("UPDATE kindb_import.status SET error = ? WHERE id = 1", error);
  }

  Set<String> readFacts() throws SQLException {
    return new TreeSet<>(session.queryStrings("SELECT fact FROM kindb_import.source_facts"));
  }

  /** Returns, for the source's OID of each table, the LSN of its complete copy, or 0. */
  Map<Long, Long> readSnapshotLsns() throws SQLException {
    return session
        .queryRows(
            "SELECT source_oid, snapshot_lsn FROM kindb_import.source_tables",
            row -> Map.entry(row.getLong(1), row.getLong(2)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  void setSnapshotLsn(SourceTable table, long lsn) throws SQLException {
    session.updateRows(
        "UPDATE kindb_import.source_tables SET snapshot_lsn = ? WHERE source_oid = ?",
        lsn,
        table.oid());
  }

  /**
   * Returns the start time of the source's server process whose rows the tables are known to have.
   */
  Optional<String> findVerifiedStartTime() throws SQLException {
    return findRow(
        "SELECT start_time FROM kindb_import.verified_source WHERE id = 1",
        row -> row.getString(1));
  }

  /** Returns nothing if the table is absent, as it is in an import of release 0.4.0. */
  private <T> Optional<T> findRow(String sql, SqlSession.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try {
      return session.queryRows(sql, mapper, parameters).stream().findFirst();
    } catch (SQLException exception) {
      if (SqlSession.isUndefinedTable(exception)) {
        return Optional.empty();
      }
      throw exception;
    }
  }

  void deleteVerifiedStartTime() throws SQLException {
    session.updateRows("DELETE FROM kindb_import.verified_source WHERE id = 1");
  }

  /** Needs the lock, because an import of release 0.4.0 lacks the table. */
  void setVerifiedStartTime(String startTime) throws SQLException {
    session.execute(
        "CREATE TABLE IF NOT EXISTS kindb_import.verified_source (id int PRIMARY KEY, start_time text)");
    session.updateRows(
        "INSERT INTO kindb_import.verified_source VALUES (1, ?) ON CONFLICT (id) DO UPDATE SET start_time = excluded.start_time",
        startTime);
  }

  Optional<Position> findPosition() throws SQLException {
    List<long[]> rows =
        session.queryRows(
            "SELECT lsn, change_count FROM kindb_import.applied_position",
            row -> new long[] {row.getLong(1), row.getLong(2)});
    if (rows.isEmpty()) {
      return Optional.empty();
    }
    long lsn = rows.getFirst()[0];
    long changeCount = rows.getFirst()[1];
    return Optional.of(
        new Position(
            lsn,
            changeCount,
            findLastCommit(lsn, changeCount).orElse(SourceCommit.createUnknown(lsn))));
  }

  /** Returns nothing if a node of release 0.4.0 has stored that position. */
  Optional<SourceCommit> findLastCommit(long lsn, long changeCount) throws SQLException {
    return findRow(
        "SELECT commit_lsn, commit_micros FROM kindb_import.last_commit WHERE id = 1 AND lsn = ? AND change_count = ?",
        row -> new SourceCommit(row.getLong(1), row.getLong(2)),
        lsn,
        changeCount);
  }

  /** Needs the lock, because an import of release 0.4.0 lacks the table. */
  void setLastCommit(Position position) throws SQLException {
    session.execute(
        "CREATE TABLE IF NOT EXISTS kindb_import.last_commit (id bigint PRIMARY KEY, lsn bigint, change_count bigint, commit_lsn bigint, commit_micros bigint)");
    session.updateRows(
        """
        INSERT INTO kindb_import.last_commit VALUES (1, ?, ?, ?, ?) ON CONFLICT (id) DO UPDATE SET lsn = excluded.lsn,
          change_count = excluded.change_count, commit_lsn = excluded.commit_lsn, commit_micros = excluded.commit_micros""",
        position.lsn,
        position.changeCount,
        position.lastCommit.lsn,
        position.lastCommit.commitMicros);
  }

  void insertPosition(long lsn) throws SQLException {
    setLastCommit(new Position(lsn, 0, SourceCommit.createUnknown(lsn)));
    session.updateRows(
        "INSERT INTO kindb_import.applied_position VALUES (?, 0) ON CONFLICT DO NOTHING", lsn);
  }

  void insertRequest(Request request) throws SQLException {
    session.updateRows(
        "INSERT INTO kindb_import.requests VALUES (?, ?, NULL, ?) ON CONFLICT DO NOTHING",
        request.id,
        request.action.name(),
        request.reverseSlotName);
  }

  /** Shows, until this session ends, that a command waits for {@code request}. */
  void holdRequest(Request request) throws SQLException {
    session.updateRows("SELECT pg_advisory_lock(?)", request.id);
  }

  /** Returns whether the command that held {@code request} has ended. */
  boolean isAbandoned(Request request) throws SQLException {
    return request.reverseSlotName != null
        && session
            .queryRows("SELECT pg_try_advisory_xact_lock(?)", row -> row.getBoolean(1), request.id)
            .getFirst();
  }

  List<Request> listOpenRequests() throws SQLException {
    return session.queryRows(
        "SELECT id, action, reply FROM kindb_import.requests WHERE queue = 1 AND succeeded IS NULL",
        row -> new Request(row.getLong(1), Action.valueOf(row.getString(2)), row.getString(3)));
  }

  void setReply(Request request, Reply reply) throws SQLException {
    session.updateRows(
        "UPDATE kindb_import.requests SET succeeded = ?, reply = ? WHERE queue = 1 AND id = ?",
        reply.succeeded,
        reply.text,
        request.id);
  }

  /** Nothing that the source commits after this is imported. */
  void recordDrain(Request request) throws SQLException {
    session.updateRows(
        """
        WITH answer AS (UPDATE kindb_import.requests SET succeeded = true, reply = '' WHERE queue = 1 AND id = ?)
        UPDATE kindb_import.status SET phase = 'DRAINED', detail = '', error = NULL WHERE id = 1""",
        request.id);
  }

  /** Must commit together with the lock's change to {@link DatabaseLock#CONTROL_TOKEN}. */
  void recordHandover(String warning) throws SQLException {
    session.updateRows("UPDATE kindb_import.settings SET final_warning = ? WHERE id = 1", warning);
  }

  /**
   * Returns the nodes' last warning, or "", once they have left the rest of the work to a command.
   */
  Optional<String> findHandover() throws SQLException {
    return session
        .queryStrings(
            "SELECT final_warning FROM kindb_import.settings WHERE id = 1 AND final_warning IS NOT NULL")
        .stream()
        .findFirst();
  }

  Optional<Reply> findReply(Request request) throws SQLException {
    return session
        .queryRows(
            "SELECT succeeded, reply FROM kindb_import.requests WHERE queue = 1 AND id = ? AND succeeded IS NOT NULL",
            row -> new Reply(row.getBoolean(1), row.getString(2)),
            request.id)
        .stream()
        .findFirst();
  }

  @Override
  public void close() throws SQLException {
    session.close();
  }
}
