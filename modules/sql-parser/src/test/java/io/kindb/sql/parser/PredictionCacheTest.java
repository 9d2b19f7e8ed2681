package io.kindb.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PredictionCacheTest {
  @Test
  void parserReplacesAFullCacheAndCountsItsNewConfigurations() {
    PredictionCache fullCache = PredictionCache.getCurrentCache();
    fullCache.configurationCount().addAndGet(600_001);

    SqlParser.parseStatements("SELECT a + 1 FROM t WHERE b IN (SELECT c FROM u)");

    assertThat(PredictionCache.getCurrentCache()).isNotSameAs(fullCache);
    assertThat(PredictionCache.getCurrentCache().configurationCount()).hasValueBetween(1, 600_000);
  }
}
