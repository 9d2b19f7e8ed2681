package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static io.kindb.testing.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.lang.ref.WeakReference;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short input that expands to large values is counted or refused. */
class ValueMemoryTest extends MemoryTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT b, b, b, b, b, b, b, b FROM (SELECT repeat(g::text, 5000000) b FROM generate_series(1, 1) g OFFSET 0) s",
        "SELECT ('[' || repeat('1e130000,', 20) || '1]')::jsonb IS NULL",
        "SELECT ('[' || repeat('1e-16000,', 1000) || '1]')::jsonb IS NULL",
        "SELECT ('{' || repeat('1e130000,', 20) || '1}')::numeric[] IS NULL",
        "SELECT b, b, b, b FROM (SELECT repeat(g::text, 5000000)::bytea b FROM generate_series(1, 1) g OFFSET 0) s",
        "SELECT b, b, b FROM (SELECT ARRAY[repeat('€', 5000000 * g)] b FROM generate_series(1, 1) g OFFSET 0) s",
        "SELECT ('{' || repeat('1e130000,', 20) || '1}')::text[]::numeric[] IS NULL",
        "SELECT ('[\"€' || repeat('x', 16000000) || '\"]')::jsonb IS NULL",
        "SELECT array_agg(1e-16000)::text IS NULL FROM generate_series(1, 1000)",
        "SELECT ('{' || repeat('a,', 2000000) || 'a}')::text[] IS NULL",
      })
  void refusesValueThatExpandsBeyondItsLimit(String sql) {
    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT length(repeat('x', 8000000))",
        "SELECT 10 * cardinality(string_to_array(repeat('a,', 799999), ','))",
        "SELECT 10 * jsonb_array_length(('[' || repeat('1,', 799999) || '1]')::jsonb)"
      })
  void largeValueIsNotBuiltWhileOthersHoldTheMemory(String sql) {
    MemoryAccount competing = openOtherAccount();
    competing.forceResize(20 << 20);
    assertFails(SqlState.SERIALIZATION_FAILURE, () -> client.executeQuery(sql));

    competing.close();
    assertThat(client.queryValue(sql)).isEqualTo("8000000");
  }

  @Test
  void acceptsTheLongestNumbers() {
    assertThat(client.queryValue("SELECT length('[1e131071, 1e-16383]'::jsonb::text)"))
        .isEqualTo("147461");
  }

  @Test
  void windowRetainsOnlyItsCurrentResults() {
    client.executeQuery(
        "BEGIN; DECLARE c CURSOR FOR SELECT string_agg(repeat('x', 20), '') OVER (ORDER BY g)"
            + " FROM generate_series(1, 2000) g; MOVE 9 c");
    var earlierResult = new WeakReference<>(client.queryValue("FETCH c"));

    assertThat(client.queryValue("MOVE 989 c; FETCH c")).hasSize(20_000);

    System.gc();
    assertThat(earlierResult.get()).isNull();
  }

  @Test
  void countsTheIncompleteLineOfACopy() {
    client.executeQuery("CREATE TABLE products (id int, name text)");
    client.clearResults("1,5\" disk" + "x".repeat(4 << 20));
    client.copyEnd = new Promise<>();

    Promise<Unit> copy = client.session.executeQuery("COPY products FROM STDIN (FORMAT csv)");
    simulation.runFor(1_000);

    assertThat(getReservedBytes()).isGreaterThan(4 << 20);
    client.copyEnd.complete(new byte[0]);
    assertFails(SqlState.BAD_COPY_FILE_FORMAT, () -> simulation.await(copy));
  }

  @Test
  void copyInsertsWideLinesBeforeItConvertsTheRestOfTheirMessage() {
    client.executeQuery("CREATE TABLE products (tags text[] CHECK (tags IS NULL))");
    client.clearResults(("{" + "a,".repeat(30_000) + "a}\n").repeat(50));

    long allocatedBytes =
        measureAllocatedBytes(
            () ->
                assertFails(
                    SqlState.CHECK_VIOLATION,
                    () ->
                        simulation.await(client.session.executeQuery("COPY products FROM STDIN"))));

    assertThat(allocatedBytes).isLessThan(50 << 20);
  }

  @Test
  void copyRefusesAnOversizedLineBeforeItsLastField() {
    client.executeQuery(
        "CREATE TABLE products (%s, id int)".formatted(formatList("c%d text[]", 12)));
    client.clearResults(("{" + "a,".repeat(100_000) + "a}\t").repeat(12) + "invalid\n");

    assertFails(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> simulation.await(client.session.executeQuery("COPY products FROM STDIN")));
  }

  @Test
  void hashSetOfAnArrayParameterHasALimit() {
    client.executeQuery(
        "CREATE TABLE products (id bigint PRIMARY KEY); INSERT INTO products VALUES (1), (2)");
    client.prepare("", "DELETE FROM products WHERE id <> ALL ($1::bigint[])");
    List<Long> ids = LongStream.range(2, 1_000_000).boxed().toList();

    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executePrepared("", true, ids));
    client.executePrepared("", true, ids.subList(0, 400_000));
    assertThat(client.queryValue("SELECT sum(id) FROM products")).isEqualTo("2");
  }

  @Test
  void jsonbInputAllocatesAtMostTwoCopies() {
    String document = "[" + ("\"" + "x".repeat(100) + "\",").repeat(25_000) + "\"€\"]";
    long textBytes = (long) Character.BYTES * document.length();
    // The first call also loads the classes of the parser.
    TypeCodec.of(SqlType.JSONB).parseText("[\"x\"]", ZoneOffset.UTC);

    assertThat(
            measureAllocatedBytes(
                () -> TypeCodec.of(SqlType.JSONB).parseText(document, ZoneOffset.UTC)))
        .isLessThan(2 * textBytes);
  }

  @Test
  void planOfAnInsertDoesNotGrowWithTheUnlistedColumns() {
    client.executeQuery("CREATE TABLE records (%s)".formatted(formatList("c%d int", 1_500)));
    String insert = "INSERT INTO records (c1) VALUES " + formatList("(%d)", 20_000);

    assertThat(measureAllocatedBytes(() -> client.prepare("", insert))).isLessThan(60 << 20);
  }

  @Test
  void insertStartsWithoutAPassOverAllColumnsOfAllRows() {
    client.executeQuery(
        "CREATE TABLE records (id serial, name text NOT NULL, %s)"
            .formatted(formatList("c%d int", 500)));
    client.prepare("", "INSERT INTO records (c1) VALUES " + formatList("(%d)", 20_000));
    Runnable insert = () -> client.executePrepared("", true);

    assertThat(measureAllocatedBytes(() -> assertFails(SqlState.NOT_NULL_VIOLATION, insert)))
        .isLessThan(100 << 20);
  }

  @Test
  void refusesAnOversizedRowBeforeEncodingIt() {
    client.executeQuery("CREATE TABLE records (%s)".formatted(formatList("c%d text", 50)));
    client.prepare("", "INSERT INTO records VALUES (%s)".formatted(formatList("$1", 50)));
    Runnable insert = () -> client.executePrepared("", true, "x".repeat(1 << 20));

    assertThat(measureAllocatedBytes(() -> assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, insert)))
        .isLessThan(30 << 20);
  }

  @Test
  void errorQuotesOnlyTheStartOfALongValue() {
    assertThatThrownBy(() -> client.executeQuery("SELECT repeat('x', 100000)::int"))
        .hasMessage("invalid input syntax for type integer: \"%s...\"", "x".repeat(1_024));
  }
}
