package io.kindb.replication.host;

import io.kindb.replication.snapshot.CatchUpThrottle;
import io.kindb.replication.snapshot.DiskReservations;
import io.kindb.replication.snapshot.GroupRange;
import io.kindb.replication.snapshot.SnapshotFile;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.StorageSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a group's keys with those of a staged snapshot. One event loop loads one snapshot at a
 * time, on worker threads.
 */
final class SnapshotLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotLoader.class);

  private final EventLoop loop;
  private final CatchUpThrottle throttle;
  private final Disk disk;
  private final DiskReservations reservations;
  private final StorageSession session;
  private final AtomicLong loadedBytes = new AtomicLong();
  private final List<SnapshotFile> loadedFiles = new ArrayList<>();
  private Promise<Unit> lastLoad = Promise.done();
  private int pendingCount;

  SnapshotLoader(
      EventLoop loop,
      CatchUpThrottle throttle,
      Disk disk,
      DiskReservations reservations,
      StorageSession session) {
    this.loop = loop;
    this.throttle = throttle;
    this.disk = disk;
    this.reservations = reservations;
    this.session = session;
  }

  Promise<Unit> loadInBackground(int groupId, long fileId) {
    var file = new SnapshotFile(disk, fileId);
    long startMillis = loop.getMonotonicMillis();
    pendingCount++;
    lastLoad =
        lastLoad
            .then(_ -> GroupRange.of(groupId).deleteAllAfterReading(session))
            .then(_ -> loadChunks(file, session.openGroupLoader(groupId)))
            .andFinally(
                () -> {
                  pendingCount--;
                  recordLoaded(file);
                  if (file.getOffset() >= SnapshotFile.MIN_LOGGED_BYTES) {
                    LOGGER.info(
                        "installed a snapshot of groupId={}: sizeBytes={}, durationMillis={}",
                        groupId,
                        file.getOffset(),
                        loop.getMonotonicMillis() - startMillis);
                  }
                });
    return lastLoad;
  }

  /** Blocks the loop, which is acceptable during start-up only. */
  void loadNow(int groupId, long fileId) {
    var file = new SnapshotFile(disk, fileId);
    GroupRange.of(groupId).deleteAll(session);
    try (GroupLoader loader = session.openGroupLoader(groupId)) {
      while (file.loadNextChunks(loader) > 0) {}
    }
    recordLoaded(file);
  }

  int getPendingCount() {
    return pendingCount;
  }

  /** Returns how many bytes a restart would have to load again. Thread-safe. */
  long getLoadedBytes() {
    return loadedBytes.get();
  }

  /** Returns the files that a checkpoint that begins now makes obsolete. */
  List<SnapshotFile> takeLoadedFiles() {
    List<SnapshotFile> files = List.copyOf(loadedFiles);
    loadedFiles.clear();
    loadedBytes.set(0);
    return files;
  }

  private Promise<Unit> loadChunks(SnapshotFile file, GroupLoader loader) {
    return Promise.repeatWhile(
            () ->
                session
                    .awaitWriteCapacity()
                    .then(_ -> loadNextChunks(file, loader))
                    .map(byteCount -> byteCount > 0))
        .andFinally(loader::close);
  }

  private Promise<Long> loadNextChunks(SnapshotFile file, GroupLoader loader) {
    Supplier<Long> step = () -> file.loadNextChunks(loader);
    return file.hasFileParts()
        ? throttle.executeCopy(loop, step, Long::longValue)
        : throttle.executeBlocking(loop, step, Long::longValue);
  }

  private void recordLoaded(SnapshotFile file) {
    reservations.recordInstallation(file.getFileId());
    loadedFiles.add(file);
    loadedBytes.addAndGet(file.getOffset());
  }
}
