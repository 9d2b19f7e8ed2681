package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.management.ThreadMXBean;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator reserves the lists and values that it retains, and copies none for each row. */
class OperatorMemoryTest extends MemoryTestBase {
  @BeforeEach
  void createTables() {
    client.executeQuery(
        """
        CREATE TABLE members (project_id int, user_id int, name text, PRIMARY KEY (project_id, user_id));
        CREATE INDEX ON members (name);
        CREATE TABLE tasks (id int PRIMARY KEY, position int);
        CREATE INDEX ON tasks (position)
        """);
    client.executeQuery("INSERT INTO members SELECT g, 1, g FROM generate_series(1, 64) g");
  }

  @ParameterizedTest
  @ValueSource(strings = {"user_id IN (%s)", "user_id + 0 = ANY (ARRAY(%s))"})
  void outerRowsShareOneListOfCandidates(String condition) {
    String sql =
        "SELECT sum((SELECT 1 FROM members WHERE project_id = g AND %s LIMIT 1)) FROM generate_series(1, 64) g"
            .formatted(condition.formatted("SELECT generate_series(1, 80000)"));

    assertThat(measureAllocatedBytes(sql)).isLessThan(64 << 20);
    assertThat(client.queryValue(sql)).isEqualTo("64");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_sleep(1) FROM members WHERE user_id + 0 = ANY (string_to_array(repeat('1,', 200000) || project_id, ',')::int[]) AND project_id = 1",
        "SELECT pg_sleep(1) FROM members WHERE name = ANY (string_to_array(repeat('1,', 100000), ','))",
        "SELECT pg_sleep(1) FROM unnest(ARRAY[repeat('x', 5000000)])",
        "SELECT length(set_config('app.v', repeat('x', 5000000), true)), set_config('app.v', '', true), pg_sleep(1)",
        "SELECT length(body), pg_sleep(1) FROM (SELECT repeat('x', 5000000 + g) body FROM generate_series(1, 1) g OFFSET 0) s",
        "SELECT length(regexp_replace(repeat('x', 5000000), '(x|y)+z', '')), pg_sleep(1)",
      })
  void reservesTheValuesOfAWaitingStatement(String sql) {
    client.clearResults("");
    var query = client.session.executeQuery(sql);
    simulation.runFor(500);

    assertThat(getReservedBytes()).isGreaterThan(4_000_000);
    simulation.await(query);
  }

  @Test
  void listOfDistinctIdsNeedsNoMemory() {
    client.executeQuery("INSERT INTO tasks VALUES (1)");
    client.prepare("", "SELECT id FROM tasks WHERE id = ANY ($1) LIMIT 1");

    client.executePrepared("", true, LongStream.rangeClosed(1, 1_000_000).boxed().toList());

    assertThat(client.rows).containsExactly(List.of("1"));
  }

  @Test
  void repeatedIdsAreLookedUpOnce() {
    client.executeQuery("INSERT INTO tasks VALUES (1)");

    assertThat(
            client.queryValue(
                "SELECT count(*) FROM tasks WHERE id IN (%s, 1)".formatted(formatList("%d", 100))))
        .isEqualTo("1");
  }

  @Test
  void statementThatCompetesOnlyWithItselfIsNotToldToRetry() {
    client.executeQuery("CREATE TABLE files (id int PRIMARY KEY, body text)");
    client.executeQuery("INSERT INTO files SELECT generate_series(1, 20), repeat('x', 200000)");
    String sql =
        "SELECT sum(length(body)) FROM members, LATERAL (SELECT body FROM files WHERE id IN (%s) OFFSET 0) f WHERE project_id < 65"
            .formatted(formatList("user_id + %d", 20));

    assertThat(
            Optional.ofNullable(
                    catchThrowableOfType(SqlException.class, () -> client.executeQuery(sql)))
                .map(SqlException::getSqlState))
        .isNotEqualTo(Optional.of(SqlState.SERIALIZATION_FAILURE));
  }

  @Test
  void blockThatCompetesOnlyWithItsOwnCursorsIsNotToldToRetry() {
    String sql =
        IntStream.range(0, 12)
            .mapToObj(
                "DECLARE c%d CURSOR FOR SELECT repeat('x', 10000) || g FROM generate_series(1, 600) g ORDER BY 1; FETCH c%<d"
                    ::formatted)
            .collect(Collectors.joining(";", "BEGIN;", ""));

    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
  }

  @Test
  void joinMeasuresAnArrayOnceForAllItsElements() {
    assertThat(
            measureAllocatedBytes(
                "SELECT count(*) FROM (SELECT string_to_array(repeat('a,', 10000), ',') tags OFFSET 0) s, unnest(tags)"))
        .isLessThan(50 << 20);
  }

  @Test
  void keysBeyondTheSizeLimitAreNotSent() {
    client.executeQuery("CREATE TABLE labels (id int, name text, PRIMARY KEY (id, name))");

    assertThat(
            measureAllocatedBytes(
                "SELECT FROM labels WHERE id IN (SELECT generate_series(1, 100)) AND name = repeat('x', 100000)"))
        .isLessThan(5 << 20);
  }

  @Test
  void subqueriesOfASetCallRunConcurrently() {
    String sql =
        "SELECT %s((SELECT ARRAY[name] FROM members WHERE project_id = g AND user_id = 1)) FROM generate_series(1, 2000) g";

    assertThat(measureSimulatedMillis(sql.formatted("unnest")))
        .isLessThan(3 * measureSimulatedMillis(sql.formatted("cardinality")));
  }

  @Test
  void lateralJoinOpensLargeSourcesOneAtATime() {
    client.executeQuery(
        "SELECT 1 FROM generate_series(1, 64) g, unnest(ARRAY[repeat('x', 2000000), set_config('app.row', g::text, false)]) LIMIT 1");

    assertThat(client.queryValue("SHOW app.row")).isEqualTo("1");
    assertThat(
            client.queryValue(
                "SELECT count(*) FROM generate_series(1, 64) g, unnest(ARRAY[repeat('x', 2000000 + g)])"))
        .isEqualTo("64");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS (SELECT FROM unnest(%s) w WHERE w = 'word')",
        "(SELECT w FROM unnest(%s) w LIMIT 1) = 'word'",
        "EXISTS (WITH RECURSIVE r (w) AS (SELECT '' UNION ALL SELECT u FROM r, unnest(%s) u) SELECT FROM r WHERE w = 'word')"
      })
  void subqueryThatStopsEarlyReleasesItsArguments(String condition) {
    String sql =
        "SELECT count(*) FROM generate_series(1, 600) g WHERE "
            + condition.formatted("string_to_array(repeat('word ', 1500) || g, ' ')");

    assertThat(client.queryValue(sql)).isEqualTo("600");
  }

  @Test
  void joinReadsWideKeyListsOneAtATimeAfterARefusal() {
    client.executeQuery("CREATE TABLE files (id int PRIMARY KEY, body text)");
    client.executeQuery("INSERT INTO files SELECT generate_series(2, 41), repeat('x', 16000)");
    String sql =
        "SELECT sum(length(body)) FROM members JOIN files ON id IN (%s) WHERE project_id < 65"
            .formatted(formatList("user_id + %d", 40));

    assertThat(client.queryValue(sql)).isEqualTo(Integer.toString(64 * 40 * 16_000));
  }

  @Test
  void concurrentKeyListsOfALateralJoinShareOneLimit() {
    client.executeQuery("CREATE TABLE files (id int PRIMARY KEY, body text)");
    client.executeQuery("INSERT INTO files SELECT generate_series(1, 50), repeat('x', 100000)");
    String sql =
        "SELECT sum(n) FROM generate_series(1, 30) g, LATERAL (SELECT sum(length(body)) n FROM files WHERE id IN (%s)) f"
            .formatted(formatList("g + %d", 20));

    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
    assertThat(
            client.queryValue(
                "SELECT sum(length(body)) FROM generate_series(1, 30) g, generate_series(1, 20) n, files WHERE id = g + n"))
        .isEqualTo("60000000");
  }

  @Test
  void selfJoinReadsAKeyListOfWideRowsInParts() {
    createWideFiles(16);
    String sql =
        "SELECT sum(length(a.body) + length(b.body)) FROM files a JOIN files b USING (id) WHERE a.id IN (%s)"
            .formatted(formatList("%d", 16));

    assertThat(client.queryValue(sql)).isEqualTo("32000000");
  }

  @Test
  void keyListOfWideRowsMergesOwnWritesIntoItsParts() {
    createWideFiles(40);
    client.executeQuery(
        """
        BEGIN; DELETE FROM files WHERE id IN (1, 7, 8); UPDATE files SET body = '' WHERE id IN (2, 9, 40);
        INSERT INTO files VALUES (42, '')""");

    assertThat(
            client.queryValue(
                "SELECT string_agg(id || ':' || sign(length(body)), ',') FROM files WHERE id IN (%s)"
                    .formatted(formatList("%d", 45))))
        .isEqualTo(
            IntStream.rangeClosed(2, 42)
                .filter(id -> !List.of(7, 8, 41).contains(id))
                .mapToObj(id -> id + (List.of(2, 9, 40, 42).contains(id) ? ":0" : ":1"))
                .collect(Collectors.joining(",")));
  }

  @Test
  void partsOfAKeyListReadOneSnapshot() {
    createWideFiles(20);
    client.executeQuery(
        "BEGIN; DECLARE parts CURSOR FOR SELECT length(body), body FROM files WHERE id IN (%s); FETCH 1 FROM parts"
            .formatted(formatList("%d", 20)));
    other.executeQuery("DELETE FROM files WHERE id > 17");
    simulation.runFor(30_000);

    client.executeQuery("FETCH ALL FROM parts");

    assertThat(client.rows).hasSize(19);
  }

  @Test
  void rowsComputeNoArgumentsDuringALongCall() {
    client.executeQuery("SET app.calls = ''");

    client.executeQuery(
        """
        SELECT (SELECT 1), set_config('app.calls', current_setting('app.calls') || '(', false),
          repeat('x', 2000000 + g) ~ '(x|y)+z', set_config('app.calls', current_setting('app.calls') || ')', false)
        FROM generate_series(1, 3) g
        """);

    assertThat(client.queryValue("SHOW app.calls")).isEqualTo("()()()");
  }

  @Test
  void jsonElementsAreReadOnDemand() {
    String document = "('[' || repeat('1,', 500000) || '1]')::json";

    assertThat(measureAllocatedBytes("SELECT json_array_elements(%s) LIMIT 1".formatted(document)))
        .isLessThan(20 << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT cardinality(ARRAY[repeat('a', 20000000), repeat('b', 20000000), 'c'])",
        "SELECT cardinality('{a,b,c,d}'::char(10000000)[])",
        "SELECT FROM members WHERE name > repeat('x', 10000000) ORDER BY name LIMIT 1",
        "SELECT length(json_agg(t)::text) FROM (SELECT 1e60 + g, repeat(chr(1), 1000) FROM generate_series(1, 3000) g) t",
      })
  void refusesValuesThatExpandBeyondTheShare(String sql) {
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
  }

  @Test
  void refusesManyLiteralsWithLargeExponents() {
    String sql = "SELECT 1 IN (%s)";
    client.executeQuery("SELECT '{%s1}'::numeric[] IS NULL".formatted("1e999,".repeat(25_000)));

    assertThat(client.queryValue(sql.formatted(formatList("%de130000", 7)))).isEqualTo("f");
    assertFails(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> client.executeQuery(sql.formatted(formatList("%de130000", 40))));
  }

  @Test
  void planHoldsNoPaddedConstants() {
    assertThat(
            measureAllocatedBytes(
                "SELECT %s FROM tasks".formatted(formatList("'%d'::char(5000000)", 20))))
        .isLessThan(50 << 20);
  }

  @Test
  void joinOfWideTablesReadsFewRowsAtATime() {
    client.executeQuery(
        "CREATE TABLE wide (id int PRIMARY KEY, %s)".formatted(formatList("c%d int", 1500)));
    String joins = formatList("LEFT JOIN wide w%1$d ON w%1$d.id = g", 20).replace(',', ' ');

    String sql = "SELECT g FROM generate_series(1, 256) g %s LIMIT 1".formatted(joins);
    client.executeQuery(sql);

    assertThat(measureAllocatedBytes(sql)).isLessThan(16 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "position"})
  void lookupsShareOneCopyOfTheTransactionsRows(String column) {
    client.executeQuery("BEGIN; INSERT INTO tasks SELECT g, g FROM generate_series(1, 20000) g");
    String sql =
        "SELECT sum((SELECT id FROM tasks WHERE %s > g ORDER BY %<s LIMIT 1)) FROM generate_series(1, 300) g"
            .formatted(column);

    assertThat(measureAllocatedBytes(sql)).isLessThan(100 << 20);
    assertThat(client.queryValue(sql)).isEqualTo("45450");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "id DESC", "position", "position DESC"})
  void scanMergesBatchesOfOwnRowsWithStoredOnes(String order) {
    client.executeQuery("INSERT INTO tasks SELECT g, g FROM generate_series(1500, 6000, 1500) g");
    client.executeQuery(
        "BEGIN; INSERT INTO tasks SELECT g, g FROM generate_series(1, 7400) g WHERE g % 1500 > 0");

    assertThat(
            client.queryValue(
                "SELECT string_agg(id::text, ',') FROM (SELECT id FROM tasks ORDER BY %s LIMIT 8000) s"
                    .formatted(order)))
        .isEqualTo(
            IntStream.rangeClosed(1, 7400)
                .mapToObj(id -> String.valueOf(order.endsWith("DESC") ? 7401 - id : id))
                .collect(Collectors.joining(",")));
  }

  private void createWideFiles(int rowCount) {
    client.executeQuery("CREATE TABLE files (id int PRIMARY KEY, body text)");
    for (int id = 1; id <= rowCount; id++) {
      client.executeQuery("INSERT INTO files VALUES (%d, repeat('x', 1000000))".formatted(id));
    }
  }

  private long measureSimulatedMillis(String sql) {
    client.clearResults("");
    var result = client.session.executeQuery(sql);
    long elapsedMillis = 0;
    for (; !result.isDone(); elapsedMillis++) {
      simulation.runFor(1);
    }
    simulation.await(result);
    return elapsedMillis;
  }

  /** The simulator runs all nodes on the calling thread. */
  @Test
  void systemRelationIsNotCopiedForOneScan() {
    createWideTables();

    assertThat(measureAllocatedBytes("SELECT attname FROM pg_attribute LIMIT 1"))
        .isLessThan(2 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedScansOfASystemRelationAgree(boolean exceedsShare) {
    MemoryAccount competing = openOtherAccount();
    if (exceedsShare) {
      createWideTables();
      competing.forceResize(competing.getLimitBytes());
    }

    assertThat(
            client.queryValue(
                "SELECT sum((SELECT count(*) FROM pg_attribute WHERE attnum + g > 0))::int / 3 FROM generate_series(10, 12) g"))
        .isEqualTo(client.queryValue("SELECT count(*) FROM pg_attribute"));
    competing.close();
    assertThat(getBudget().getUsage(MemoryUse.CATALOG_ROWS).refusalCount() > 0)
        .isEqualTo(exceedsShare);
  }

  @Test
  void largeSystemRelationIsCopiedForRepeatedScans() {
    createWideTables();
    client.executeQuery(
        "BEGIN; DECLARE c CURSOR FOR SELECT (SELECT attnum FROM pg_attribute WHERE attnum + g > 0 LIMIT 1) FROM generate_series(1, 1000000) g");

    client.executeQuery("FETCH c");

    assertThat(getBudget().getUsage(MemoryUse.CATALOG_ROWS).reservedBytes()).isGreaterThan(1 << 20);
  }

  private void createWideTables() {
    for (int index = 0; index < 30; index++) {
      client.executeQuery(
          "CREATE TABLE wide%d (%s)".formatted(index, formatList("c%d int", 1_000)));
    }
  }

  private long measureAllocatedBytes(String sql) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    client.executeQuery(sql);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
