package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.RowCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RewriteRowLimitTest extends TwoClientTestBase {
  /** The payload of an inserted row has 16 bytes besides its body. */
  private static final int MAX_BODY_LENGTH = RowCodec.MAX_PAYLOAD_LENGTH - 16;

  @ParameterizedTest
  @CsvSource({"0, ALTER TABLE", "1, 54000"})
  void rewriteHasTheRowLimitOfAnInsert(int excessLength, String expectedResult) {
    client.query("CREATE TABLE files (id int PRIMARY KEY, size int, body text)");
    client.query("INSERT INTO files VALUES (1)");
    String rewrite =
        "ALTER TABLE files ALTER body TYPE text USING repeat('x', %d)"
            .formatted(MAX_BODY_LENGTH + excessLength);

    assertThat(RowLockTestBase.format(client.awaitResult(rewrite))).isEqualTo(expectedResult);
  }
}
