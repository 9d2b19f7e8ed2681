package io.kindb.storage.rocksdb;

import static java.util.Objects.requireNonNullElseGet;

import io.kindb.storage.DiskReader;
import io.kindb.storage.DiskSession;
import io.kindb.storage.StorageReader;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadTier;

/**
 * Runs the batches of loads of one session. The scans of a batch share an iterator, since creating
 * one costs about as much as its seek. Thread-safe. See journal/design/cold-cascades.md.
 */
final class RocksLoader implements DiskSession.Loader, AutoCloseable {
  /** Only a blocking read asks RocksDB, since another one would start no read from the disk. */
  private record DatabaseReader(BlockingReader reader, PrefixIterator iterator)
      implements DiskReader {
    @Override
    public byte @Nullable [] get(byte[] key, boolean mayBlock) {
      return mayBlock ? reader.get(key) : MISS;
    }

    @Override
    public boolean scan(
        byte[] startKey,
        byte[] endKey,
        boolean descending,
        boolean mayBlock,
        StorageReader.Visitor visitor) {
      if (!mayBlock) {
        return false;
      }
      byte[] limit = reader.prefixLimit().findEndWithinPrefix(startKey, endKey);
      if (limit != null && PrefixIterator.supportsBounds(startKey, limit)) {
        iterator.scan(startKey, limit, descending, visitor);
      } else {
        reader.scan(startKey, endKey, descending, visitor);
      }
      return true;
    }
  }

  private record BatchReader(DiskReader reader, PrefixIterator iterator) {}

  private final BlockingReader blockingReader;
  private final TableTracker tableTracker;

  /** The most recently used one comes first, since its buffers may still be in a CPU's cache. */
  private final Deque<BatchReader> idleReaders = new ConcurrentLinkedDeque<>();

  RocksLoader(BlockingReader blockingReader, TableTracker tableTracker) {
    this.blockingReader = blockingReader;
    this.tableTracker = tableTracker;
  }

  @Override
  public void runReads(Consumer<DiskReader> reads) {
    BatchReader batchReader = requireNonNullElseGet(idleReaders.poll(), this::createReader);
    try {
      reads.accept(batchReader.reader);
    } finally {
      batchReader.iterator.closeIterator();
      idleReaders.push(batchReader);
    }
  }

  @Override
  public void close() {
    idleReaders.forEach(batchReader -> batchReader.iterator.close());
  }

  private BatchReader createReader() {
    var iterator = new PrefixIterator(blockingReader.database(), ReadTier.READ_ALL_TIER);
    return new BatchReader(
        tableTracker.createReader(new DatabaseReader(blockingReader, iterator)), iterator);
  }
}
