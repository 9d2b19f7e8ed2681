package io.kindb.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryChangesTest {
  /** Each character stands for one key. */
  @ParameterizedTest
  @CsvSource({
    "a, a, '', ''",
    "a, b, a, b",
    "'', a, '', a",
    "a, '', a, ''",
    "abd, bcde, a, ce",
    "ab, b, a, ''",
    "ab, ab, '', ''"
  })
  void omitsTheEntriesThatBothVersionsHave(
      String oldKeys, String newKeys, String removedKeys, String addedKeys) {
    EntryChanges changes = EntryChanges.compare(parseKeys(oldKeys), parseKeys(newKeys));

    assertThat(changes.removedKeys()).containsExactlyElementsOf(parseKeys(removedKeys));
    assertThat(changes.addedKeys()).containsExactlyElementsOf(parseKeys(addedKeys));
  }

  private static List<byte[]> parseKeys(String text) {
    return text.chars().mapToObj(character -> new byte[] {(byte) character}).toList();
  }
}
