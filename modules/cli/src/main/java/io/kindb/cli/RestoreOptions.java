package io.kindb.cli;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.PointSelector;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import java.time.Instant;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a new cluster starts from a backup. */
@SuppressWarnings("NullAway.Init")
final class RestoreOptions {
  /** A point of a backup that its index covers. */
  record Source(String url, ArchiveIndex.RestorePoint point, Instant time, int partitionCount) {
    /** Returns the node count of the new cluster. */
    int restoreCluster(AdminClient client, @Nullable Integer replicaCount, int minimumNodeCount)
        throws InterruptedException {
      var request =
          new BackupRequest.Restore(
              RandomGenerator.getDefault().nextLong(), url, point, replicaCount, minimumNodeCount);
      return ((BackupResponse.Restored) client.send(request)).nodeCount();
    }
  }

  @Option(
      names = "--from",
      paramLabel = "URL",
      required = true,
      converter = Arguments.UrlConverter.class,
      description = "Restore the backup at this URL.")
  String url;

  @Option(
      names = "--time",
      paramLabel = "T",
      converter = Arguments.TimeConverter.class,
      description = "The time to restore, in ISO 8601. Default: the latest.")
  @Nullable Instant time;

  /**
   * Reads the backup's index. {@code partitionCount} is the value of {@code --partitions}, if any.
   */
  Source selectSource(@Nullable Integer partitionCount) {
    Archive archive = BackupCommand.openArchive(url);
    ArchiveIndex index = archive.readIndex();
    if (partitionCount != null && partitionCount != index.partitionCount()) {
      throw new CommandException(
          "the backup has %d partitions, which a restore cannot change", index.partitionCount());
    }
    ArchiveIndex.RestorePoint point = new PointSelector(archive, index).selectPoint(time);
    return new Source(
        url,
        point,
        Objects.requireNonNullElse(time, point.base().range().latest().getTime()),
        index.partitionCount());
  }
}
