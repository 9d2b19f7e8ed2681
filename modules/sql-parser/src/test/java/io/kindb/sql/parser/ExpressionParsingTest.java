package io.kindb.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.Expression.SubqueryComparison;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionParsingTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
      1 + 2 * 3 ^ 4 => (1 + (2 * (3 ^ 4)))
      a - b - c => ((a - b) - c)
      -2147483648 => -2147483648
      - -1.5e3 => 1.5e3
      -1::int => (- 1::integer)
      (-1)::int => (-1)::integer
      a<-1 => (a < -1)
      a*-b => (a * (- b))
      a != b => (a <> b)
      a || b = c => ((a || b) = c)
      a->>'k' => (a ->> 'k')
      a OR b AND NOT c OR d => (a OR (b AND (NOT c)) OR d)
      NOT a IS NULL => (NOT (a IS NULL))
      a = b IS NOT TRUE => ((a = b) IS NOT TRUE)
      a NOTNULL => (a IS NOT NULL)
      a IS NOT DISTINCT FROM b + 1 => (a IS NOT DISTINCT FROM (b + 1))
      a NOT BETWEEN 1 AND 2 AND b => ((a NOT BETWEEN 1 AND 2) AND b)
      a NOT IN (1, 2) => (a NOT IN (1, 2))
      (a, b) > (1, 2) => (ROW(a, b) > ROW(1, 2))
      a LIKE b OR c LIKE d ESCAPE '!' => ((a ~~ b) OR (c ~~ like_escape(d, '!')))
      a NOT ILIKE 'x%' => (a !~~* 'x%')
      a LIKE 'x' ESCAPE '!' AND b => ((a ~~ like_escape('x', '!')) AND b)
      a = ANY($1) AND b <> ALL(ARRAY[1, 2]) => ((a = ANY ($1)) AND (b <> ALL (ARRAY[1, 2])))
      a OPERATOR(pg_catalog.~) 'x' COLLATE pg_catalog.default => (a ~ ('x' COLLATE "default"))
      "Mixed""Case".Name => "Mixed""Case".name
      public.t.order => public.t."order"
      t.a[1] => (t.a)[1]
      (f(a)).x => (f(a)).x
      'it''s' => 'it''s'
      E'a\\'b\\x41\\u00e9\\303\\251' => 'a''bAéé'
      $tag$a'$b$tag$ => 'a''$b'
      1 /* a /* nested */ comment */ + 2 -- rest => (1 + 2)
      CAST(a AS character(3)) => a::bpchar(3)
      a::char => a::bpchar(1)
      a::"char" => a::"char"
      a::pg_catalog.int2[] => a::smallint[]
      a::float(10) => a::real
      a::decimal(10, 2) => a::numeric(10,2)
      timestamp(3) with time zone '2020-01-01' => '2020-01-01'::timestamptz(3)
      a AT TIME ZONE 'UTC' => timezone('UTC', a)
      current_timestamp => CURRENT_TIMESTAMP
      current_schema() => CURRENT_SCHEMA
      coalesce(a, nullif(b, 0)) => COALESCE(a, NULLIF(b, 0))
      extract(year FROM a) => "extract"('year', a)
      trim(LEADING 'x' FROM a) => ltrim(a, 'x')
      substring(a FOR 2) => "substring"(a, 1, 2)
      pg_catalog.substring(a, 2) => "substring"(a, 2)
      position('x' IN a) => "position"(a, 'x')
      left(a, 1) => "left"(a, 1)
      CASE a WHEN 1 THEN 'x' ELSE 'y' END => CASE a WHEN 1 THEN 'x' ELSE 'y' END
      count(*) FILTER (WHERE a) => count(*) FILTER (WHERE a)
      string_agg(DISTINCT a, ',' ORDER BY a DESC NULLS LAST) => string_agg(DISTINCT a, ',' ORDER BY a DESC NULLS LAST)
      row_number() OVER (PARTITION BY a ORDER BY b) => row_number() OVER (PARTITION BY a ORDER BY b)
      """)
  void formatsParsedExpressionAndParsesItBack(String sql, String expectedText) {
    Expression expression = SqlParser.parseExpression(sql);

    assertThat(SqlFormatter.formatExpression(expression)).isEqualTo(expectedText);
    assertThat(SqlParser.parseExpression(expectedText)).isEqualTo(expression);
  }

  @Test
  void renamesColumnsButNotStringsOrFunctions() {
    Expression condition = SqlParser.parseExpression("length(length) > 0 AND length <> 'length'");

    assertThat(
            SqlFormatter.formatExpression(
                condition,
                node -> node instanceof ColumnReference ? new ColumnReference(null, "Size") : node))
        .isEqualTo("((length(\"Size\") > 0) AND (\"Size\" <> 'length'))");
  }

  @Test
  void joinsStringsAcrossLineBreak() {
    assertThat(SqlParser.parseExpression("'a'\n  'b'"))
        .isEqualTo(new Literal(Literal.Kind.STRING, "ab"));
  }

  @Test
  void truncatesIdentifierAtCharacterBoundary() {
    assertThat(SqlParser.parseExpression("é".repeat(40)))
        .isEqualTo(new ColumnReference(null, "é".repeat(31)));
  }

  @Test
  void readsSubqueryInExtraParenthesesAsSubquery() {
    assertThat(SqlParser.parseExpression("a NOT IN ((SELECT 1))"))
        .isEqualTo(SqlParser.parseExpression("a <> ALL (SELECT 1)"))
        .isInstanceOf(SubqueryComparison.class);
  }
}
