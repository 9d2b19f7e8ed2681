package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.Column;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes have a budget of 64 MiB, which allows a catalog of 8 MiB. */
class CatalogSizeTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final SimulatedConnection client = cluster.connect(0);

  @BeforeEach
  void createTables() {
    client.query(
        "CREATE TABLE notes (id int PRIMARY KEY); CREATE TABLE pages (id int PRIMARY KEY)");
    client.query("INSERT INTO notes VALUES (1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO notes VALUES (2);", "ALTER TABLE notes ADD title text;"})
  void oversizedDefaultIsRefusedWithoutEffect(String earlierStatement) {
    assertRefused(
        earlierStatement + "ALTER TABLE notes ADD body text DEFAULT repeat('x', 3000000)",
        "the catalog");
    assertThat(client.query("TABLE notes")).containsExactly(List.of(1L));
    client.query("ALTER TABLE notes ADD body text DEFAULT repeat('x', 1000000)");
  }

  @Test
  void limitCoversAllTables() {
    client.query("ALTER TABLE notes ADD body text DEFAULT repeat('x', 1200000)");
    String secondDefault = "ALTER TABLE pages ADD body text DEFAULT repeat('x', 1200000)";
    assertRefused(secondDefault, "the catalog");
    client.query("ALTER TABLE notes DROP body");
    client.query(secondDefault);
  }

  @Test
  void changeOfManyCopiesOfAnEnumIsRefused() {
    client.query(
        IntStream.range(0, 9_000)
            .mapToObj("'label%d'"::formatted)
            .collect(Collectors.joining(",", "CREATE TYPE code AS ENUM (", ")")));
    IntStream.range(0, 6)
        .forEach(index -> client.query("CREATE TABLE t%d (c code)".formatted(index)));
    assertRefused("ALTER TYPE code ADD VALUE 'last'", "the schema change");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE notes CASCADE", "BEGIN; TRUNCATE notes CASCADE; COMMIT"})
  void fullCatalogCanBeTruncated(String truncate) {
    String create =
        IntStream.range(0, 200)
            .mapToObj(index -> "c%1$03d_" + (1000 + index) + " int")
            .collect(
                Collectors.joining(
                    ",", "CREATE TABLE t%1$d (note_id int REFERENCES notes, ", ");"));
    IntStream.range(0, 240).mapToObj(create::formatted).forEach(client::query);
    assertRefused(
        IntStream.range(240, 250).mapToObj(create::formatted).collect(Collectors.joining()),
        "the catalog");
    client.query(truncate);

    assertThat(client.query("TABLE notes")).isEmpty();
  }

  /** A catalog that an earlier release let grow too large fits a node only once. */
  @Test
  void restartedNodeSharesALargeDefaultBetweenCatalogVersions() {
    client.query("ALTER TABLE notes ADD body text DEFAULT repeat('x', 100000)");
    client.query("CREATE TABLE later (id int)");
    cluster.getSimulation().runFor(5_000);
    cluster.killNode(2);
    cluster.startNode(2);
    cluster.waitUntilReady();

    SchemaRegistry schemas = cluster.findClusterView(2).getSchemas();
    assertThat(getMissingValue(schemas.findSchema(schemas.getLatestVersion() - 1)))
        .withFailMessage("two catalog versions have separate arrays")
        .isSameAs(getMissingValue(schemas.findLatestSchema()));
  }

  private static byte[] getMissingValue(Schema schema) {
    return schema.getTables().stream()
        .flatMap(table -> table.getTable().columns().stream())
        .map(Column::missingValue)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void truncationCountsEachVersionOfLargeDefaults() {
    client.query("ALTER TABLE notes ADD body text DEFAULT repeat('x', 1000000)");
    client.query("ALTER TABLE pages ADD body text DEFAULT repeat('y', 1000000)");

    assertThat(client.awaitResult("BEGIN; TRUNCATE notes, pages; COMMIT").getSqlState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void smallestNodeSetsTheLimitAndCatalogCanShrink() {
    client.query("ALTER TABLE notes ADD body text DEFAULT repeat('x', 1200000)");
    cluster.killNode(2);
    cluster.getMachine(2).setMemoryBudgetBytes(32 << 20);
    cluster.startNode(2);
    cluster.getSimulation().runFor(10_000);

    assertRefused("ALTER TABLE pages ADD title text", "the catalog");
    client.query("DROP TABLE pages");
    client.query("DROP TABLE notes");
    client.query("CREATE TABLE pages (title text)");
  }

  private void assertRefused(String sql, String subject) {
    assertThatThrownBy(() -> client.query(sql)).hasMessageContaining(subject + " would take");
  }
}
