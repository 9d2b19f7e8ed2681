package io.kindb.replication.snapshot;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.store.SealedCodec;
import io.kindb.runtime.Disk;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@linkplain DiskReservations#findBaselineBytes baseline} of a full disk across
 * restarts. Its loss costs one more overdraft, so no failure stops the node. All methods block.
 */
public final class OverdraftFile {
  record Baseline(long dataBytes) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(OverdraftFile.class);
  private static final SealedCodec<Baseline> FORMAT = new SealedCodec<>(Baseline.class, 1);
  private static final String FILE_NAME = "replication/overdraft";

  private final Disk disk;
  private @Nullable Long savedBaselineBytes;

  public OverdraftFile(Disk disk) {
    this.disk = disk;
    try {
      Baseline baseline = FORMAT.readFile(disk, FILE_NAME);
      savedBaselineBytes = baseline == null ? null : baseline.dataBytes;
    } catch (InvalidStoreException exception) {
      LOGGER.warn("{}, and is deleted", exception.getMessage());
      disk.deleteFile(FILE_NAME);
    }
  }

  public synchronized @Nullable Long findBaselineBytes() {
    return savedBaselineBytes;
  }

  /** Deletes the file if {@code baselineBytes} is null. */
  public synchronized void saveBaselineBytes(@Nullable Long baselineBytes) {
    if (Objects.equals(baselineBytes, savedBaselineBytes)) {
      return;
    }
    try {
      if (baselineBytes == null) {
        disk.deleteFile(FILE_NAME);
      } else {
        disk.replaceFile(FILE_NAME, FORMAT.encode(new Baseline(baselineBytes)));
      }
      savedBaselineBytes = baselineBytes;
    } catch (UncheckedIOException exception) {
      LOGGER.warn("cannot save baselineBytes={}: {}", baselineBytes, exception.getMessage());
    }
  }
}
