package io.kindb.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import java.time.ZoneId;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IsoDateTimeTest {
  private static final List<String> SAMPLES =
      List.of(
          "2024-02-29 23:59:59",
          "0001-01-01T00:00:00.5",
          "2025-03-30 02:30:00.123456+00",
          "9999-12-31 12:00:07.000001-15:30");
  private static final String CHARACTERS = "0123456789012345-+:.T ";

  /** A leading space changes no value, and forces the general parser. */
  @Test
  void agreesWithTheGeneralParserOnMutatedInput() {
    var random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int count = 0; count < 30_000; count++) {
      var text = new StringBuilder(SAMPLES.get(random.nextInt(SAMPLES.size())));
      for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
        int start = random.nextInt(text.length());
        int index = random.nextInt(CHARACTERS.length());
        text.replace(
            start,
            start + Math.min(1, random.nextInt(6)),
            CHARACTERS.substring(index, index + Math.min(1, random.nextInt(6))));
      }
      if (IsoDateTime.tryParse(text.toString()) != null) {
        acceptedCount++;
        for (SqlType type : List.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)) {
          assertThat(parseValue(type, text.toString()))
              .as("%s as %s", text, type)
              .isEqualTo(parseValue(type, " " + text));
        }
      }
    }
    assertThat(acceptedCount).isGreaterThan(10_000);
  }

  /** Returns the value, or the SQLSTATE of the error. */
  private static Object parseValue(SqlType type, String text) {
    try {
      return new DateTimeParser(type, text).parseValue(ZoneId.of("Europe/Berlin"));
    } catch (SqlException exception) {
      return exception.getSqlState();
    }
  }
}
