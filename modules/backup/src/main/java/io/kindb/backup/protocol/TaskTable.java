package io.kindb.backup.protocol;

import io.kindb.backup.archive.BackupException;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The running and recently finished {@link BackupRequest.Task}s of one node. Owned by loop 0. */
public final class TaskTable {
  private static final long POLL_MILLIS = 1_000;
  private static final long RESULT_RETENTION_MILLIS = 30_000;

  /**
   * A destination that hangs must not occupy all worker threads, which also sync the WAL. Its tasks
   * may never end, so each URL has its own limits.
   */
  private static final int MAX_RUNNING_COUNT = 8;

  /** Leaves room for the log, however many of the coordinator's copies meet at this node. */
  public static final int MAX_BASE_UPLOAD_COUNT = 4;

  private static final long BUSY_DELAY_MILLIS = 50;

  /** Covers one poll. */
  public static final long CALL_TIMEOUT_MILLIS = 3 * POLL_MILLIS;

  private final EventLoop loop;
  private final Map<Long, Promise<BackupResponse>> resultsByTaskId = new HashMap<>();
  private final Map<String, Integer> runningCountsByUrl = new HashMap<>();

  public TaskTable(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Repeats {@code call} until the task has ended. Fails with {@link BackupException} if the task
   * has failed, and with the call's failure after more than {@code maxLostCallCount} in a row.
   */
  public static Promise<BackupResponse> awaitTask(
      int maxLostCallCount, Supplier<Promise<BackupResponse>> call) {
    int[] lostCallCount = {0};
    return Promise.repeatUntilPresent(
        () ->
            call.get()
                .handle(
                    response -> {
                      lostCallCount[0] = 0;
                      if (response instanceof BackupResponse.Failed(String message)) {
                        throw new BackupException("%s", message);
                      }
                      return Promise.of(
                          response instanceof BackupResponse.Pending
                              ? Optional.empty()
                              : Optional.of(response));
                    },
                    failure ->
                        ++lostCallCount[0] > maxLostCallCount
                            ? Promise.failed(failure)
                            : Promise.of(Optional.empty())));
  }

  /**
   * Starts {@code work} unless {@code task} is known or too many run, and waits a moment for its
   * result.
   */
  public Promise<BackupResponse> pollTask(
      BackupRequest.Task task, Supplier<Promise<BackupResponse>> work) {
    long taskId = task.taskId();
    Promise<BackupResponse> result = resultsByTaskId.get(taskId);
    if (result == null) {
      if (runningCountsByUrl.getOrDefault(task.url(), 0)
          >= (task instanceof BackupRequest.UploadBase
              ? MAX_BASE_UPLOAD_COUNT
              : MAX_RUNNING_COUNT)) {
        return loop.sleep(BUSY_DELAY_MILLIS).map(_ -> new BackupResponse.Pending());
      }
      runningCountsByUrl.merge(task.url(), 1, Integer::sum);
      result = Promise.start(work).andFinally(() -> finishTask(task));
      resultsByTaskId.put(taskId, result);
    }
    return awaitResult(result);
  }

  private Promise<BackupResponse> awaitResult(Promise<BackupResponse> result) {
    var response = new Promise<BackupResponse>();
    Promise.Callback<BackupResponse> forwarder = (_, _) -> result.forwardTo(response);
    result.onComplete(forwarder);
    loop.schedule(
        POLL_MILLIS,
        () -> {
          result.removeCallback(forwarder);
          response.complete(new BackupResponse.Pending());
        });
    return response;
  }

  private void finishTask(BackupRequest.Task task) {
    runningCountsByUrl.computeIfPresent(task.url(), (_, count) -> count == 1 ? null : count - 1);
    loop.schedule(RESULT_RETENTION_MILLIS, () -> resultsByTaskId.remove(task.taskId()));
  }
}
