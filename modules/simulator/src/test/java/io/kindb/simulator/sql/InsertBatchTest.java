package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of audit triggers. {@code trigger_insert_batches.test} has their results. */
class InsertBatchTest extends TwoClientTestBase {
  private static final int TASK_COUNT = 3_000;

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY); INSERT INTO projects VALUES (1);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        INSERT INTO tasks SELECT generate_series(1, %d), 1;
        CREATE TABLE audit (id serial PRIMARY KEY, task_id int UNIQUE, old jsonb, at timestamptz DEFAULT now());
        CREATE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$ BEGIN
          IF TG_OP = 'DELETE' THEN INSERT INTO audit (task_id, old) VALUES (OLD.id, to_jsonb(OLD)); END IF;
          RETURN NULL; END $$;
        CREATE TRIGGER audit AFTER DELETE ON tasks FOR EACH ROW EXECUTE FUNCTION audit_task()"""
            .formatted(TASK_COUNT));
  }

  @Test
  void auditRowsOfACascadeShareTheirRequests() {
    assertCascadeSharesRequests();
  }

  @Test
  void twoInsertsOfOneTriggerShareTheirRequests() {
    client.query(
        """
        CREATE TABLE outbox (task_id int PRIMARY KEY);
        CREATE OR REPLACE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO audit (task_id) VALUES (OLD.id); INSERT INTO outbox VALUES (OLD.id); RETURN NULL; END'""");

    assertCascadeSharesRequests();
  }

  @Test
  @ExpectedFailure("only plain inserts are batched")
  void upsertsOfATriggerShareTheirRequests() {
    client.query(
        """
        CREATE OR REPLACE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO audit (task_id) VALUES (OLD.id) ON CONFLICT DO NOTHING; RETURN NULL; END'""");
    assertCascadeSharesRequests();
  }

  @Test
  void upsertsFromATransitionTableShareTheirRequests() {
    client.query(
        """
        CREATE OR REPLACE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO audit (task_id) SELECT id FROM deleted ON CONFLICT DO NOTHING; RETURN NULL; END';
        CREATE OR REPLACE TRIGGER audit AFTER DELETE ON tasks REFERENCING OLD TABLE deleted EXECUTE FUNCTION audit_task()""");
    assertCascadeSharesRequests();
  }

  @Test
  void insertsIntoTwoTablesKeepTheOrderOfTheirErrorsAndSequences() {
    client.query(
        """
        CREATE TABLE outbox (id int GENERATED ALWAYS AS IDENTITY (START 500), task_id int CHECK (task_id <> -1));
        CREATE OR REPLACE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.id < 0 THEN INSERT INTO audit (task_id) VALUES (NEW.id / 2); END IF;
          IF NEW.id > -20 THEN INSERT INTO outbox (task_id) VALUES (NEW.id); END IF;
          RETURN NULL; END $$;
        CREATE TRIGGER t AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit_task()""");
    client.query("INSERT INTO tasks VALUES (-10), (-12), (-30)");
    assertThat(client.query("SELECT lastval()")).containsExactly(List.of(3L));
    assertThat(client.awaitResult("INSERT INTO tasks VALUES (-1), (-2), (-3)").getSqlState())
        .isEqualTo(SqlState.CHECK_VIOLATION);
  }

  private void assertCascadeSharesRequests() {
    int[] requestCount = {0};
    simulation.addCallObserver(
        (_, _, request, _) ->
            requestCount[0] += request instanceof PartitionRequest.Envelope ? 1 : 0);

    client.query("DELETE FROM projects");

    assertThat(requestCount[0]).isLessThan(TASK_COUNT / 5);
    assertCompleteAudit();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT 1", "CREATE TABLE notes (id int)", "ALTER TABLE audit ADD note text"})
  void batchWaitsForAUniqueValue(String change) {
    otherClient.query("BEGIN; INSERT INTO audit VALUES (0, 1500)");
    Promise<SqlResult> delete = client.execute("DELETE FROM projects");
    simulation.runFor(3_000);
    assertThat(delete.isDone()).isFalse();
    Promise<SqlResult> changed = cluster.connect(2).execute(change);
    simulation.runFor(2_000);
    otherClient.query("ROLLBACK");

    simulation.await(changed).requireSuccess();
    simulation.await(delete).requireSuccess();
    assertThat(countRows("audit WHERE task_id = (old ->> 'id')::int")).isEqualTo(TASK_COUNT);
  }

  @Test
  void batchHasTheLockTimeoutOfItsFunction() {
    replaceFunction("SET lock_timeout = 200", "");
    otherClient.query("BEGIN; INSERT INTO audit VALUES (0, 1)");

    Promise<SqlResult> delete = client.execute("DELETE FROM tasks WHERE id < 3");
    simulation.runFor(3_000);
    otherClient.query("ROLLBACK");

    assertThat(simulation.await(delete).getSqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }

  @Test
  void batchPrecedesALaterReadOnlyMode() {
    replaceFunction("", "IF NEW.id = -2 THEN SET LOCAL transaction_read_only = on; END IF;");
    client.query(
        "CREATE TRIGGER t AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit_task()");

    client.query("INSERT INTO tasks VALUES (-1), (-2)");

    assertThat(countRows("audit")).isEqualTo(2);
  }

  private void replaceFunction(String clause, String lastStatement) {
    client.query(
        """
        CREATE OR REPLACE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql %s AS $$ BEGIN
          INSERT INTO audit (task_id) VALUES (coalesce(NEW.id, OLD.id)); %s RETURN NULL; END $$"""
            .formatted(clause, lastStatement));
  }

  private void assertCompleteAudit() {
    assertThat(client.query("SELECT count(DISTINCT task_id), max(id) FROM audit"))
        .containsExactly(List.of((long) TASK_COUNT, (long) TASK_COUNT));
  }
}
