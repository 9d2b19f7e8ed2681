package io.kindb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTemplateTest {
  @Test
  void replacesLiteralsAndRecordsTheirTypes() {
    assertThat(
            StatementTemplate.extractTemplate(
                "INSERT INTO t1 VALUES (-2147483648,2147483649,'it''s', 1.5);"))
        .isEqualTo(
            new StatementTemplate(
                "INSERT INTO t1 VALUES ( $1 , $2 , $3 ,  $4 );",
                "ilsn",
                List.of(-2147483648L, 2147483649L, "it's", "1.5")));
  }

  @Test
  void keepsPositionsInOrderBy() {
    assertThat(
            StatementTemplate.extractTemplate(
                    "select a, b from t order by (select 1 limit 5), 2 limit 20")
                .sql())
        .isEqualTo("select a, b from t order by (select 1 limit  $1 ), 2 limit  $2 ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          select a from t where a between 1 and -2.50 | select a from t where a between $1 and $2
          select 1, 2e3, 1.2.3, a[4] from t           | select $1 , 2e3, 1.2.3, a[ $2 ] from t
          /* id=7 */ select a from t where a = 1 -- 8 | /**/ select a from t where a = $1 --
          select a + 1 from t where b = 2 group by a + 1, 1 limit 3 | select a + 1 from t where b = $1 group by a + 1, 1 limit $2
          select distinct on ((select a where b = 1), 2) a, b from t | select distinct on ((select a where b = $1 ), 2) a, b from t
          select a from t where b = 1 union select distinct on (1) 2 | select a from t where b = $1 union select distinct on (1) 2
          """)
  void replacesOnlyValues(String sql, String expectedTemplate) {
    assertThat(StatementTemplate.extractTemplate(sql).sql())
        .isEqualToNormalizingWhitespace(expectedTemplate);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a + 1 FROM t GROUP BY a + 1",
        "SELECT -2147483648",
        "SELECT 1/0 WHERE false",
        "SELECT * FROM t WHERE a = E'\\'' AND b = 1",
        "SELECT * FROM t WHERE a = $$ = 1 $$",
        "SELECT * FROM t -- WHERE a = 1",
        "SELECT * FROM t /* /* */ WHERE a = 1 */",
        "SELECT * FROM t /* a /*/ WHERE a = 1 */ */",
        "SELECT * FROM t WHERE a = 1 /* unterminated",
        "SELECT * FROM t WHERE \"a = 1\" IS NULL",
        "SELECT * FROM t WHERE a = date '2020-01-01'",
        "SELECT * FROM t WHERE a = -1::text",
        "SELECT * FROM t WHERE a = 'unterminated",
        "DELETE FROM t WHERE a = 1; DELETE FROM t",
        "CREATE TABLE t (a varchar(10))"
      })
  void leavesOutStatementsWithoutSafeReplacement(String sql) {
    assertThat(StatementTemplate.extractTemplate(sql)).isNull();
  }
}
