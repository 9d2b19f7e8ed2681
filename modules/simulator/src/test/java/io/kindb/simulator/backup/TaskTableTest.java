package io.kindb.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.backup.protocol.TaskTable;
import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.Simulation;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The tasks of a destination that hangs delay only that destination. */
class TaskTableTest {
  private static final String HUNG_URL = "file:///hung";
  private static final int EXCESS_TASK_ID = TaskTable.MAX_BASE_UPLOAD_COUNT;

  private final Simulation simulation = new Simulation(1);
  private final TaskTable tasks = new TaskTable(simulation.addNode(1).start().getEventLoop(0));
  private final Map<Integer, Promise<BackupResponse>> resultsByTaskId = new LinkedHashMap<>();

  @Test
  void uploadToAnotherUrlStartsBesideHungUploads() {
    fillUploadLimit();
    pollUpload(EXCESS_TASK_ID, "file:///other");
    assertThat(resultsByTaskId).containsKey(EXCESS_TASK_ID);
  }

  @Test
  void uploadToTheSameUrlStartsAfterAnotherHasEnded() {
    fillUploadLimit();
    pollUpload(EXCESS_TASK_ID, HUNG_URL);
    assertThat(resultsByTaskId).doesNotContainKey(EXCESS_TASK_ID);

    resultsByTaskId.values().iterator().next().complete(new BackupResponse.NotLeader());
    pollUpload(EXCESS_TASK_ID, HUNG_URL);
    pollUpload(EXCESS_TASK_ID + 1, HUNG_URL);
    assertThat(resultsByTaskId).containsKey(EXCESS_TASK_ID).doesNotContainKey(EXCESS_TASK_ID + 1);
  }

  private void fillUploadLimit() {
    for (int taskId = 0; taskId < EXCESS_TASK_ID; taskId++) {
      pollUpload(taskId, HUNG_URL);
    }
  }

  private void pollUpload(int taskId, String url) {
    var task = new BackupRequest.UploadBase(taskId, new BackupRequest.Destination(url, 1, 1), 1, 1);
    Promise<BackupResponse> response =
        tasks.pollTask(task, () -> resultsByTaskId.computeIfAbsent(taskId, _ -> new Promise<>()));
    assertThat(simulation.await(response)).isInstanceOf(BackupResponse.Pending.class);
  }
}
