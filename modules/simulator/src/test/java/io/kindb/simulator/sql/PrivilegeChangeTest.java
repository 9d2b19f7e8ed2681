package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role's open transactions and statements beside changes of its privileges and their objects. */
class PrivilegeChangeTest extends TwoClientTestBase {
  private static final int ROLE_NODE_INDEX = 2;
  private static final String REPLACE_BY_VIEW =
      "ALTER TABLE users RENAME TO accounts; CREATE VIEW users AS SELECT id FROM accounts; GRANT SELECT ON users TO reporter";

  private RecordingClient reporter;

  @BeforeEach
  void createRole() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id serial PRIMARY KEY); CREATE TABLE users (id int PRIMARY KEY, secret text);
        INSERT INTO projects SELECT generate_series(1, 16); INSERT INTO users VALUES (1, 'hidden');
        CREATE FUNCTION list_users(label text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT jsonb_agg(u)::text FROM users u); END';
        CREATE USER reporter; GRANT SELECT ON projects TO reporter""");
    simulation.runFor(1_000);
    reporter = connectRole();
  }

  @Test
  void retainedCatalogGainsNoGrantOfANamesake() {
    retainCatalog(reporter);
    client.query(REPLACE_BY_VIEW);

    assertFails("SELECT * FROM users", SqlState.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void runningStatementGainsNoGrantOfANamesake() {
    Promise<Unit> query =
        reporter.session.executeQuery("SELECT list_users(pg_sleep(count(*))::text) FROM projects");
    simulation.runFor(3_000);
    client.query(REPLACE_BY_VIEW);
    simulation.runUntil(query::isDone);

    assertThat(reporter.rows.toString()).doesNotContain("hidden");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME TO boards", "ADD token uuid DEFAULT gen_random_uuid()"})
  void retainedCatalogKeepsTheGrantOfAnAlteredTable(String change) {
    retainCatalog(reporter);
    client.query("ALTER TABLE projects " + change);

    assertThat(reporter.queryValue("SELECT count(*) FROM projects")).isEqualTo("16");
  }

  @Test
  void revokedGrantDoesNotReturnWithANamesake() {
    retainCatalog(reporter);
    client.query(
        "DROP TABLE projects; CREATE TABLE projects (id int); GRANT SELECT ON projects TO reporter");

    assertFails("SELECT * FROM projects", SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void retainedCatalogKeepsNoRevokedAttribute() {
    client.query("ALTER ROLE reporter SUPERUSER");
    retainCatalog(reporter);
    client.query("ALTER ROLE reporter NOSUPERUSER");

    assertFails("SELECT * FROM kindb.deletes", SqlState.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void isolatedNodeServesNoRetainedCatalogOfADroppedRole() {
    var readers = IntStream.range(0, 16).mapToObj(_ -> connectRole()).toList();
    readers.forEach(this::retainCatalog);
    simulation.runFor(2_000);
    simulation.getNetwork().isolate(cluster.getMachine(ROLE_NODE_INDEX));
    client.query("DROP ROLE reporter");

    for (int index = 0; index < readers.size(); index++) {
      RecordingClient reader = readers.get(index);
      reader.clearResults("");
      Promise<Unit> query =
          reader.session.executeQuery("SELECT id FROM projects WHERE id = " + (index + 1));
      simulation.tryRunUntil(query::isDone, 100);
      assertThat(reader.rows).isEmpty();
    }
  }

  @Test
  void grantSurvivesTheRestartOfItsSequence() {
    client.query("GRANT USAGE ON SEQUENCE projects_id_seq TO reporter");
    client.query("TRUNCATE projects RESTART IDENTITY");

    assertThat(reporter.queryValue("SELECT nextval('projects_id_seq')")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET statement_timeout = '30s'", "PASSWORD 'new'"})
  void openChangeOfTheOwnRoleDelaysNoDdl(String change) {
    reporter.executeQuery("BEGIN; ALTER ROLE reporter " + change);

    client.query("SET lock_timeout = '1s'; CREATE TABLE tasks (id int); DROP ROLE reporter");

    assertThatExceptionOfType(SqlException.class).isThrownBy(() -> reporter.executeQuery("COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP ROLE reporter",
        "BEGIN; ALTER ROLE reporter NOLOGIN; COMMIT",
        "REVOKE pg_write_all_data FROM reporter"
      })
  void tableLockOfAWriterDoesNotBlockItsRemoval(String removal) {
    client.query("GRANT pg_read_all_data, pg_write_all_data TO reporter");
    reporter.executeQuery("BEGIN; LOCK TABLE users");
    Promise<SqlResult> result = client.execute(removal);

    assertThat(simulation.tryRunUntil(() -> reporter.disconnectReason != null, 10_000)).isTrue();
    reporter.session.close();
    simulation.await(result).requireSuccess();
  }

  @Test
  void removalOfARoleEndsNoOtherSessionThatItWaitsFor() {
    client.query("CREATE ROLE other; GRANT pg_read_all_data, pg_write_all_data TO reporter");
    reporter.executeQuery("BEGIN; LOCK TABLE users");
    Promise<SqlResult> result = client.execute("DROP ROLE other");
    simulation.runFor(10_000);

    assertThat(reporter.disconnectReason).isNull();
    reporter.executeQuery("COMMIT");
    simulation.await(result).requireSuccess();
  }

  @Test
  void changeOfTheOwnRoleIsTransactional() {
    reporter.executeQuery("BEGIN; ALTER ROLE reporter SET application_name = 'a'; ROLLBACK");
    reporter.executeQuery(
        "BEGIN; ALTER ROLE reporter SET lock_timeout = '3s'; SAVEPOINT s; ALTER ROLE reporter SET lock_timeout = '4s'; ROLLBACK TO s");
    assertFails("ALTER ROLE reporter SUPERUSER", SqlState.INSUFFICIENT_PRIVILEGE);
    reporter.executeQuery("ROLLBACK TO s; COMMIT");

    assertThat(findRole().settings()).containsExactly(new Role.SettingValue("lock_timeout", "3s"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PERFORM FROM users",
        "PERFORM list_users('')",
        "INSERT INTO projects VALUES (0)",
        "PERFORM nextval('projects_id_seq')",
        "PERFORM FROM pg_stat_activity",
        "PERFORM pg_cancel_backend(1)"
      })
  void definerFunctionThatNeedsItsOwnersPrivilegesIsRefused(String statement) {
    client.query(
        "CREATE FUNCTION run() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN %s; RETURN 1; EXCEPTION WHEN insufficient_privilege OR OTHERS THEN RETURN 0; END $$"
            .formatted(statement));

    assertFails("SELECT run()", SqlState.FEATURE_NOT_SUPPORTED);
    assertFails("SELECT FROM users", SqlState.INSUFFICIENT_PRIVILEGE);
  }

  @Test
  void definerFunctionHasItsOwnerAsCurrentUser() {
    client.query(
        "CREATE FUNCTION get_users(int) RETURNS text LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT current_user || ' ' || session_user FROM projects WHERE id = $1 $$");

    assertThat(reporter.executeQuery("SELECT DISTINCT get_users(id), current_user FROM projects"))
        .containsExactly(List.of("kindb reporter", "reporter"));
  }

  private Role findRole() {
    return cluster.getLatestSchema().getCatalog().findObject(Role.class, "reporter").orElseThrow();
  }

  private RecordingClient connectRole() {
    return new RecordingClient(
        simulation, cluster.getSessionFactory(ROLE_NODE_INDEX), findRole(), "reporter");
  }

  private void retainCatalog(RecordingClient session) {
    session.executeQuery("SET retain_catalog = on");
    session.executeQuery("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT FROM projects");
  }

  private void assertFails(String sql, SqlState expectedState) {
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(() -> reporter.executeQuery(sql))
        .extracting(SqlException::getSqlState)
        .isEqualTo(expectedState);
  }
}
