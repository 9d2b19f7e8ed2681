package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The bounds on what the calls of functions hold. */
class RoutineMemoryTest extends MemoryTestBase {
  @BeforeEach
  void waitForLatestVersion() {
    cluster.waitUntilLatestVersionIsActive();
  }

  @Test
  void concurrentCallsDoNotMultiplyWithTheirDepth() {
    client.executeQuery(
        """
        CREATE FUNCTION count_leaves(depth int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$ DECLARE total bigint := 1; BEGIN
          RAISE NOTICE '1'; PERFORM pg_sleep(0.01);
          IF depth > 0 THEN total := (SELECT sum(count_leaves(depth - g / g)) FROM generate_series(1, 4) g); END IF;
          RAISE NOTICE '-1'; RETURN total; END $$""");

    assertThat(client.queryValue("SELECT count_leaves(4)")).isEqualTo("256");
    int callCount = 0;
    int maxCallCount = 0;
    for (SqlException notice : client.notices) {
      callCount += Integer.parseInt(notice.getMessage());
      maxCallCount = Math.max(maxCallCount, callCount);
    }
    assertThat(maxCallCount).isEqualTo(1 + 4 * 4);
  }

  @Test
  void variablesOfAllLevelsShareOneLimit() {
    client.executeQuery(
        """
        CREATE FUNCTION descend(depth int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE payload text := repeat('x', 120000 + depth);
        BEGIN RETURN CASE depth WHEN 0 THEN 0 ELSE descend(depth - 1) END; END $$""");

    assertThat(client.queryValue("SELECT descend(10)")).isEqualTo("0");
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery("SELECT descend(190)"));
  }

  @Test
  void noticesWaitForTheClient() {
    client.executeQuery(
        """
        CREATE FUNCTION report() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          FOR step IN 1..150 LOOP RAISE NOTICE 'step' USING DETAIL = repeat('x', 100000); END LOOP; END $$""");
    client.writable = new Promise<>();
    Promise<Unit> call = client.session.executeQuery("SELECT report()");
    simulation.runFor(1_000);
    assertThat(client.notices).isEmpty();

    client.writable.complete(Unit.VALUE);
    simulation.await(call);
    assertThat(client.notices).hasSize(150);
  }

  @Test
  void recordCannotNestWithoutLimit() {
    assertFails(
        SqlState.STATEMENT_TOO_COMPLEX,
        () ->
            client.executeQuery(
                """
                DO $$ DECLARE history record; BEGIN SELECT 0 AS step INTO history;
                  FOR number IN 1..100 LOOP SELECT number AS step, history AS previous INTO history; END LOOP; END $$"""));
  }

  @Test
  void plansOfFunctionsRetainNoStaleCatalog() {
    client.executeQuery(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION add_row() RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (1)'");
    simulation.runFor(1_000);
    client.executeQuery("SELECT add_row()");
    var schema = new WeakReference<>(cluster.findClusterView(0).getSchemas().findLatestSchema());

    for (int index = 0; index < 3; index++) {
      other.executeQuery("CREATE TABLE t%d (id int PRIMARY KEY)".formatted(index));
    }
    simulation.runFor(60_000);

    System.gc();
    assertThat(schema.get()).isNull();
  }
}
