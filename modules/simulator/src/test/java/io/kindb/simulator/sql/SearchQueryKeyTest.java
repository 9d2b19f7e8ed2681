package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys of type tsquery, which release 0.4.0 created and which distinguish weights. */
class SearchQueryKeyTest extends TwoClientTestBase {
  @BeforeEach
  void loadDump() {
    cluster.waitUntilLatestVersionIsActive();
    otherClient.query("SET kindb.copy_oversized_rows = on");
    otherClient.query(
        """
        CREATE TABLE topics (query tsquery PRIMARY KEY, hits int DEFAULT 0);
        CREATE TABLE readers (id int PRIMARY KEY, query tsquery REFERENCES topics ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE filters (query tsquery, active boolean);
        CREATE UNIQUE INDEX ON filters (query) WHERE active;
        CREATE TABLE drafts (query tsquery, title text UNIQUE);
        CREATE VIEW topic_view AS SELECT * FROM topics""");
    client.query(
        """
        INSERT INTO topics VALUES ('rat'), ('rat:A'), ('rat:*');
        INSERT INTO readers VALUES (1, 'rat'), (2, 'rat:A'), (3, 'rat:*');
        INSERT INTO filters VALUES ('rat', true), ('rat:A', true);
        INSERT INTO drafts VALUES ('rat:A')""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          1; DELETE FROM topics WHERE query = 'rat:A' RETURNING 1
          1; DELETE FROM topics WHERE to_tsquery('simple', 'rat:A') = query RETURNING 1
          2; DELETE FROM topics WHERE query IN ('rat', 'rat:A') RETURNING 1
          2; DELETE FROM topics WHERE query IN ('rat'::tsquery, 'rat:A'::tsquery) OR hits < 0 RETURNING 1
          2; DELETE FROM topics WHERE query <> 'rat' RETURNING 1
          1; DELETE FROM topics WHERE query IS NOT DISTINCT FROM 'rat' RETURNING 1
          1; DELETE FROM topics WHERE (query, hits) = ('rat', 0) RETURNING 1
          1; DELETE FROM topics WHERE query IN (SELECT query FROM drafts) RETURNING 1
          2; DELETE FROM topics WHERE query NOT IN (SELECT query FROM drafts) RETURNING 1
          1; DELETE FROM topics t USING drafts d WHERE d.query = t.query RETURNING 1
          1; DELETE FROM readers WHERE query = 'rat' RETURNING 1
          1; DELETE FROM filters WHERE query = 'rat' AND active RETURNING 1
          3; UPDATE topics SET hits = 1 FROM generate_series(1, 2) RETURNING 1
          1; UPDATE topics SET query = 'rat:B' WHERE query = 'rat' RETURNING query
          1; INSERT INTO topics VALUES ('rat') ON CONFLICT (query) DO UPDATE SET hits = 1 RETURNING query
          0; INSERT INTO filters VALUES ('rat', true) ON CONFLICT (query) WHERE active DO NOTHING RETURNING 1
          1; SELECT * FROM topic_view WHERE query = 'rat'
          3; SELECT * FROM topics JOIN readers USING (query)
          1; SELECT * FROM drafts FULL JOIN topics USING (query) WHERE title IS NULL AND drafts.query IS NOT NULL
          3; SELECT query, hits FROM topics GROUP BY query
          3; SELECT query || query, query && 'cat', !!query, numnode(query) FROM topics WHERE 'rat:1A'::tsvector @@ query
          3; SELECT FROM topics WHERE numnode(query || query) = 3 AND numnode(query || 'cat') = 3 AND 'rat' @@ (query || 'rat')
          3; SELECT FROM topics WHERE query::tsquery = 'rat:B'
          """)
  void equalityAgreesWithTheKey(int rowCount, String sql) {
    assertThat(client.query(sql)).hasSize(rowCount);
  }

  @Test
  void functionsAndExpandedCascadesUseTheKey() {
    client.query(
        """
        CREATE FUNCTION list_topics() RETURNS SETOF topics LANGUAGE sql AS 'SELECT * FROM topics';
        CREATE FUNCTION copy_topic() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO drafts SELECT query FROM filters WHERE query = OLD.query; RETURN OLD; END';
        CREATE TRIGGER copy_topic AFTER DELETE ON readers FOR EACH ROW EXECUTE FUNCTION copy_topic()""");
    client.query("DELETE FROM topics WHERE query = 'rat'");

    assertThat(countRows("list_topics()")).isEqualTo(2);
    assertThat(countRows("readers")).isEqualTo(2);
    assertThat(countRows("drafts")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (query tsquery PRIMARY KEY)",
        "CREATE TABLE t (id int, query tsquery, UNIQUE (id, query))",
        "CREATE TABLE t (query tsquery REFERENCES topics)",
        "CREATE UNIQUE INDEX ON drafts ((!!query))",
        "ALTER TABLE drafts ADD UNIQUE (query)",
        "ALTER TABLE drafts ALTER title TYPE tsquery USING title::tsquery"
      })
  void refusesANewKey(String sql) {
    assertThat(simulation.await(client.execute(sql)).getSqlState())
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE topics CASCADE",
        "ALTER TABLE topics RENAME query TO term",
        "ALTER TABLE readers ALTER id TYPE text",
        "CREATE INDEX ON drafts (query)"
      })
  void acceptsOtherSchemaChanges(String sql) {
    client.query(sql);
  }
}
