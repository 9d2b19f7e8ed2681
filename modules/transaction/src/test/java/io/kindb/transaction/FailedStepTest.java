package io.kindb.transaction;

import static io.kindb.transaction.Statements.insertRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.cascade.CascadeLister;
import io.kindb.cascade.RunningCascade;
import io.kindb.catalog.Keys;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Committer;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A step that throws, here because its row is truncated, stops neither its leader nor others. */
class FailedStepTest extends IntegrityTestBase {
  private final List<String> failedActivities = new ArrayList<>();

  @Test
  void failedStepIsListedAndRetriedUntilItSucceeds() {
    startTracker();
    for (int taskId = 112; taskId < 140; taskId++) {
      client.execute(insertRow("tasks", taskId, 11, 7));
    }
    cluster.simulation.setDefectListener((activity, _) -> failedActivities.add(activity));
    deleteWithoutCascade("workspaces", 1);
    byte[] key = getTaskKey(111);
    byte[] payload = readPayload(key);
    writePayload(key, Arrays.copyOf(payload, payload.length - 1));

    cluster.cascadeGate.releaseRequests();
    cluster.simulation.runFor(12_000);

    assertThat(failedActivities).isNotEmpty().allMatch(name -> name.contains("cascade step"));
    assertThat(listCascades())
        .singleElement()
        .satisfies(cascade -> assertThat(cascade.failure()).contains("Exception"));
    for (int taskId = 112; taskId < 140; taskId++) {
      assertThat(readRow(getTaskKey(taskId))).as("taskId=%d", taskId).isNull();
    }

    writePayload(key, payload);
    cluster.simulation.runFor(6_000);

    assertThat(listCascades()).isEmpty();
    assertThat(selectAll("tasks")).isEmpty();
  }

  private List<RunningCascade> listCascades() {
    return await(CascadeLister.listCascades(client.gateway));
  }

  private byte[] getTaskKey(long taskId) {
    return client
        .gateway
        .getLatestSchema()
        .findTable("tasks")
        .getPrimaryKeyCodec()
        .encodePrefix(new Object[] {taskId});
  }

  private byte[] readRow(byte[] key) {
    var request = new PartitionRequest.GetRows(getTag(), ReadTime.LATEST, List.of(key));
    var rows =
        (PartitionResponse.Rows)
            await(client.gateway.router().send(Keys.getPartitionId(key), request));
    return rows.values().getFirst();
  }

  private byte[] readPayload(byte[] key) {
    byte[] value = readRow(key);
    return Arrays.copyOfRange(value, Long.BYTES, value.length);
  }

  private void writePayload(byte[] key, byte[] payload) {
    var request = new CommitRequest(getTag());
    request.addCondition(
        new Condition.RowLive(
            key, LockMode.UPDATE, Condition.ANY, Condition.ANY, RowLockMode.UPDATE));
    request.addWrite(new Write.PutRow(key, payload));
    Committer committer = client.gateway.committer();
    assertThat(await(committer.commit(request, committer.createTransactionId())))
        .isInstanceOf(CommitOutcome.Committed.class);
  }

  private FenceTag getTag() {
    return FenceTag.forTransaction(client.gateway.getLatestSchema().getVersion());
  }
}
