package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Statements whose rows exceed the 8 MiB that a simulated node gives to their sorts and hash
 * tables.
 */
class SpillTest extends MemoryTestBase {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  /** About 20 MB. Each key occurs two or three times, and some are NULL. */
  private static final String ROWS =
      "(SELECT i, nullif(i * 7919 % 15013, 5) AS k, repeat('x', 400) || nullif(i * 7919 % 15013, 5) AS t FROM generate_series(1, 36000) i)";

  private static final String SORT = "SELECT * FROM " + ROWS + " r ORDER BY k";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT i, t FROM %s r ORDER BY k DESC, i",
        "SELECT i, t FROM %s r ORDER BY k, i LIMIT 500 OFFSET 30000",
        "SELECT t, i * 1.50, i / 4::float8, md5(t)::uuid, k > 9, i * interval '1 s', ARRAY[k, NULL], ROW(i, ARRAY[t]), 'int'::regtype, sha256(t::bytea), to_jsonb(k) FROM %s r WHERE i < 9000 ORDER BY 11, i",
        "SELECT min(i), count(*), count(*) FILTER (WHERE i > 20000), max(t), t FROM %s r GROUP BY t ORDER BY 1",
        "SELECT sum(i), grouping(t, i %% 2) FROM %s r GROUP BY ROLLUP (t, i %% 2) ORDER BY 1, 2",
        "SELECT i %% 12000, max(t) FILTER (WHERE i > 12000), min(CASE WHEN i > 24000 THEN t END), count(*) FROM %s r GROUP BY 1 ORDER BY 1",
        "SELECT i %% 12000, string_agg(t, '' ORDER BY i), array_agg(i ORDER BY i) FROM %s r GROUP BY 1 ORDER BY 1",
        "SELECT DISTINCT ON (t || t) i FROM %s r ORDER BY t || t DESC, i DESC",
        "SELECT length(t), i FROM (SELECT t, i %% 2 AS i FROM %s r UNION SELECT t, 0 FROM %<s r) u ORDER BY t, i",
        "SELECT g, i FROM generate_series(-5, 16000, 5) g LEFT JOIN (SELECT * FROM %s r OFFSET 0) r ON k = g ORDER BY 1, 2",
        "SELECT g, sum(i) FROM generate_series(0, 3) g LEFT JOIN (SELECT * FROM %s r OFFSET 0) r ON i %% 3 = g GROUP BY 1 ORDER BY 1",
        "SELECT i, repeat('x', 900000 + i) FROM generate_series(1, 30) i ORDER BY i %% 7, i"
      })
  void resultEqualsThatOfPostgres(String format) throws SQLException {
    // The checksum depends on the order, and its own state is small.
    String sql =
        "SELECT count(*), md5(string_agg(left(h, 3), '') FILTER (WHERE h < '2')), sum(ascii(h)) FROM (SELECT md5(s::text) AS h FROM (%s) s OFFSET 0) s"
            .formatted(format.formatted(ROWS));
    setDiskCapacity(4L << 30);
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
    setDiskCapacity(100L << 30);

    client.executeQuery(sql);

    try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
      assertThat(client.getOutcome()).isEqualTo(postgres.execute("default", sql, ""));
    }
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void joinSpillsTheRowsThatItWrites() {
    client.executeQuery("CREATE TABLE accounts (id int PRIMARY KEY, code int, name text)");
    client.executeQuery("CREATE TABLE events (id int PRIMARY KEY, code int)");
    for (int start = 0; start < 30_000; start += 3000) {
      String series = "generate_series(%d, %<d + 2999) i".formatted(start);
      client.executeQuery("INSERT INTO events SELECT i, i FROM " + series);
      client.executeQuery(
          "INSERT INTO accounts SELECT i, i, repeat('x', 900) FROM " + series + " WHERE i < 9000");
    }
    client.executeQuery("ANALYZE");
    String sql =
        "UPDATE accounts a SET code = -1 FROM events e WHERE e.code = a.code AND (e.id + a.id) % 200 = 0";
    setDiskCapacity(4L << 30);
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
    setDiskCapacity(100L << 30);

    client.executeQuery(sql);

    assertThat(
            client.executeQuery(
                "SELECT count(*), sum(id), min(length(name)) FROM accounts WHERE code = -1"))
        .containsExactly(List.of("90", "400500", "900"));
  }

  @Test
  void fileLastsAsLongAsItsCursor() {
    client.executeQuery("BEGIN; DECLARE c CURSOR FOR " + SORT + "; FETCH c");
    assertThat(listFiles()).hasSize(1);

    client.executeQuery("ROLLBACK");

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void disconnectionDuringAWriteLeavesNoFile() {
    var _ = client.session.executeQuery(SORT);
    simulation.runUntil(() -> !cluster.getMachine(0).getDisk().listFiles("spill").isEmpty());

    client.session.close();

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void restartDeletesTheFilesOfAKilledNode() {
    SimulatedCluster killed = SimulatedCluster.start(1, 1, 1);
    killed.connect(0).query("BEGIN; DECLARE c CURSOR FOR " + SORT + "; FETCH c");
    assertThat(killed.getMachine(0).getDisk().listFiles("spill")).hasSize(1);

    killed.killNode(0);
    killed.startNode(0);
    killed.getSimulation().runFor(5_000);

    assertThat(killed.getMachine(0).getDisk().listFiles("spill")).isEmpty();
  }

  private void setDiskCapacity(long byteCount) {
    cluster.getMachine(0).setDiskCapacityBytes(byteCount);
  }

  private List<String> listFiles() {
    simulation.runFor(100);
    return cluster.getMachine(0).getDisk().listFiles("spill");
  }
}
