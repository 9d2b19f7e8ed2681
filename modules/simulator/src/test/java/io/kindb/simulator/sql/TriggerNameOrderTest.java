package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cases that {@code trigger_name_order.test} lacks, since they differ from PostgreSQL. */
class TriggerNameOrderTest extends TwoClientTestBase {
  @Test
  @ExpectedFailure("the actions of all rows run at one point, between the early and later triggers")
  void triggersAroundACascadeFireRowByRow() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY); INSERT INTO projects VALUES (1), (2);
        CREATE TABLE tasks (project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE log (id serial, name text);
        CREATE FUNCTION log_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO log (name) SELECT TG_NAME WHERE NOT EXISTS (SELECT FROM tasks); RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION log_name();
        CREATE TRIGGER z AFTER DELETE ON projects FOR EACH ROW EXECUTE FUNCTION log_name()""");

    client.query("DELETE FROM projects");

    assertThat(client.query("SELECT string_agg(name, '' ORDER BY id) FROM log"))
        .containsExactly(List.of("AzAz"));
  }

  @Test
  @ExpectedFailure("the checks of all rows follow the last row's early triggers")
  void laterTriggerCannotRepairAMissingParent() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY, size int); INSERT INTO projects VALUES (1, 0);
        CREATE TABLE tasks (project_id int REFERENCES projects);
        CREATE FUNCTION count_task() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE projects SET size = size + 1 WHERE id = NEW.project_id; RETURN NULL; END $$;
        CREATE FUNCTION add_project() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO projects VALUES (NEW.project_id, 0) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
        CREATE TRIGGER "A" AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION count_task();
        CREATE TRIGGER z AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION add_project()""");

    client.awaitResult("INSERT INTO tasks VALUES (2), (1)");

    assertThat(client.query("SELECT count(*) FROM tasks")).containsExactly(List.of(0L));
  }
}
