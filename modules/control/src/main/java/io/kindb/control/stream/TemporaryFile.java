package io.kindb.control.stream;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A file of a stream, which its first write creates. Only an operation that was passed to {@link
 * #executeOnWorker} may read or write it, and one may be in progress at a time.
 */
final class TemporaryFile {
  private static final long GROWTH_BYTES = 4 << 20;

  private final EventLoop loop;
  private final Disk disk;
  private final String name;
  private Promise<?> lastOperation = Promise.done();
  private volatile boolean isClosed;
  private Disk.@Nullable DiskFile file;

  /** The size up to which the free space was checked. */
  private long checkedBytes;

  TemporaryFile(EventLoop loop, Disk disk, String directory) {
    this.loop = loop;
    this.disk = disk;
    name = "%s/stream-%016x".formatted(directory, loop.getRandom().nextLong());
  }

  <T> Promise<T> executeOnWorker(Supplier<T> operation) {
    if (isClosed) {
      return Promise.failed(ChangeMerger.createEndedError());
    }
    Promise<T> result =
        loop.executeBlocking(
            () -> {
              try {
                return operation.get();
              } catch (UncheckedIOException failure) {
                throw new SqlException(
                    SqlState.IO_ERROR,
                    "could not access a temporary file: " + failure.getMessage());
              }
            });
    lastOperation = result;
    return result;
  }

  /** Fails with SQLSTATE 53100 if the file would exceed the remaining free space. */
  void writeBytes(long position, byte[] source, int length) {
    if (position + length > checkedBytes) {
      long sizeBytes = position + Math.max(length, GROWTH_BYTES);
      if (2 * sizeBytes - checkedBytes > disk.getFreeBytes()) {
        throw new SqlException(
                SqlState.DISK_FULL,
                "the node has no disk space for %d bytes of the replication stream"
                    .formatted(sizeBytes))
            .withField(SqlException.Field.HINT, "Read the slot through another node.");
      }
      checkedBytes = sizeBytes;
    }
    openFile().write(position, source, 0, length);
  }

  /** Returns {@code length} bytes, or fewer if the file ends first. */
  byte[] readBytes(long position, int length) {
    return openFile().read(position, length);
  }

  /**
   * Also ends an operation at its next access. If the deletion fails, the next start of the node
   * repeats it.
   */
  void close() {
    if (!isClosed) {
      isClosed = true;
      lastOperation.onComplete(
          (_, _) -> {
            Disk.DiskFile opened = file;
            if (opened != null) {
              loop.executeBlocking(() -> deleteFile(opened));
            }
          });
    }
  }

  private Unit deleteFile(Disk.DiskFile opened) {
    opened.close();
    disk.deleteFile(name);
    return Unit.VALUE;
  }

  private Disk.DiskFile openFile() {
    if (isClosed) {
      throw ChangeMerger.createEndedError();
    }
    if (file == null) {
      file = disk.openFile(name);
    }
    return file;
  }
}
