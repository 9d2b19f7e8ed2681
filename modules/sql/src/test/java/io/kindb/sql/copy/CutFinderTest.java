package io.kindb.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutFinderTest {
  /** The second field is an array. A {@code ^} precedes the expected cut. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b,c",
        "a\\\tb",
        "a\t",
        "a\t{b,c}^\td,e",
        "a\t{b,c^,d",
        "a\t{b^,\"c,d",
        "a\t{b^,\"c\\\\\",d",
        "a\t{\"c\\\\\\\\\"^,d",
        "a\t{\"c\\n\"^,d",
        "a^\t{b\\\\,c",
        "a^\t{\\042b,c",
        "a^\t{,b",
        "a^\t{ ,b",
        "a^\t{\\n,b",
        "a^\t{b,}",
        "a^\t{b, }",
        "a^\t{b,\\n}"
      })
  void cutsOnlyBetweenFieldsAndElements(String markedLine) {
    byte[] line = markedLine.replace("^", "").getBytes(StandardCharsets.UTF_8);

    assertThat(CutFinder.findLastCut(line, 0, line.length, (byte) '\t', index -> index == 1))
        .isEqualTo(markedLine.indexOf('^'));
  }
}
