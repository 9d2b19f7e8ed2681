package io.kindb.sql.activity;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.SqlState;
import org.junit.jupiter.api.Test;

class QueryStatisticsTest {
  private static final long MINUTE_MICROS = 60_000_000;

  private final QueryStatistics statistics = new QueryStatistics();

  @Test
  void distinctQueriesDisplaceNeitherAnOldNorANewHeavyOne() {
    recordQuery("old", /* nowMicros= */ 0, /* durationMicros= */ 1_000_000);
    for (int index = 0; index < 5_000; index++) {
      recordQuery("distinct " + index, MINUTE_MICROS, /* durationMicros= */ 100);
      recordQuery("new", MINUTE_MICROS, /* durationMicros= */ 50);
    }

    assertThat(statistics.listTotals(MINUTE_MICROS))
        .hasSizeLessThanOrEqualTo(QueryStatistics.MAX_QUERY_COUNT)
        .anyMatch(
            totals -> totals.key().query().equals("old") && totals.recent().callsPerSecond() == 0)
        .anyMatch(totals -> totals.key().query().equals("new") && totals.callCount() == 5_000);
  }

  private void recordQuery(String query, long nowMicros, long durationMicros) {
    statistics.recordQuery(
        new QueryTotals.Key(0, DatabaseEntry.DEFAULT, query),
        nowMicros,
        durationMicros,
        /* rowCount= */ 1,
        SqlState.SUCCESSFUL_COMPLETION);
  }
}
