package io.kindb.storage.rocksdb;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;

/**
 * Reads a store's table files sequentially, so that the page cache holds them after a reboot. A
 * block that a request has to read from the disk costs far more time and CPU. See
 * journal/design/cold-restart.md.
 */
final class TableFilePrefetcher implements AutoCloseable {
  private static final int CHUNK_BYTES = 256 << 10;

  private final List<Path> paths;
  private final long maxBytes;
  private volatile boolean isClosed;

  /** The upper levels come first, because most reads consult them. */
  TableFilePrefetcher(RocksDB database, long maxBytes) {
    this.maxBytes = maxBytes;
    paths =
        database.getLiveFilesMetaData().stream()
            .sorted(Comparator.comparingInt(LiveFileMetaData::level))
            .map(file -> Path.of(file.path(), file.fileName()))
            .toList();
  }

  /** Blocks, and returns the number of bytes that it has read. */
  long readFiles() {
    ByteBuffer chunk = ByteBuffer.allocateDirect(CHUNK_BYTES);
    long byteCount = 0;
    for (Path path : paths) {
      try (FileChannel file = FileChannel.open(path)) {
        while (!isClosed && byteCount < maxBytes && file.read(chunk.clear()) > 0) {
          byteCount += chunk.position();
        }
      } catch (IOException _) {
        // A compaction has replaced the file. RocksDB reports any other failure when it reads it.
      }
      if (isClosed || byteCount >= maxBytes) {
        break;
      }
    }
    return byteCount;
  }

  /** Ends {@link #readFiles} after its current chunk. */
  @Override
  public void close() {
    isClosed = true;
  }
}
