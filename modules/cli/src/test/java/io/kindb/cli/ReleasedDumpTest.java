package io.kindb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.cli.backup.Dump;
import io.kindb.cli.client.SqlSession;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a dump of release 0.4.0 whose rows fail the expressions that were corrected since. */
@Timeout(600)
class ReleasedDumpTest {
  private static final String CHECKS_QUERY =
      "SELECT string_agg(conname, ' ' ORDER BY conname) FROM pg_constraint WHERE contype = 'c' AND convalidated = ";

  private static final String ROW_COUNT_QUERY =
      "SELECT concat_ws(' ', (SELECT count(*) FROM alerts), (SELECT count(*) FROM pairs), (SELECT count(*) FROM readers), (SELECT count(*) FROM topics))";

  private static final String VIOLATED_CHECKS =
      "different is_date is_due is_oid names_ann not_same not_spam";

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static SqlSession session;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start();
    session = new SqlSession(cluster.connect(0));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    session.close();
    cluster.stop();
  }

  @AfterEach
  void dropObjects() throws SQLException {
    session.execute("DROP SCHEMA public CASCADE");
    session.execute("CREATE SCHEMA public");
  }

  /** An existing table rules out the bulk path. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "CREATE TABLE notes (id int PRIMARY KEY)"})
  void restoresViolatedChecksAsNotValid(String preparation) throws Exception {
    session.execute(preparation);

    TestCluster.Result result = restoreDump(readDumpWithValidPairs());

    assertThat(result.exitStatus()).as(result.output()).isZero();
    assertThat(result.output()).contains("Some fail 7 constraints").doesNotContain("Repeating");
    assertThat(queryValue(ROW_COUNT_QUERY)).isEqualTo("2 2 3 3");
    assertThat(queryValue(CHECKS_QUERY + "false")).isEqualTo(VIOLATED_CHECKS);
    assertThat(queryValue(CHECKS_QUERY + "true")).isEqualTo("has_words positive short");
    assertThatThrownBy(
            () -> session.execute("INSERT INTO alerts (id, p, q) VALUES (3, 'a', 'a:*')"))
        .hasMessageContaining("different");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT_USER", "current_setting('app.day', true)"})
  void restoresACheckWithASessionValueAsNotValid(String value) throws Exception {
    String column = "  day text CONSTRAINT by_session CHECK (day <> %s),".formatted(value);

    TestCluster.Result result =
        restoreDump(readDumpWithValidPairs().replace("  day text,", column));

    assertThat(result.exitStatus()).as(result.output()).isZero();
    assertThat(queryValue(ROW_COUNT_QUERY)).isEqualTo("2 2 3 3");
    assertThat(queryValue(CHECKS_QUERY + "false")).isEqualTo("by_session " + VIOLATED_CHECKS);
    assertThat(queryValue(CHECKS_QUERY + "true")).isEqualTo("has_words positive short");
  }

  @Test
  void restoresAllRowsAndListsTheDefinitionsThatHaveNoNotValidForm() throws Exception {
    TestCluster.Result result = restoreDump(readDump());

    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.output().substring(result.output().indexOf("except 4 definitions")))
        .contains("pairs_same_key", "one_equal_pair", "pairs_by_oid", "other SET NOT NULL");
    assertThat(queryValue(ROW_COUNT_QUERY)).isEqualTo("2 2 3 3");
    assertThat(queryValue(CHECKS_QUERY + "false")).isEqualTo(VIOLATED_CHECKS);
    assertThat(queryValue("SELECT count(*) FROM pg_constraint WHERE contype = 'f'")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "2\t'cat'|-2\t'cat'|positive",
        "2\t'cat'|1\t'cat'|alerts_pkey",
        "2\t'rat':A|2\t'rat'|readers_query_key",
        "2\t'rat':A|2\t'bat'|readers_query_fkey"
      })
  void refusesADamagedRowAndKeepsTheChecks(String text, String damagedText, String constraintName)
      throws Exception {
    TestCluster.Result result = restoreDump(readDumpWithValidPairs().replace(text, damagedText));

    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.output().substring(result.output().lastIndexOf(" failed: ")))
        .contains(constraintName);
    assertThat(queryValue("SELECT count(*) FROM pg_constraint WHERE contype = 'c'"))
        .isEqualTo("10");
  }

  @Test
  void refusesARowThatFailsASearchCheckOfANewDump() throws Exception {
    session.execute("CREATE TABLE t (body text CHECK (to_tsvector('simple', body) @@ 'ann'))");
    session.execute("INSERT INTO t VALUES ('ann')");
    String dump = createDump().replace("\nann\n", "\nbob\n");
    dropObjects();

    TestCluster.Result result = restoreDump(dump);

    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.output()).contains("violates check constraint");
  }

  @Test
  void restoredKeyOfSearchQueriesSelectsOneRowAndIsDumpedAgain() throws Exception {
    restoreDump(readDumpWithValidPairs());
    String dump = createDump();
    dropObjects();
    TestCluster.Result result = restoreDump(dump);
    session.execute("DELETE FROM topics WHERE query = 'rat:A'");

    assertThat(result.exitStatus()).as(result.output()).isZero();
    assertThat(queryValue(ROW_COUNT_QUERY)).isEqualTo("2 2 2 2");
  }

  @Test
  void restoresARowWhoseGeneratedColumnNowRaisesAnError() throws Exception {
    String dump =
        readDumpWithValidPairs()
            .replace("  day text,", "  day text, code oid GENERATED ALWAYS AS (n::oid) STORED,");
    String codesQuery = "SELECT string_agg(code::text, ' ' ORDER BY id) FROM alerts";

    assertThat(restoreDump(dump).exitStatus()).isZero();

    assertThat(queryValue(codesQuery)).isEqualTo("4294967295 1");
    assertThatThrownBy(() -> session.execute("UPDATE alerts SET n = -2 WHERE id = 2"))
        .hasMessageContaining("oid out of range");
    String newDump = createDump();
    dropObjects();
    assertThat(restoreDump(newDump).exitStatus()).isZero();
    assertThat(queryValue(codesQuery)).isEqualTo("4294967295 1");
  }

  @ParameterizedTest
  @CsvSource({"off, -1", "on, -2147483649", "on, 4294967296"})
  void refusesAGeneratedOidThatNoDumpHas(String loadingSetting, long number) throws Exception {
    session.execute("CREATE TABLE t (n bigint, code oid GENERATED ALWAYS AS (n) STORED)");

    try (var loader = new SqlSession(cluster.connect(0))) {
      loader.execute("SET kindb.copy_oversized_rows = " + loadingSetting);
      assertThatThrownBy(() -> loader.execute("INSERT INTO t VALUES (%d)".formatted(number)))
          .hasMessageContaining("oid out of range");
    }
  }

  private static String readDump() throws IOException {
    try (InputStream input =
        ReleasedDumpTest.class.getResourceAsStream("/released/format-5-expressions-dump.sql")) {
      return new String(requireNonNull(input).readAllBytes(), UTF_8);
    }
  }

  private static String readDumpWithValidPairs() throws IOException {
    return readDump().replace("1\t'a'\t'a':*\t-1", "1\t'a'\t'c'\t1");
  }

  private static String createDump() throws Exception {
    var output = new StringWriter();
    Dump.writeDump(() -> cluster.connect(0), output, _ -> {});
    return output.toString();
  }

  private static TestCluster.Result restoreDump(String dump) throws Exception {
    Path file = Files.writeString(directory.resolve("dump.sql"), dump);
    return TestCluster.runCommand("restore", "--host", cluster.getAddress(0), "--file", file);
  }

  private static String queryValue(String query) throws SQLException {
    return session.queryStrings(query).getFirst();
  }
}
