package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Statements with subqueries, joins and long scans, while their tables gain and lose indexes and
 * are rewritten. A statement that is planned again must still find every row (I18).
 */
final class SubqueryWorkload implements Workload {
  private static final int MAX_STATEMENT_PAUSE_MILLIS = 1_500;

  /** More rows than the first round of a scan reads from one partition. */
  private static final int FILLER_ROW_COUNT = 1_500;

  /** Each statement is idempotent, or fails in one of the {@link #REPETITION_ERROR_CLASS}. */
  private static final List<String> SCHEMA_CHANGES =
      List.of(
          "CREATE INDEX members_team ON members (team_id)",
          "DROP INDEX members_team",
          "CREATE INDEX members_user ON members (user_id, team_id) WITH (local = true)",
          "DROP INDEX members_user",
          "CREATE UNIQUE INDEX members_key ON members (team_id, user_id)",
          "DROP INDEX members_key",
          "ALTER TABLE members ADD CONSTRAINT team FOREIGN KEY (team_id) REFERENCES teams ON DELETE CASCADE",
          "ALTER TABLE members DROP CONSTRAINT team",
          "ALTER TABLE members ADD PRIMARY KEY (team_id, user_id)",
          "ALTER TABLE members DROP CONSTRAINT members_pkey",
          "ALTER TABLE members ALTER role TYPE bigint USING role + 0",
          "ALTER TABLE teams ALTER id TYPE integer",
          "ALTER TABLE teams ALTER id TYPE bigint",
          "ALTER TABLE members ADD COLUMN note uuid DEFAULT gen_random_uuid()",
          "ALTER TABLE members ADD COLUMN note text DEFAULT 'none'",
          "ALTER TABLE members DROP COLUMN note");

  /** The SQLSTATE class of an object that exists already, or does not exist. */
  private static final String REPETITION_ERROR_CLASS = "42";

  private final Choices choices;
  private final RunStatistics statistics;
  private final int slowPercent;
  private final Map<Client, TeamBatch> batchesByClient = new HashMap<>();
  private long nextTeamId = TeamBatch.MAX_TEAM_COUNT;

  SubqueryWorkload(Choices choices, RunStatistics statistics) {
    this.choices = choices;
    this.statistics = statistics;
    slowPercent = choices.drawNumber(0, 10, 40);
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query("CREATE TABLE teams (id bigint PRIMARY KEY, size int NOT NULL DEFAULT 0)");
    connection.query("CREATE TABLE members (team_id bigint, user_id int, role int)");
    if (choices.drawChance(10)) {
      connection.query(
          "INSERT INTO teams (id) VALUES (0); INSERT INTO members SELECT 0, n, 0 FROM generate_series(1, %d) n"
              .formatted(FILLER_ROW_COUNT));
    }
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(
        new ClientRole(2, 1_000, this::runOperation), new ClientRole(1, 4_000, this::changeSchema));
  }

  private Promise<Unit> runOperation(Client client) {
    TeamBatch batch = batchesByClient.get(client);
    if (batch == null || choices.drawChance(8)) {
      return insertBatch(client);
    }
    return choices.drawChance(25) ? readBatch(client, batch) : writeBatch(client, batch);
  }

  private Promise<Unit> insertBatch(Client client) {
    var batch = new TeamBatch(choices, nextTeamId);
    nextTeamId += TeamBatch.MAX_TEAM_COUNT;
    return client
        .execute(batch.formatInserts())
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                result.requireSuccess();
                batchesByClient.put(client, batch);
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> readBatch(Client client, TeamBatch batch) {
    String sql = batch.formatQuery() + drawDelay() + " ORDER BY 1, 3";
    return runStatement(client, sql)
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                checkInvariant(
                    result.requireSuccess().rows().equals(batch.listExpectedRows()),
                    "%s returned %s instead of %s",
                    sql,
                    result.rows(),
                    batch.listExpectedRows());
                statistics.countEvent("statement: SELECT with a join");
              }
              return Unit.VALUE;
            });
  }

  /** A batch is abandoned after an unknown outcome, since that write may still take effect. */
  private Promise<Unit> writeBatch(Client client, TeamBatch batch) {
    TeamBatch.Statement statement = batch.drawStatement();
    String sql = statement.sql() + drawDelay();
    return runStatement(client, sql)
        .map(
            result -> {
              if (result.isOutcomeUnknown()) {
                batchesByClient.remove(client);
              } else if (!result.isTransientFailure()) {
                long expectedCount = statement.effect().getAsLong();
                checkInvariant(
                    result.requireSuccess().getRowCount() == expectedCount,
                    "%s returned %s instead of rowCount=%d",
                    sql,
                    result.commandTag(),
                    expectedCount);
                statistics.countEvent("statement: " + statement.kind());
              }
              return Unit.VALUE;
            });
  }

  /** Returns a condition that scans a table and then takes long enough for a snapshot pin. */
  private String drawDelay() {
    return choices.drawChance(slowPercent)
        ? " AND EXISTS (SELECT 1 FROM (SELECT count(*) FROM members) scanned WHERE pg_sleep(%s) IS NOT NULL)"
            .formatted(choices.drawText("0.3", "1.2", "2"))
        : "";
  }

  /** Runs {@code sql} alone, or in a block whose first read precedes it by some time. */
  private Promise<SqlResult> runStatement(Client client, String sql) {
    if (choices.drawChance(70)) {
      return client.execute(sql);
    }
    String isolation = choices.drawText("READ COMMITTED", "REPEATABLE READ");
    return client
        .execute("BEGIN ISOLATION LEVEL %s; SELECT count(*) FROM teams".formatted(isolation))
        .then(
            begin ->
                begin.error() != null
                    ? Promise.of(begin)
                    : client.pause(MAX_STATEMENT_PAUSE_MILLIS).then(_ -> client.execute(sql)))
        .then(
            result ->
                client
                    .execute(result.error() == null ? "COMMIT" : "ROLLBACK")
                    .map(end -> result.error() == null && end.error() != null ? end : result));
  }

  private Promise<Unit> changeSchema(Client client) {
    String sql = choices.drawElement(SCHEMA_CHANGES);
    return client
        .changeSchema(sql)
        .map(
            result -> {
              if (!result.getSqlState().getCode().startsWith(REPETITION_ERROR_CLASS)) {
                statistics.countSchemaChange(sql, result.requireSuccess());
              }
              return Unit.VALUE;
            });
  }
}
