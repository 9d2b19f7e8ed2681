package io.kindb.control.scan;

import io.kindb.control.plan.Work;
import io.kindb.runtime.Promise;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Gives all copies of a backfill task one execution. The coordinator awaits only one answer, so it
 * would not notice a second execution that ends between its write and its recheck.
 */
final class RecentBackfills {
  private static final int MAX_TASK_COUNT = 32;

  private record TaskKey(
      long catalogVersion, Work work, List<Integer> partitionIds, List<ByteBuffer> startKeys) {}

  private final SequencedMap<TaskKey, Promise<ScanTask.Result>> resultsByKey =
      new LinkedHashMap<>();

  /** Runs {@code execution}, unless an equal task is running or has recently succeeded. */
  Promise<ScanTask.Result> runOnce(ScanTask task, Supplier<Promise<ScanTask.Result>> execution) {
    var key =
        new TaskKey(
            task.catalogVersion(),
            task.work(),
            task.cursors().stream().map(ScanTask.Cursor::partitionId).toList(),
            task.cursors().stream().map(cursor -> ByteBuffer.wrap(cursor.startKey())).toList());
    Promise<ScanTask.Result> earlierResult = resultsByKey.get(key);
    if (earlierResult != null) {
      return earlierResult;
    }
    Promise<ScanTask.Result> result = execution.get();
    resultsByKey.put(key, result);
    if (resultsByKey.size() > MAX_TASK_COUNT) {
      resultsByKey.pollFirstEntry();
    }
    result.onComplete(
        (value, _) -> {
          if (value == null || value.error() != null) {
            resultsByKey.remove(key, result);
          }
        });
    return result;
  }
}
