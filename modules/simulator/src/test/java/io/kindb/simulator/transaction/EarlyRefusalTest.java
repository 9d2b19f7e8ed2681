package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An expanded cascade beside a limit of 24 MiB, which is about 56,000 narrow rows. */
class EarlyRefusalTest extends TwoClientTestBase {
  private static final String DELETE_SQL =
      "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM workspaces; COMMIT";

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE,
          workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        INSERT INTO workspaces VALUES (1);
        INSERT INTO tasks SELECT generate_series(1, 5000), 1""");
  }

  @Test
  void cascadeThatCannotFitIsRefusedBeforeItFillsTheLimit() {
    insertComments(70_000, "NULL");
    MemoryBudget budget = cluster.getMachine(0).getProcess().getMemoryBudget();
    long[] maxReservedBytes = {0};

    Promise<SqlResult> delete = client.execute(DELETE_SQL);
    simulation.runUntil(
        () -> {
          maxReservedBytes[0] =
              Math.max(
                  maxReservedBytes[0], budget.getUsage(MemoryClass.WRITE_BUFFERS).reservedBytes());
          return delete.isDone();
        });

    assertThat(delete.getValue().getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(maxReservedBytes[0]).isLessThan(20 << 20);
    assertThat(countRows("comments")).isEqualTo(70_000);
  }

  @Test
  void rowsWithTwoPathsCountOnce() {
    insertComments(40_000, "1");

    client.query(DELETE_SQL);

    assertThat(countRows("comments")).isZero();
  }

  @Test
  void dynamicTriggerOfTheRootLeavesTheCascadeUnlimited() {
    insertComments(70_000, "NULL");
    client.query(
        """
        CREATE TABLE audit (id int);
        CREATE FUNCTION record_delete() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN EXECUTE 'INSERT INTO audit VALUES (1)'; RETURN OLD; EXCEPTION WHEN OTHERS THEN RETURN OLD; END $$;
        CREATE TRIGGER audit AFTER DELETE ON workspaces FOR EACH ROW EXECUTE FUNCTION record_delete()""");
    client.query("DELETE FROM workspaces");
    assertThat(countRows("comments")).isZero();
    assertThat(countRows("audit")).isOne();
  }

  @Test
  void triggersThatCannotFitAreRefusedAfterASample() {
    insertComments(35_000, "NULL");
    client.query(
        """
        CREATE TABLE audit (id serial PRIMARY KEY);
        CREATE FUNCTION record_delete() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO audit DEFAULT VALUES; RETURN OLD; END $$;
        CREATE TRIGGER audit AFTER DELETE ON comments FOR EACH ROW EXECUTE FUNCTION record_delete()""");

    SqlResult result = client.awaitResult("DELETE FROM workspaces");

    assertThat(result.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(client.query("SELECT nextval('audit_id_seq')")).hasToString("[[4097]]");
    assertThat(countRows("audit")).isZero();
  }

  @Test
  void counterTriggerFiresForEachRowWithoutARoundTrip() {
    insertComments(20_000, "NULL");
    client.query(
        """
        CREATE TABLE totals (id int PRIMARY KEY, deleted_count int);
        INSERT INTO totals VALUES (1, 0);
        CREATE FUNCTION count_delete() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN UPDATE totals SET deleted_count = deleted_count + 1 WHERE id = 1; RETURN OLD; END $$;
        CREATE TRIGGER counter AFTER DELETE ON comments FOR EACH ROW EXECUTE FUNCTION count_delete()""");
    long startMillis = simulation.getNowMillis();

    client.query("DELETE FROM workspaces");

    assertThat(simulation.getNowMillis() - startMillis).isLessThan(2_000);
    assertThat(client.query("SELECT deleted_count FROM totals")).hasToString("[[20000]]");
  }

  private void insertComments(int rowCount, String workspaceIdSql) {
    for (int offset = 0; offset < rowCount; offset += 5_000) {
      client.query(
          "INSERT INTO comments SELECT %d + id, id, %s FROM generate_series(1, 5000) id"
              .formatted(offset, workspaceIdSql));
    }
  }
}
