package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cascade.TreeDeleteSwitch;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.NetworkConditions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement whose checks or actions take seconds does not repeat them for unrelated events. */
class LongCheckTest extends RowLockTestBase {
  /** A walk along the chain takes 400 round trips or more, of 10 ms each. */
  @BeforeEach
  void createChain() {
    TreeDeleteSwitch.disableTreeDeletes(simulation);
    client.query("CREATE TABLE unrelated (id int PRIMARY KEY, counter int)");
    client.query(
        """
        CREATE TABLE nodes (id int, owner_id int, parent_id int, PRIMARY KEY (id, owner_id),
          FOREIGN KEY (parent_id, owner_id) REFERENCES nodes ON DELETE CASCADE ON UPDATE CASCADE)""");
    client.query(
        "CREATE TABLE pins (id int PRIMARY KEY, owner_id int, FOREIGN KEY (id, owner_id) REFERENCES nodes)");
    client.query(
        "INSERT INTO nodes SELECT id, 1, nullif(id - 1, 0) FROM generate_series(1, 200) id");
    simulation.getNetwork().setConditions(new NetworkConditions(5_000, 5_000, 0, 0, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM nodes WHERE id = 1 AND owner_id = 1",
        "BEGIN; DELETE FROM nodes WHERE id = 1; COMMIT",
        "BEGIN; DELETE FROM nodes WHERE id = 1; SELECT FROM nodes WHERE id = 2; COMMIT",
        "UPDATE nodes SET owner_id = 2 WHERE id = 1",
        "BEGIN; UPDATE nodes SET owner_id = 2 WHERE id = 1; COMMIT"
      })
  void statementOutlivesUnrelatedSchemaChanges(String statement) {
    assertThat(runBesideSchemaChanges(statement).error()).isNull();
    assertThat(countRows("nodes WHERE owner_id = 1")).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      %s DO UPDATE SET counter = 1                                          | 1
      %s DO NOTHING                                                         | 0
      BEGIN; %s DO UPDATE SET counter = 1; COMMIT                           | 1
      BEGIN; %s DO NOTHING; COMMIT                                          | 0
      BEGIN ISOLATION LEVEL REPEATABLE READ; %s DO UPDATE SET counter = 1; COMMIT | 1
      BEGIN ISOLATION LEVEL REPEATABLE READ; %s DO NOTHING; COMMIT | 0
      """)
  void upsertOutlivesUnrelatedSchemaChanges(String template, int updatedRowCount) {
    client.query("ALTER TABLE nodes ADD counter int");
    String statement =
        template.formatted("INSERT INTO nodes VALUES (200, 1) ON CONFLICT (id, owner_id)");

    assertThat(runBesideSchemaChanges(statement).error()).isNull();
    assertThat(countRows("nodes WHERE counter = 1")).isEqualTo(updatedRowCount);
  }

  @Test
  void probeIsRepeatedForANewForeignKey() {
    client.query("INSERT INTO unrelated VALUES (2, 1)");
    var delete = startBlocked(client, "DELETE FROM nodes WHERE id = 1");
    otherClient.query("ALTER TABLE unrelated ADD FOREIGN KEY (id, counter) REFERENCES nodes");

    assertThat(delete.isDone()).isFalse();
    assertThat(format(simulation.await(delete))).isEqualTo("23503");
  }

  @Test
  void probeOutlivesLeadershipTransfers() {
    long startMillis = simulation.getNowMillis();
    client.query("SET cascade_wait = 0; BEGIN; DELETE FROM nodes WHERE id = 1");
    long probeMillis = simulation.getNowMillis() - startMillis;
    client.query("SELECT FROM tasks FOR UPDATE; SELECT FROM projects FOR UPDATE");

    long deadlineMillis = simulation.getNowMillis() + probeMillis * 3 / 2;
    var endMillis =
        client.execute("COMMIT").map(SqlResult::requireSuccess).map(_ -> simulation.getNowMillis());
    simulation.runFor(probeMillis * 3 / 4);
    cluster.stopNode(2);

    assertThat(simulation.await(endMillis)).isLessThan(deadlineMillis);
  }

  private SqlResult runBesideSchemaChanges(String statement) {
    var result = client.execute(statement);
    for (int count = 0; !result.isDone(); count++) {
      otherClient.query("ALTER TABLE unrelated ALTER counter SET DEFAULT " + count);
      simulation.runFor(500);
    }
    return result.getValue();
  }
}
