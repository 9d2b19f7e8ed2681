package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  @Test
  void retainedCatalogKeepsTheGrantOfARenamedTable() {
    retainCatalog(reporter);
    client.query("ALTER TABLE projects RENAME TO boards");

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

  private RecordingClient connectRole() {
    return new RecordingClient(
        simulation,
        cluster.getSessionFactory(ROLE_NODE_INDEX),
        cluster.getLatestSchema().getCatalog().findObject(Role.class, "reporter").orElseThrow());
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
