package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies and reverts a migration in transaction blocks, beside clients that use its tables.
 *
 * <p>The migration's rows and schema changes are all present or all absent, as its last answered
 * commit says. The blocks that roll back also cascade, truncate and drop, and no item may ever be
 * lost to that. No increment of an item is lost either, although the migration backfills and
 * rewrites its table, and replaces the incremented column.
 */
final class MigrationWorkload implements Workload {
  private static final int ITEM_COUNT = 12;
  private static final int GROUP_COUNT = 3;
  private static final long JOB_TIMEOUT_MILLIS = 60_000;

  /** Counts the parts of the migration: a row, a table, a column, a foreign key and an index. */
  private static final String STATE_QUERY =
      """
      SELECT (SELECT count(*) FROM migration_history)
        + (SELECT count(*) FROM pg_class WHERE relname IN ('item_kinds', 'items_kind'))
        + (SELECT count(*) FROM information_schema.columns WHERE table_name = 'items' AND column_name = 'kind_id')
        + (SELECT count(*) FROM pg_constraint WHERE conname = 'items_kind_fkey')""";

  private static final long PART_COUNT = 5;

  private static final List<String> DESTRUCTIVE_STATEMENTS =
      List.of(
          "ALTER TABLE items ADD FOREIGN KEY (group_id) REFERENCES item_groups ON DELETE CASCADE NOT VALID",
          "ALTER TABLE items ADD FOREIGN KEY (group_id) REFERENCES item_groups ON DELETE CASCADE NOT VALID; DELETE FROM item_groups",
          "ALTER TABLE items ADD CHECK (id < 0) NOT VALID",
          "ALTER TABLE items ALTER amount TYPE bigint USING 0",
          "TRUNCATE items",
          "DROP TABLE items");

  private static final List<String> REPLACE_AMOUNT_STATEMENTS =
      List.of(
          "ALTER TABLE items ADD new_amount bigint NOT NULL DEFAULT 0",
          "UPDATE items SET new_amount = amount",
          "ALTER TABLE items DROP amount; ALTER TABLE items RENAME new_amount TO amount");

  private final SimulatedCluster cluster;
  private final Choices choices;
  private final RunStatistics statistics;

  /** Null after a commit whose outcome is unknown. */
  private @Nullable Boolean applied = false;

  private long confirmedIncrementCount;
  private long unknownIncrementCount;

  MigrationWorkload(SimulatedCluster cluster, Choices choices, RunStatistics statistics) {
    this.cluster = cluster;
    this.choices = choices;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query(
        """
        CREATE TABLE migration_history (version int PRIMARY KEY);
        CREATE TABLE item_groups (id int PRIMARY KEY);
        CREATE TABLE items (id int PRIMARY KEY, group_id int, amount bigint NOT NULL);
        INSERT INTO item_groups SELECT generate_series(0, %2$d - 1);
        INSERT INTO items SELECT n, n %% %2$d, 0 FROM generate_series(0, %1$d - 1) n"""
            .formatted(ITEM_COUNT, GROUP_COUNT));
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(
        new ClientRole(1, 6_000, this::runMigration),
        new ClientRole(2, 300, this::incrementItem),
        new ClientRole(1, 500, this::replaceGroup));
  }

  @Override
  public void checkFinalState(SimulatedConnection connection) {
    long deadlineMillis = cluster.getSimulation().getNowMillis() + JOB_TIMEOUT_MILLIS;
    String jobQuery =
        "SELECT * FROM kindb.schema_changes WHERE state NOT IN ('succeeded', 'failed')";
    while (!connection.query(jobQuery).isEmpty() || !cluster.listAbandonedRelationIds().isEmpty()) {
      checkInvariant(
          cluster.getSimulation().getNowMillis() < deadlineMillis,
          "jobs=%s and the data of relationIds=%s remain",
          connection.query(jobQuery),
          cluster.listAbandonedRelationIds());
      cluster.getSimulation().runFor(1_000);
    }
    recordState(connection.awaitResult(STATE_QUERY).requireSuccess());
    List<@Nullable Object> totals =
        connection.query("SELECT count(*), sum(amount)::bigint FROM items").getFirst();
    long extraCount = (Long) requireNonNull(totals.getLast()) - confirmedIncrementCount;
    checkInvariant(
        Objects.equals(totals.getFirst(), (long) ITEM_COUNT)
            && extraCount >= 0
            && extraCount <= unknownIncrementCount,
        "the items have count and sum %s after %d confirmed and %d unknown increments",
        totals,
        confirmedIncrementCount,
        unknownIncrementCount);
    if (Boolean.TRUE.equals(applied)) {
      List<List<@Nullable Object>> unfilled =
          connection.query("SELECT id FROM items WHERE kind_id <> 1 + id % 2");
      checkInvariant(unfilled.isEmpty(), "the items %s have a wrong kind", unfilled);
    }
  }

  /** The first statement makes the block wait for the job of the one before it. */
  private Promise<Unit> runMigration(Client client) {
    return client
        .execute(
            "BEGIN; CREATE TABLE migration_marker (id serial); DROP TABLE migration_marker; "
                + STATE_QUERY)
        .then(
            state -> {
              if (!checkSucceeded(state)) {
                return Promise.of(false);
              }
              recordState(state);
              return runStatements(client, drawStatements());
            })
        .then(
            completed ->
                completed && choices.drawChance(70)
                    ? commitMigration(client)
                    : client.execute("ROLLBACK").map(_ -> countEvent("rolled back")));
  }

  private List<String> drawStatements() {
    var statements =
        new ArrayList<>(
            Boolean.TRUE.equals(applied) ? listRevertStatements() : listApplyStatements());
    if (!Boolean.TRUE.equals(applied) && choices.drawChance(25)) {
      statements.addAll(0, REPLACE_AMOUNT_STATEMENTS);
    }
    if (choices.drawChance(25)) {
      statements.add(
          choices.drawIndex(statements.size() + 1),
          "ALTER TABLE items ALTER amount TYPE bigint USING amount + 0");
    }
    if (choices.drawChance(50)) {
      statements.addAll(
          choices.drawIndex(statements.size() + 1),
          List.of(
              "SAVEPOINT attempt",
              choices.drawElement(DESTRUCTIVE_STATEMENTS),
              "ROLLBACK TO attempt"));
    }
    return statements;
  }

  private List<String> listApplyStatements() {
    return List.of(
        "CREATE TABLE item_kinds (id serial PRIMARY KEY, name text)",
        "INSERT INTO item_kinds VALUES (1, 'even'), (2, 'odd')",
        "ALTER TABLE items ADD kind_id int",
        "UPDATE items SET kind_id = 1 + id % 2" + choices.drawText("", ", group_id = group_id + 0"),
        "ALTER TABLE items ALTER kind_id SET NOT NULL",
        "ALTER TABLE items ADD CONSTRAINT items_kind_fkey FOREIGN KEY (kind_id) REFERENCES item_kinds ON DELETE CASCADE",
        "CREATE INDEX items_kind ON items (kind_id, amount)",
        "INSERT INTO migration_history VALUES (1)");
  }

  /** The delete would remove every item if the dropped key still acted. */
  private static List<String> listRevertStatements() {
    return List.of(
        "ALTER TABLE items DROP CONSTRAINT items_kind_fkey",
        "DELETE FROM item_kinds",
        "DROP TABLE item_kinds",
        "ALTER TABLE items DROP COLUMN kind_id",
        "DELETE FROM migration_history");
  }

  /** Yields whether all statements succeeded. */
  private Promise<Boolean> runStatements(Client client, List<String> statements) {
    return statements.isEmpty()
        ? Promise.of(true)
        : client
            .pause(50)
            .then(_ -> client.execute(statements.getFirst()))
            .then(
                result ->
                    checkSucceeded(result)
                        ? runStatements(client, statements.subList(1, statements.size()))
                        : Promise.of(false));
  }

  private Promise<Unit> commitMigration(Client client) {
    boolean wasApplied = requireNonNull(applied);
    return client
        .execute("COMMIT")
        .map(
            result -> {
              boolean committed = checkSucceeded(result);
              applied = result.isOutcomeUnknown() ? null : Boolean.valueOf(wasApplied != committed);
              return countEvent(
                  committed
                      ? "committed"
                      : result.isOutcomeUnknown() ? "outcome unknown" : "commit refused");
            });
  }

  private void recordState(SqlResult result) {
    long partCount = (Long) requireNonNull(result.rows().getFirst().getFirst());
    checkInvariant(
        (partCount == 0 || partCount == PART_COUNT)
            && (applied == null || applied == (partCount > 0)),
        "partCount=%d of the migration's %d are present, with applied=%s",
        partCount,
        PART_COUNT,
        applied);
    applied = partCount > 0;
  }

  private Promise<Unit> incrementItem(Client client) {
    int id = choices.drawIndex(ITEM_COUNT);
    return client
        .execute("UPDATE items SET amount = amount + 1 WHERE id = " + id)
        .map(
            result -> {
              if (checkSucceeded(result)) {
                checkInvariant(result.getRowCount() == 1, "the item with id=%d is gone", id);
                confirmedIncrementCount++;
              }
              unknownIncrementCount += result.isOutcomeUnknown() ? 1 : 0;
              return Unit.VALUE;
            });
  }

  private Promise<Unit> replaceGroup(Client client) {
    String format =
        choices.drawText(
            "DELETE FROM item_groups WHERE id = %d",
            "INSERT INTO item_groups VALUES (%d) ON CONFLICT DO NOTHING");
    return client
        .execute(format.formatted(choices.drawIndex(GROUP_COUNT)))
        .map(MigrationWorkload::checkSucceeded)
        .map(_ -> Unit.VALUE);
  }

  /**
   * Throws unless the statement succeeded, failed transiently, or is a rewrite that a publication
   * forbids.
   */
  private static boolean checkSucceeded(SqlResult result) {
    if (result.error() != null
        && String.valueOf(result.error().getMessage())
            .startsWith("rewriting the published table")) {
      return false;
    }
    return !result.isTransientFailure() && result.requireSuccess().error() == null;
  }

  private Unit countEvent(String outcome) {
    statistics.countEvent("migration: " + outcome);
    return Unit.VALUE;
  }
}
