package io.kindb.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParseErrorTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
      COPY (DELETE FROM t RETURNING a) TO STDOUT => a data-modifying statement in COPY
      SELECT a INTO u FROM t => SELECT INTO
      SELECT * FROM a NATURAL JOIN b => NATURAL JOIN
      SELECT * FROM t TABLESAMPLE system (1) => TABLESAMPLE
      SELECT a FROM t GROUP BY ROW (a) => ROW in GROUP BY
      SELECT sum(a) OVER (ORDER BY a ROWS UNBOUNDED PRECEDING EXCLUDE TIES) FROM t => EXCLUDE TIES
      SELECT a FROM t ORDER BY a USING < => USING
      SELECT a FROM t FETCH FIRST 1 ROWS WITH TIES => ROWS WITH TIES
      SELECT a SIMILAR TO 'x' => SIMILAR TO
      SELECT a BETWEEN SYMMETRIC 1 AND 2 => BETWEEN SYMMETRIC
      SELECT a[1:2] => array slice
      SELECT B'01' => bit string constant
      DELETE FROM t WHERE CURRENT OF c => WHERE CURRENT OF
      COPY t FROM '/tmp/rows' => COPY with a file or program on the server
      COPY t FROM STDIN WHERE a => FROM STDIN WHERE
      COMMIT AND CHAIN => COMMIT AND CHAIN
      LOCK TABLE t IN ROW SHARE MODE => LOCK TABLE in a mode that admits other writers
      CREATE MATERIALIZED VIEW v AS SELECT 1 => a materialized view
      CREATE TEMP TABLE t (a int) => CREATE TEMP TABLE
      CREATE TABLE t (a int) PARTITION BY HASH (a) => PARTITION BY HASH in CREATE TABLE
      CREATE TABLE t (a int) INHERITS (p) => INHERITS in CREATE TABLE
      CREATE TABLE t (a int GENERATED ALWAYS AS (1) VIRTUAL) => a generated column that is not STORED
      CREATE TABLE t (a int UNIQUE NULLS NOT DISTINCT) => NULLS NOT DISTINCT in CREATE TABLE
      CREATE TABLE t (a int, PRIMARY KEY (a) INCLUDE (b)) => INCLUDE in CREATE TABLE
      CREATE TABLE t (a int PRIMARY KEY DEFERRABLE) => DEFERRABLE on a PRIMARY KEY or CHECK constraint
      CREATE TABLE t (a int REFERENCES p ON DELETE SET DEFAULT) => the referential action SET DEFAULT
      CREATE TABLE t (a int REFERENCES p MATCH PARTIAL) => MATCH PARTIAL in CREATE TABLE
      CREATE INDEX ON t USING gist (a) => index access method "gist"
      CREATE SEQUENCE s CYCLE => CYCLE in CREATE SEQUENCE
      ALTER TABLE t DISABLE TRIGGER ALL => DISABLE TRIGGER ALL
      """)
  void namesUnsupportedFeature(String sql, String expectedFeature) {
    SqlException error = captureError(sql);

    assertThat(error.getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    assertThat(error).hasMessage(expectedFeature + " is not supported");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
      SELEC 1 => 1 => syntax error at or near "SELEC"
      SELECT 1; SELECT '😀' FROM WHERE => 27 => syntax error at or near "WHERE"
      SELECT 1 + => 11 => syntax error at end of input
      SELECT 1 +; => 11 => syntax error at or near ";"
      SELECT a < b < c => 14 => syntax error at or near "<"
      SELECT 'abc => 8 => unterminated quoted string at or near "'abc"
      SELECT 1x => 8 => trailing junk after numeric literal at or near "1x"
      SELECT "" => 8 => zero-length delimited identifier at or near \"\"\"\"
      SELECT 1 LIMIT 1 LIMIT 2 => 18 => multiple LIMIT clauses not allowed
      VALUES (1), (1, 2) => 1 => VALUES lists must all be the same length
      CREATE TABLE t (a int, PRIMARY KEY) => 24 => syntax error at or near "PRIMARY"
      """)
  void reportsSyntaxErrorWithPosition(String sql, String expectedPosition, String expectedMessage) {
    SqlException error = captureError(sql);

    assertThat(error.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR);
    assertThat(error).hasMessage(expectedMessage);
    assertThat(error.getFields()).containsEntry(SqlException.Field.POSITION, expectedPosition);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      ( | )
      (SELECT | )
      CASE WHEN a THEN | END
      NOT | ``
      - | ``
      `` | + 1
      `` | ::text
      `` | [1]
      `` | UNION SELECT 1
      """)
  void refusesDeepNesting(String prefix, String suffix) {
    String sql = "SELECT " + (prefix + " ").repeat(10_000) + "a" + (" " + suffix).repeat(10_000);

    assertThat(captureError(sql).getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
  }

  @Test
  void refusesExcessiveLookahead() {
    String sql = "SELECT (" + "a LIKE 'x' OR ".repeat(1_000) + "b)";

    assertThat(captureError(sql).getSqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
  }

  @Test
  void refusesTooManyTokens() {
    String sql = "SELECT a IN (" + "1, ".repeat(StatementScanner.MAX_TOKEN_COUNT) + "1)";

    assertThat(captureError(sql).getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  private static SqlException captureError(String sql) {
    return catchThrowableOfType(SqlException.class, () -> SqlParser.parseStatements(sql));
  }
}
