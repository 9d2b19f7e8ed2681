package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The escapes of regular expressions that PostgreSQL lacks. */
class UnicodePatternTest extends TwoSessionTestBase {
  @Test
  void matchesCategoriesScriptsAndCodePoints() {
    assertThat(
            client.queryValue(
                "SELECT concat('Zoë' ~ '^\\p{Lu}\\pL+\\z', 'σ' ~ '[\\p{Greek}]', '1€' ~ '^\\P{L}\\p{Sc}', 'é' ~ '\\x{e9}', 'a' ~* '\\p{Lu}')"))
        .isEqualTo("ttttt");
    assertThat(client.queryValue("SELECT concat('a' ~ '\\p{Lu}', 'a' ~ '\\p{^L}', 'ab' ~ 'a\\z')"))
        .isEqualTo("fff");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\p", "\\p{L", "\\p{Missing}", "\\x{41"})
  void refusesAMalformedEscape(String pattern) {
    assertThatThrownBy(() -> client.queryValue("SELECT 'a' ~ '%s'".formatted(pattern)))
        .hasMessageContaining("invalid regular expression");
  }
}
