package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SqlResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upsert locks its new keys and its conflicts in the order of its rows. */
class UpsertLockOrderTest extends RowLockTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"id", "code"})
  void upsertsWithSortedKeysDoNotDeadlock(String arbiter) {
    String upsert =
        "INSERT INTO projects VALUES %s ON CONFLICT ("
            + arbiter
            + ") DO UPDATE SET counter = projects.counter + 1";
    client.query("BEGIN; " + upsert.formatted("(0, 0, 1)"));
    Promise<SqlResult> waiter =
        startBlocked(
            otherClient, "BEGIN; " + upsert.formatted("(0, 0, 1), (1, 10, 1)") + "; COMMIT");

    client.query(upsert.formatted("(1, 10, 1)") + "; COMMIT");

    awaitUnblocked(waiter).requireSuccess();
    assertThat(format(client.awaitResult("SELECT counter FROM projects WHERE id <= 1")))
        .isEqualTo("[[2], [2]]");
  }
}
