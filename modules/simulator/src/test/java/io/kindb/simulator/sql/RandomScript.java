package io.kindb.simulator.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates a {@link SqlScript} of random statements over three small tables. Values come from a
 * small range, so that conditions match often. Every result is determined by the SQL standard: a
 * LIMIT follows an order over all output columns, and no write depends on the order of rows.
 */
final class RandomScript {
  /** The tables without keys. Every statement must give the same result with and without them. */
  static final List<String> TABLES =
      List.of(
          "CREATE TABLE a (id integer, k integer, x integer, y integer)",
          "CREATE TABLE b (id bigint, k integer, x smallint, y integer)",
          "CREATE TABLE c (id integer, k bigint, x integer, y integer)");

  static final List<String> TABLES_WITH_KEYS =
      List.of(
          "CREATE TABLE a (id integer PRIMARY KEY, k integer UNIQUE, x integer, y integer)",
          "CREATE TABLE b (id bigint PRIMARY KEY, k integer REFERENCES a, x smallint, y integer)",
          "CREATE TABLE c (id integer, k bigint REFERENCES b, x integer, y integer, PRIMARY KEY (k, id))",
          "CREATE INDEX ON a (x)",
          "CREATE INDEX ON b (x, y)",
          "CREATE INDEX ON c (k, y)",
          "CREATE INDEX ON c (x, y) WITH (ordered = true)");

  private static final int VALUE_COUNT = 7;

  /** The ungrouped rows of a larger join can exceed the memory limit of a simulated node. */
  private static final int MAX_WINDOW_ITEM_COUNT = 3;

  private final RandomGenerator random;
  private int aliasCount;

  RandomScript(long seed) {
    random = new SplittableRandom(seed);
  }

  static String formatScript(List<String> statements) {
    return statements.stream()
        .map(sql -> "statement ok\n" + sql)
        .collect(Collectors.joining("\n\n"));
  }

  /** Returns statements that fill the tables, followed by {@code count} queries and writes. */
  List<String> generateStatements(int count) {
    var statements = new ArrayList<String>();
    statements.add(
        generateInsert(
            "a", VALUE_COUNT, id -> id + ", " + (id % 3 == 0 ? "NULL" : VALUE_COUNT - id)));
    statements.add(generateInsert("b", VALUE_COUNT, id -> id + ", " + generateNullableValue()));
    statements.add(
        generateInsert(
            "c", 3 * VALUE_COUNT, id -> id % VALUE_COUNT + ", " + (id / VALUE_COUNT + id % 2 * 3)));
    for (int index = 0; index < count; index++) {
      aliasCount = 0;
      statements.add(
          switch (random.nextInt(12)) {
            case 0 -> generateWrite();
            case 1, 2 -> generateFeed();
            case 3 -> random.nextBoolean() ? generateWindowQuery() : generateGroupingSets();
            default -> generateQuery();
          });
    }
    return statements;
  }

  private String generateInsert(String table, int rowCount, IntFunction<String> keyValues) {
    return IntStream.range(0, rowCount)
        .mapToObj(
            id ->
                "(%s, %s, %s)"
                    .formatted(
                        keyValues.apply(id), generateNullableValue(), generateNullableValue()))
        .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
  }

  private String generateWrite() {
    List<String> target = List.of("t");
    return "UPDATE %s t SET %s = %s WHERE %s RETURNING *"
        .formatted(
            pick("a", "b", "c"),
            pick("x", "y"),
            generateOperand(target),
            generateCondition(target, 1));
  }

  /**
   * Returns the first rows of one or several parents, in an order that an index has at least in
   * part.
   */
  private String generateFeed() {
    List<String> key =
        List.of(
            pick(
                    "a x id y",
                    "a k id x",
                    "b x y id",
                    "b k id y",
                    "c k y id",
                    "c x y k",
                    "c k id x",
                    "b x y k")
                .split(" "));
    String parent = "t." + key.get(1);
    List<String> columns = key.subList(1 + random.nextInt(2), key.size());
    String source =
        switch (random.nextInt(5)) {
          case 0 -> " WHERE %s = %s".formatted(parent, generateNullableValue());
          case 1 ->
              " LEFT JOIN c u ON u.y = t.y WHERE %s IN (%s, %s, 3)"
                  .formatted(parent, generateNullableValue(), generateNullableValue());
          case 2 ->
              " JOIN a p ON p.%s = %s WHERE p.id IN (0, 1, 3, %s)"
                  .formatted(pick("id", "x"), parent, generateNullableValue());
          case 3 -> " WHERE %s BETWEEN %d AND 4".formatted(parent, random.nextInt(5));
          default -> " WHERE true";
        };
    return "SELECT %s FROM %s t%s%s ORDER BY %s LIMIT %d OFFSET %d"
        .formatted(
            columns.stream().map(column -> "t." + column).collect(Collectors.joining(", ")),
            key.getFirst(),
            source,
            random.nextBoolean() ? "" : " AND " + generatePredicate(List.of("t"), 1),
            columns.stream()
                .map(column -> "t." + column + pick("", " DESC"))
                .collect(Collectors.joining(", ")),
            1 + random.nextInt(random.nextBoolean() ? 3 : 25),
            random.nextInt(2));
  }

  /** Functions that tell peers apart get an order without ties. */
  private String generateWindowQuery() {
    String mode = pick("ROWS", "GROUPS", "RANGE");
    boolean hasPeers = !mode.equals("ROWS") && random.nextBoolean();
    List<String> bounds =
        List.of(
            "UNBOUNDED PRECEDING",
            mode.equals("RANGE") ? "CURRENT ROW" : "%d PRECEDING",
            "CURRENT ROW",
            mode.equals("RANGE") ? "CURRENT ROW" : "%d FOLLOWING",
            "UNBOUNDED FOLLOWING");
    int start = random.nextInt(4);
    return "SELECT k, id, %s OVER w FROM c WINDOW w AS (%sORDER BY x%s%s %s BETWEEN %s AND %s) ORDER BY 1, 2"
        .formatted(
            hasPeers
                ? pick(
                    "rank()",
                    "dense_rank()",
                    "percent_rank()",
                    "cume_dist()",
                    "sum(y)",
                    "count(*) FILTER (WHERE y > 2)")
                : pick(
                    "lag(y)",
                    "lead(y, id - 3)",
                    "lag(y, x, k)",
                    "first_value(y)",
                    "last_value(y)",
                    "nth_value(y, 1 + id)",
                    "array_agg(y)",
                    "min(y)",
                    "ntile(" + random.nextInt(1, 9) + ")"),
            pick("", "PARTITION BY k ", "PARTITION BY y > 2 "),
            pick("", " DESC", " NULLS FIRST"),
            hasPeers ? "" : ", k, id",
            mode,
            bounds.get(start).formatted(random.nextInt(4)),
            bounds.get(random.nextInt(Math.max(1, start), 5)).formatted(random.nextInt(4)));
  }

  /** PostgreSQL 15 does not sort by a bare column that WHERE fixes, although a set nulls it. */
  private String generateGroupingSets() {
    return "SELECT * FROM (SELECT k, x, y + 1 AS y, grouping(k, y + 1) AS id, %s AS z FROM c t WHERE %s GROUP BY %s) t WHERE %s"
        .formatted(
            pick(
                "count(*)",
                "sum(x)",
                "sum(count(*)) OVER (PARTITION BY x + 0)",
                "(SELECT t.x)",
                "mode() WITHIN GROUP (ORDER /**/ BY x DESC)",
                "percentile_%s(0.%d) WITHIN GROUP (ORDER /**/ BY x)"
                    .formatted(pick("cont", "disc"), random.nextInt(10))),
            generateCondition(List.of("t"), 0),
            pick(
                "ROLLUP (k, x, y + 1)",
                "CUBE (k, (x, y + 1))",
                "k, ROLLUP (k, x), ROLLUP (3)",
                "GROUPING SETS ((k, x), (), y + 1, (), (k))",
                "(k, x), y + 1"),
            generateCondition(List.of("t"), 0));
  }

  private String generateQuery() {
    var aliases = new ArrayList<String>();
    String source =
        " FROM "
            + generateSource(aliases, 1 + random.nextInt(4), 2)
            + " WHERE "
            + generateCondition(aliases, 2);
    String first = generateColumn(aliases);
    String second = generateColumn(aliases);
    String direction = pick("", " DESC", " DESC", " NULLS FIRST");
    return switch (random.nextInt(8)) {
      case 0 ->
          "SELECT %s, count(*), max(%s), count(DISTINCT %s)%s GROUP BY 1"
              .formatted(first, second, second, source);
      case 1 -> "SELECT %s, %s%s".formatted(first, generateScalarSubquery(aliases, 1), source);
      case 2 ->
          "SELECT %s%s %s SELECT x FROM c"
              .formatted(first, source, pick("UNION", "EXCEPT ALL", "INTERSECT ALL"));
      case 3 ->
          (aliases.size() <= MAX_WINDOW_ITEM_COUNT && random.nextBoolean()
                  ? "SELECT %1$s, sum(%2$s) OVER (ORDER BY %1$s)%3$s"
                  : "SELECT %1$s, sum(count(*)) OVER (ORDER BY %1$s), max(%2$s) OVER (PARTITION BY %1$s)%3$s GROUP BY %1$s, %2$s")
              .formatted(first, second, source);
      case 4 -> "SELECT min(%s), max(%s)%s".formatted(first, second, source);
      default ->
          "SELECT %s%s, %s%s ORDER BY 1%s, 2%s LIMIT %d OFFSET %d"
              .formatted(
                  pick("", "", "DISTINCT "),
                  first,
                  second,
                  source,
                  direction,
                  pick(direction, direction, ""),
                  random.nextInt(9),
                  random.nextInt(2));
    };
  }

  /** Returns a join of {@code itemCount} items, and adds their names to {@code aliases}. */
  private String generateSource(List<String> aliases, int itemCount, int depth) {
    if (itemCount == 1) {
      String alias = "t" + aliasCount++;
      aliases.add(alias);
      // The empty comments keep SqlScript from taking these orders for that of the result.
      String derivedTable =
          pick(
              "(SELECT * FROM b WHERE y > 1)",
              "(SELECT k, y, max(id) AS id, count(x) AS x FROM c GROUP BY k, y)",
              "(SELECT * FROM a UNION ALL SELECT * FROM b)",
              "(SELECT * FROM c ORDER /**/ BY k, id LIMIT 9)",
              "(SELECT DISTINCT ON (k) * FROM c ORDER /**/ BY k, id DESC)");
      return pick("a", "b", "c", "a", "b", "c", derivedTable) + " " + alias;
    }
    var left = new ArrayList<String>();
    var right = new ArrayList<String>();
    int leftCount = 1 + random.nextInt(itemCount - 1);
    String leftSource = generateSource(left, leftCount, depth);
    String rightSource = generateSource(right, itemCount - leftCount, depth);
    List<String> both = Stream.concat(left.stream(), right.stream()).toList();
    aliases.addAll(both);
    return "(%s %s JOIN %s ON %s = %s%s)"
        .formatted(
            leftSource,
            pick("INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"),
            rightSource,
            generateColumn(left),
            generateColumn(right),
            random.nextInt(3) == 0 ? " AND " + generatePredicate(both, depth - 1) : "");
  }

  private String generateCondition(List<String> aliases, int depth) {
    String first = generatePredicate(aliases, depth);
    return switch (random.nextInt(6)) {
      case 0 -> "true";
      case 1 -> first + " AND " + generatePredicate(aliases, depth);
      case 3 -> generateKeysetCondition(aliases.getFirst());
      case 2 -> "(" + first + " OR " + generatePredicate(aliases, depth) + ")";
      default -> first;
    };
  }

  private String generateKeysetCondition(String alias) {
    return "%1$s.%2$s AND %1$s.id %3$s %4$d"
        .formatted(
            alias,
            pick("k", "x") + pick(" IS NULL", " = " + random.nextInt(VALUE_COUNT)),
            pick("<", "<=", ">", "="),
            random.nextInt(VALUE_COUNT));
  }

  private String generatePredicate(List<String> aliases, int depth) {
    String column = generateColumn(aliases);
    return switch (random.nextInt(depth > 0 ? 14 : 9)) {
      case 0, 1 -> column + " = " + generateOperand(aliases);
      case 2, 3 -> column + pick(" < ", " <= ", " > ", " >= ", " <> ") + generateOperand(aliases);
      case 4 -> column + pick(" IS NULL", " IS NOT NULL");
      case 5 -> column + " IN (" + generateOperand(aliases) + ", " + generateNullableValue() + ")";
      case 6 ->
          "(%s = %s OR %s = %s)"
              .formatted(column, generateOperand(aliases), column, generateOperand(aliases));
      case 7 ->
          "(%s = %s OR %s)"
              .formatted(
                  column,
                  generateOperand(aliases),
                  generateCondition(aliases, depth - random.nextInt(2)));
      case 8 ->
          pick(
                  "coalesce(%s, 1) = %s",
                  "%s IS DISTINCT FROM %s", "NOT %s + 1 = %s", "(%s = %s) IS NOT TRUE")
              .formatted(column, generateOperand(aliases));
      case 9, 10 -> generateSemiJoin(column, depth);
      case 11 ->
          column + pick(" IN ", " NOT IN ", " > ALL ") + generateSubquery("%s", aliases, depth);
      case 12 -> pick("EXISTS ", "NOT EXISTS ") + generateSubquery("%s", aliases, depth);
      default -> column + " = " + generateScalarSubquery(aliases, depth);
    };
  }

  private String generateSemiJoin(String column, int depth) {
    var aliases = new ArrayList<String>();
    String source = generateSource(aliases, 1 + random.nextInt(2), 0);
    return pick(
            "EXISTS (SELECT FROM %3$s WHERE %2$s = %1$s AND %4$s)",
            "EXISTS (SELECT 1 FROM %3$s WHERE %4$s AND %1$s = %2$s LIMIT 1 OFFSET "
                + random.nextInt(2)
                + ")",
            "%s IN (SELECT %s FROM %s WHERE %s)",
            "%1$s NOT IN (SELECT %2$s FROM %3$s WHERE %4$s AND %2$s IS NOT NULL)")
        .formatted(column, generateColumn(aliases), source, generateCondition(aliases, depth - 1));
  }

  private String generateScalarSubquery(List<String> outerAliases, int depth) {
    return generateSubquery(pick("min(%s)", "count(%s)"), outerAliases, depth);
  }

  private String generateSubquery(String outputFormat, List<String> outerAliases, int depth) {
    var aliases = new ArrayList<String>();
    String source = generateSource(aliases, 1 + random.nextInt(2), 0);
    String output = outputFormat.formatted(generateColumn(aliases));
    if (random.nextBoolean()) {
      aliases.addAll(outerAliases);
    }
    return "(SELECT %s FROM %s WHERE %s)"
        .formatted(output, source, generateCondition(aliases, depth - 1));
  }

  private String generateOperand(List<String> aliases) {
    return random.nextInt(3) == 0
        ? generateColumn(aliases)
        : String.valueOf(random.nextInt(VALUE_COUNT));
  }

  private String generateColumn(List<String> aliases) {
    return aliases.get(random.nextInt(aliases.size())) + "." + pick("id", "k", "x", "y");
  }

  private String generateNullableValue() {
    return random.nextInt(5) == 0 ? "NULL" : String.valueOf(random.nextInt(VALUE_COUNT));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
