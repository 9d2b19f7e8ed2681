package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import java.util.StringJoiner;

/** Generates queries. One with a LIMIT always has a total order, so its result is determined. */
record QueryGenerator(Choices choices, SchemaSpec schema, ValueGenerator values) {
  TestStatement generateQuery(TableSpec table) {
    return switch (choices.drawInteger(0, schema.foreignKeys().isEmpty() ? 4 : 8)) {
      case 0, 1 -> new TestStatement.Query(generateSelect(table), false);
      case 2 -> new TestStatement.Query(generateSelect(table) + generateOrderAndLimit(table), true);
      case 3 -> new TestStatement.Query(generateAggregate(table), false);
      case 4 -> new TestStatement.Query(generateDerivedTable(table), false);
      case 5 ->
          new TestStatement.Query(
              generateRecursion(choices.drawElement(schema.foreignKeys())), false);
      case 6 ->
          new TestStatement.Query(
              generateSubquery(choices.drawElement(schema.foreignKeys())), false);
      default ->
          new TestStatement.Query(generateJoin(choices.drawElement(schema.foreignKeys())), false);
    };
  }

  private String generateSelect(TableSpec table) {
    String columns =
        choices.drawText(
            "*",
            "*",
            "to_jsonb(%1$s)::text, row_to_json(%1$s)::text".formatted(table.name()),
            "*, coalesce(amount, 0) * 2 AS doubled, upper(label) || '-' AS tag",
            "*, CASE WHEN amount > 20 THEN length(label) END AS size, nullif(amount, 7)::text AS other");
    String condition =
        choices.drawPercent(80) ? " WHERE " + values.generateCondition(table, "") : "";
    return "SELECT " + columns + " FROM " + table.name() + condition;
  }

  private String generateOrderAndLimit(TableSpec table) {
    var order = new StringJoiner(", ", " ORDER BY ", "");
    if (choices.drawPercent(50)) {
      order.add(
          choices.drawElement(table.columns()).name()
              + choices.drawText("", " DESC", " NULLS FIRST"));
    }
    String direction = choices.drawText("", " DESC");
    table.getIdentifyingColumns().forEach(column -> order.add(column.name() + direction));
    return order + choices.drawText("", " LIMIT 1", " LIMIT 3", " LIMIT 5 OFFSET 2");
  }

  private String generateAggregate(TableSpec table) {
    String aggregates =
        choices.drawList(
            1,
            3,
            () ->
                choices.drawText(
                    "count(*)",
                    "count(label)",
                    "count(DISTINCT amount)",
                    "sum(amount)",
                    "avg(amount)",
                    "min(amount)",
                    "max(label)",
                    "json_agg(amount ORDER BY amount)::text",
                    "jsonb_agg(DISTINCT label ORDER BY label)::text"));
    String source =
        " FROM "
            + table.name()
            + (choices.drawPercent(40) ? " WHERE " + values.generateCondition(table, "") : "");
    if (choices.drawPercent(40)) {
      return "SELECT " + aggregates + source;
    }
    String group = choices.drawElement(table.columns()).name();
    return "SELECT %s, %s%s GROUP BY %s%s"
        .formatted(group, aggregates, source, group, choices.drawText("", " HAVING count(*) > 1"));
  }

  /** The outer condition can be pushed into some of the inner queries, and not into others. */
  private String generateDerivedTable(TableSpec table) {
    String select = "SELECT * FROM " + table.name();
    String inner =
        choices.drawText(
            select,
            select + generateOrderAndLimit(table),
            select + " UNION ALL " + select,
            "SELECT *, count(*) OVER () AS total FROM " + table.name(),
            "SELECT %1$s, count(*) AS total FROM %2$s GROUP BY %1$s"
                .formatted(ColumnSpec.joinNames(table.columns()), table.name()));
    return choices
            .drawText(
                "SELECT * FROM (%s) d",
                "WITH d AS (%s) SELECT * FROM d", "WITH d AS MATERIALIZED (%s) SELECT * FROM d")
            .formatted(inner)
        + " WHERE "
        + values.generateCondition(table, "d.");
  }

  /** Follows {@code key} from id to id. The depth limit ends cycles. */
  private String generateRecursion(ForeignKeySpec key) {
    return """
        WITH RECURSIVE r (id, depth) AS (SELECT id, 0 FROM %s WHERE %s UNION %s
          SELECT c.id, depth + 1 FROM r JOIN %1$s p ON p.id = r.id JOIN %s c ON %s WHERE depth < 2)
        SELECT * FROM r"""
        .formatted(
            key.parentTable(),
            values.generateCondition(schema.getTable(key.parentTable()), ""),
            choices.drawText("ALL", "DISTINCT"),
            key.table(),
            key.formatJoinCondition("c", "p"));
  }

  private String generateSubquery(ForeignKeySpec key) {
    String condition =
        choices.drawPercent(60)
            ? "EXISTS (SELECT 1 FROM %s c WHERE %s)"
                .formatted(key.table(), key.formatJoinCondition("c", "p"))
            : "p.%s IN (SELECT %s FROM %s)"
                .formatted(
                    key.parentColumns().getLast().name(),
                    key.columns().getLast().name(),
                    key.table());
    return "SELECT p.* FROM "
        + key.parentTable()
        + " p WHERE "
        + choices.drawText("", "NOT ")
        + condition;
  }

  private String generateJoin(ForeignKeySpec key) {
    String child = key.table() + " c";
    String parent = key.parentTable() + " p";
    String join = choices.drawText(" JOIN ", " LEFT JOIN ");
    String source =
        (choices.drawPercent(50) ? child + join + parent : parent + join + child)
            + " ON "
            + key.formatJoinCondition("c", "p");
    String filter =
        choices.drawPercent(50)
            ? values.generateCondition(schema.getTable(key.table()), "c.")
            : values.generateCondition(schema.getTable(key.parentTable()), "p.");
    source += choices.drawText("", " WHERE " + filter, " AND " + filter);
    return choices.drawPercent(70)
        ? "SELECT c.*, p.id, p.amount FROM " + source
        : "SELECT p.id, count(c.id), sum(c.amount) FROM " + source + " GROUP BY p.id";
  }
}
