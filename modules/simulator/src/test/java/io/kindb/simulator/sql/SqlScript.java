package io.kindb.simulator.sql;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A data-driven SQL test. Running it yields the same text with the actual outcomes in place of the
 * expected ones, so a test compares two texts, and expected values can be regenerated.
 *
 * <p>Records are separated by empty lines, and may start with comment lines ({@code #}):
 *
 * <ul>
 *   <li>{@code statement ok}, {@code statement count N} or {@code statement error SQLSTATE}, then
 *       the SQL. The lines after {@code >>>>} are the input of COPY FROM STDIN.
 *   <li>{@code query TYPES}, the SQL, {@code ----} and the rows. TYPES has a letter for each
 *       column: I for integers, R for other numbers, B for boolean and T for the rest. Several rows
 *       without an ORDER BY are sorted, and marked {@code rowsort}.
 *   <li>{@code connection NAME} selects the connection for the records that follow.
 * </ul>
 */
final class SqlScript {
  private static final Pattern COUNTED_STATEMENT =
      Pattern.compile("(?is)(INSERT|UPDATE|DELETE|COPY|MOVE)\\b[^;]*");
  private static final Pattern ORDERED_QUERY =
      Pattern.compile("(?is)^EXPLAIN|^COPY|(?<!OVER \\()ORDER BY");

  private final ScriptTarget target;
  private String connectionName = "default";

  private SqlScript(ScriptTarget target) {
    this.target = target;
  }

  static String runScript(String text, ScriptTarget target) {
    var script = new SqlScript(target);
    return Stream.of(text.split("\n\n+"))
        .map(script::runRecord)
        .collect(Collectors.joining("\n\n", "", "\n"));
  }

  private String runRecord(String text) {
    List<String> lines = text.lines().toList();
    var output = new ArrayList<>(lines.stream().takeWhile(line -> line.startsWith("#")).toList());
    List<String> body = lines.subList(output.size(), lines.size());
    if (!body.isEmpty() && body.getFirst().startsWith("connection ")) {
      connectionName = body.getFirst().split(" ")[1];
      output.add(body.getFirst());
    } else if (!body.isEmpty()) {
      output.addAll(
          runStatement(body.stream().skip(1).takeWhile(line -> !line.equals("----")).toList()));
    }
    return String.join("\n", output);
  }

  private List<String> runStatement(List<String> inputLines) {
    String[] parts = String.join("\n", inputLines).split("\n>>>>\n");
    String sql = parts[0];
    var output = new ArrayList<>(inputLines);
    switch (target.execute(connectionName, sql, parts.length > 1 ? parts[1] + "\n" : "")) {
      case Outcome.Failure(String sqlState) -> output.addFirst("statement error " + sqlState);
      case Outcome.Completion(long rowCount) ->
          output.addFirst(
              COUNTED_STATEMENT.matcher(sql).matches()
                  ? "statement count " + rowCount
                  : "statement ok");
      case Outcome.Rows(List<Integer> typeOids, List<List<String>> rows) -> {
        boolean sorted = rows.size() > 1 && !ORDERED_QUERY.matcher(sql).find();
        String types = typeOids.stream().map(SqlScript::formatType).collect(Collectors.joining());
        output.addFirst("query " + types + (sorted ? " rowsort" : ""));
        output.add("----");
        Stream<String> lines = rows.stream().map(SqlScript::formatRow);
        (sorted ? lines.sorted() : lines).forEach(output::add);
      }
    }
    return output;
  }

  private static String formatType(int typeOid) {
    SqlType type = SqlType.findByOid(typeOid, List::of);
    return switch (type == null ? TypeKind.ENUM : type.getKind()) {
      case SMALLINT, INTEGER, BIGINT -> "I";
      case NUMERIC, REAL, DOUBLE -> "R";
      case BOOLEAN -> "B";
      default -> "T";
    };
  }

  private static String formatRow(List<String> values) {
    return values.stream()
        .map(
            value ->
                value == null ? "NULL" : value.isEmpty() ? "(empty)" : value.replace("\n", "\\n"))
        .collect(Collectors.joining(" | "));
  }
}
