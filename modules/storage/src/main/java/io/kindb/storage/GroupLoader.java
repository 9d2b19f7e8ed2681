package io.kindb.storage;

/**
 * Fills an empty group outside its event loop. The methods block, and one thread at a time calls
 * them. Nothing else may read or write the group until {@link #finish} has returned.
 */
public interface GroupLoader extends AutoCloseable {
  /** Adds a pair whose {@code key} is greater than all earlier ones. */
  void put(byte[] key, byte[] value);

  /** Adds the next part of a {@link GroupExporter}. A loader takes either pairs or parts. */
  void addFilePart(byte[] part);

  /** Makes all pairs visible. They are durable after the next {@link Storage#flush}. */
  void finish();

  @Override
  void close();
}
