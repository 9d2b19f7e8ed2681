package io.kindb.cli.backup;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.LogInterval;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Reads and decodes the objects of a backup, each once. */
public final class ArchiveVerifier {
  private final Archive archive;
  private final Set<LogInterval> verifiedIntervals = new HashSet<>();
  private final AtomicLong objectCount = new AtomicLong();

  public ArchiveVerifier(Archive archive) {
    this.archive = archive;
  }

  /**
   * Throws {@link BackupException} unless {@code base} and its log are intact, or have expired
   * meanwhile.
   */
  public void verifyBase(ArchiveIndex.Base base) {
    try {
      verifyObjects(archive.readBaseManifest(base.id()).objects(), archive::readBaseChunk);
      var intervals = new ArrayList<>(archive.listIntervals(base, base.range().latestTimestamp()));
      intervals.removeAll(verifiedIntervals);
      intervals.parallelStream()
          .forEach(
              interval ->
                  verifyObjects(
                      archive.readLogManifest(interval).objects(), archive::readLogChunk));
      verifiedIntervals.addAll(intervals);
    } catch (BackupException exception) {
      if (archive.readIndex().listBaseIds().contains(base.id())) {
        throw exception;
      }
    }
  }

  public long getObjectCount() {
    return objectCount.get();
  }

  private void verifyObjects(List<DataObject> objects, Consumer<DataObject> reader) {
    objects.parallelStream().forEach(reader);
    objectCount.addAndGet(1L + objects.size());
  }
}
