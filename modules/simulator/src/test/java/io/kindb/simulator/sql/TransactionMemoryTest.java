package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.kindb.catalog.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of a transaction includes all that it holds, not only its encoded rows. */
class TransactionMemoryTest extends MemoryTestBase {
  @Test
  void countsTheRowsThatChecksAndActionsRead() {
    client.executeQuery(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE documents (id int PRIMARY KEY, code int UNIQUE,
          project_id int REFERENCES projects ON DELETE CASCADE, body text);
        CREATE TABLE links (id int PRIMARY KEY, code int REFERENCES documents (code))
        """);
    client.executeQuery(
        "INSERT INTO workspaces VALUES (1); INSERT INTO projects SELECT generate_series(1, 1000), 1");
    for (int first = 1; first <= 1_000; first += 50) {
      client.executeQuery(
          "INSERT INTO documents SELECT g, g, g, repeat('x', 30000) FROM generate_series(%d, %d) g"
              .formatted(first, first + 49));
    }

    assertThat(
            List.of(
                "INSERT INTO documents SELECT g, g, g FROM generate_series(1, 1000) g ON CONFLICT (id) DO UPDATE SET code = 0 WHERE false",
                "INSERT INTO documents SELECT g, g, g FROM generate_series(1, 1000) g ON CONFLICT (code) DO UPDATE SET code = 0 WHERE false",
                "INSERT INTO links SELECT g, g FROM generate_series(1, 1000) g"))
        .allSatisfy(this::assertExceedsLimit);

    // The expansion is refused before it reaches the locked child of the last parent.
    other.executeQuery("BEGIN; SELECT id FROM documents WHERE id = 1000 FOR UPDATE");
    assertExceedsLimit(
        "SET lock_timeout = '1s'; BEGIN ISOLATION LEVEL REPEATABLE READ;"
            + " DELETE FROM projects WHERE id IN ("
            + formatList("%d", 1_000)
            + ")");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void countsIndexEntries(String format) {
    client.executeQuery("CREATE TABLE events (id int PRIMARY KEY, name text)");
    client.executeQuery("CREATE INDEX ON events (repeat(name, 1000))");
    String insert =
        format.formatted("INSERT INTO events SELECT g, 10000 + g FROM generate_series(1, %d) g");

    assertExceedsLimit(insert.formatted(2_000));

    client.executeQuery(insert.formatted(200));
    assertThat(client.queryValue("SELECT count(*) FROM events")).isEqualTo("200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void shortEntriesMayExceedTheShare(String format) {
    client.executeQuery(
        "CREATE TABLE users (id bigint PRIMARY KEY); CREATE TABLE messages (id bigint PRIMARY KEY,"
            + " sender_id bigint REFERENCES users, recipient_id bigint REFERENCES users)");
    client.executeQuery("INSERT INTO users VALUES (1), (2)");

    client.executeQuery(
        format.formatted("INSERT INTO messages SELECT generate_series(1, 42000), 1, 2"));

    assertThat(client.queryValue("SELECT count(*) FROM messages")).isEqualTo("42000");
  }

  @Test
  void shortDecodedValuesMayExceedTheShare() {
    client.executeQuery(
        "CREATE TABLE answers (id int PRIMARY KEY, %s)"
            .formatted(formatList("c%d text DEFAULT 'yes'", 18)));

    client.executeQuery("BEGIN; INSERT INTO answers SELECT generate_series(1, 30000); COMMIT");

    assertThat(client.queryValue("SELECT count(*) FROM answers")).isEqualTo("30000");
  }

  @Test
  void countsDecodedValuesWhileItHoldsThem() {
    client.executeQuery(
        "CREATE TABLE answers (id int PRIMARY KEY, %s)"
            .formatted(formatList("c%d text DEFAULT 'Y'", 100)));
    String insert = "INSERT INTO answers SELECT generate_series(1, 6000)";

    assertExceedsLimit("BEGIN; " + insert);
    client.executeQuery("ROLLBACK");

    // Outside a block the rows stay encoded, until a duplicate key has to be found among them.
    client.executeQuery(insert);
    assertExceedsLimit(insert);
  }

  @Test
  void doNothingSkipsManyWideRows() {
    client.executeQuery("CREATE TABLE articles (id int PRIMARY KEY, body text)");
    for (int id = 1; id <= 60; id++) {
      client.executeQuery("INSERT INTO articles VALUES (%d, repeat('x', 500000))".formatted(id));
    }

    assertThatNoException()
        .isThrownBy(
            () ->
                client.executeQuery(
                    "INSERT INTO articles SELECT generate_series(1, 60) ON CONFLICT DO NOTHING"));

    assertThat(client.commandTags).containsExactly("INSERT 0 0");
  }

  @Test
  void doNothingSkipsManyWideRowsOfAPartialUniqueIndexInABlock() {
    client.executeQuery(
        """
        CREATE TABLE blogs (id int PRIMARY KEY);
        INSERT INTO blogs VALUES (1), (2);
        CREATE TABLE articles (
          id int PRIMARY KEY, blog_id int REFERENCES blogs ON DELETE CASCADE, slug text, live bool, body text);
        CREATE UNIQUE INDEX ON articles (lower(slug)) WHERE live
        """);
    for (int id = 1; id <= 60; id++) {
      client.executeQuery(
          "INSERT INTO articles VALUES (%d, 1, 'A%<d', true, repeat('x', 500000))".formatted(id));
    }
    client.executeQuery("BEGIN");

    client.executeQuery(
        "INSERT INTO articles SELECT -i, 2, 'a' || i, true FROM generate_series(1, 61) i ON CONFLICT DO NOTHING");

    assertThat(client.commandTags).containsExactly("INSERT 0 1");
    client.executeQuery("COMMIT");
  }

  @Test
  void transactionMustFitTheSmallestNode() {
    client.executeQuery("CREATE TABLE files (id int PRIMARY KEY, body text)");
    cluster.killNode(2);
    cluster.getMachine(2).setMemoryBudgetBytes(16 << 20);
    cluster.startNode(2);
    simulation.runFor(10_000);
    String insert = "INSERT INTO files SELECT generate_series(1, %d), repeat('x', 100000)";

    assertExceedsLimit(insert.formatted(30));

    client.executeQuery(insert.formatted(15));
    assertThat(client.queryValue("SELECT count(*) FROM files")).isEqualTo("15");
  }

  @Test
  void countsTheKeysThatTheProbeOfADeleteHasVisited() {
    client.executeQuery(
        "CREATE TABLE folders (path text PRIMARY KEY, parent text REFERENCES folders ON DELETE CASCADE);"
            + " CREATE TABLE holds (path text REFERENCES folders)");
    client.executeQuery("INSERT INTO folders VALUES ('/')");
    for (int first = 0; first < 4_000; first += 250) {
      client.executeQuery(
          "INSERT INTO folders SELECT g || repeat('x', 7000), '/' FROM generate_series(%d, %d) g"
              .formatted(first, first + 249));
    }

    assertExceedsLimit("DELETE FROM folders WHERE path = '/'");
  }

  private void assertExceedsLimit(String sql) {
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
  }
}
