package io.kindb.storage.rocksdb;

import io.kindb.storage.DiskSession;
import io.kindb.storage.StorageReader;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadTier;

/**
 * Runs the batches of loads of one session. The scans of a batch share an iterator, since creating
 * one costs about as much as its seek. Thread-safe. See journal/design/cold-cascades.md.
 */
final class RocksLoader implements DiskSession.Loader, AutoCloseable {
  private record BatchReader(BlockingReader reader, PrefixIterator iterator)
      implements StorageReader {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return reader.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
      byte[] limit = reader.prefixLimit().findEndWithinPrefix(startKey, endKey);
      if (limit != null && PrefixIterator.supportsBounds(startKey, limit)) {
        iterator.scan(startKey, limit, descending, visitor);
      } else {
        reader.scan(startKey, endKey, descending, visitor);
      }
    }
  }

  private final BlockingReader reader;
  private final Queue<PrefixIterator> idleIterators = new ConcurrentLinkedQueue<>();

  RocksLoader(BlockingReader reader) {
    this.reader = reader;
  }

  @Override
  public void runReads(Consumer<StorageReader> reads) {
    PrefixIterator iterator = idleIterators.poll();
    if (iterator == null) {
      iterator = new PrefixIterator(reader.database(), ReadTier.READ_ALL_TIER);
    }
    try {
      reads.accept(new BatchReader(reader, iterator));
    } finally {
      iterator.closeIterator();
      idleIterators.add(iterator);
    }
  }

  @Override
  public void close() {
    idleIterators.forEach(PrefixIterator::close);
  }
}
