package io.kindb.storage;

import java.util.List;

/**
 * Writes one group's pairs to files in the store's own format, which another store adopts without
 * reading a pair. The methods block, and one thread at a time calls them.
 */
public interface GroupExporter extends AutoCloseable {
  /**
   * Returns the next few parts for {@link GroupLoader#addFilePart}, each of about {@code partBytes}
   * at most, or none after the last.
   */
  List<byte[]> exportParts(int partBytes);

  @Override
  void close();
}
