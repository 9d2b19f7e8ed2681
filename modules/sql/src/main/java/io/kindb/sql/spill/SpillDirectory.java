package io.kindb.sql.spill;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The temporary files of one event loop. Their operations run in order, and occupy at most one
 * worker thread, so they cannot delay the node's other blocking work.
 */
public final class SpillDirectory {
  public static final String NAME = "spill";

  /** The largest file, as a multiple of its statement's memory. It ends a runaway query. */
  private static final int FILE_SIZE_FACTOR = 128;

  private final EventLoop loop;
  private final Disk disk;
  private long fileCount;

  /**
   * Each runs on the worker thread, and returns the action that delivers its result on the loop.
   */
  private List<Supplier<Runnable>> queuedOperations = new ArrayList<>();

  private boolean isRunning;

  public SpillDirectory(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  /**
   * Deletes the files that an earlier process has left. It blocks, and must precede all statements.
   */
  public static void deleteAllFiles(Disk disk) {
    disk.listFiles(NAME).forEach(disk::deleteFile);
  }

  public Disk getDisk() {
    return disk;
  }

  public SpillFile createFile() {
    return new SpillFile(
        this,
        disk,
        NAME + "/" + loop.getIndex() + "-" + fileCount++,
        FILE_SIZE_FACTOR * loop.getMemoryBudget().getLimitBytes(MemoryUse.SORTS));
  }

  <T> Promise<T> submitOperation(Supplier<T> operation) {
    var result = new Promise<T>();
    queuedOperations.add(
        () -> {
          try {
            T value = operation.get();
            return () -> result.complete(value);
          } catch (UncheckedIOException failure) {
            return () ->
                result.fail(
                    new SqlException(
                        SqlState.IO_ERROR,
                        "could not access a temporary file: " + failure.getMessage()));
          } catch (SqlException failure) {
            return () -> result.fail(failure);
          }
        });
    runQueuedOperations();
    return result;
  }

  private void runQueuedOperations() {
    if (isRunning || queuedOperations.isEmpty()) {
      return;
    }
    List<Supplier<Runnable>> operations = queuedOperations;
    queuedOperations = new ArrayList<>();
    isRunning = true;
    loop.executeBlocking(() -> operations.stream().map(Supplier::get).toList())
        .reportDefect(loop, "an operation on a temporary file")
        .onValue(
            deliveries -> {
              deliveries.forEach(Runnable::run);
              isRunning = false;
              runQueuedOperations();
            });
  }
}
