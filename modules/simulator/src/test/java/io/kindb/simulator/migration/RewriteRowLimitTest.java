package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.RowCodec;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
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

  @ParameterizedTest
  @CsvSource({"0, UPDATE 1", "1, 54000"})
  void updateOfARewrittenRowHasTheRowLimitOfAnInsert(int excessLength, String expectedResult) {
    // The default budget does not admit a transaction that updates a row of 8 MiB.
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      cluster.killNode(index);
      cluster.getMachine(index).setMemoryBudgetBytes(256 << 20);
      cluster.startNode(index);
    }
    cluster.waitUntilReady();
    simulation.runFor(10_000);
    var session = cluster.connect(0);
    session.query("CREATE TABLE files (id int PRIMARY KEY, size int, body text)");
    session.query("INSERT INTO files VALUES (1, NULL, repeat('x', %d))".formatted(MAX_BODY_LENGTH));
    session.query("ALTER TABLE files ALTER body TYPE text USING upper(body)");
    String update =
        "UPDATE files SET body = repeat('y', %d)".formatted(MAX_BODY_LENGTH + excessLength);

    for (String condition : List.of(" WHERE id = 1", "")) {
      assertThat(RowLockTestBase.format(session.awaitResult(update + condition)))
          .isEqualTo(expectedResult);
    }
  }
}
