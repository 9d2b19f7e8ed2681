package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The case that {@code trigger_name_order.test} lacks, since it differs from PostgreSQL. */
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
}
