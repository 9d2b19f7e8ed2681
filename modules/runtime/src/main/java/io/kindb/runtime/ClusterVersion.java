package io.kindb.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The format version in which a node writes messages, log entries and checkpoints. Each of them
 * starts with its version, and a node reads every version up to its maximum. Thread-safe.
 *
 * <p>Invariant: the active version never exceeds the one that the metadata group has committed,
 * which it raises only when every member supports the new one. Data in some version therefore
 * proves that the cluster has reached it, and its reader adopts it. So a node can always write what
 * it has read.
 */
public final class ClusterVersion {
  /** The oldest version that a node writes. Versions 1 and 2 are only read, from disk. */
  public static final int OLDEST = 3;

  /** The newest version that this release defines. */
  public static final int LATEST = 3;

  private final int maxSupported;
  private final AtomicInteger active;

  public ClusterVersion(int maxSupported) {
    this(OLDEST, maxSupported);
  }

  private ClusterVersion(int initialVersion, int maxSupported) {
    this.maxSupported = maxSupported;
    active = new AtomicInteger(initialVersion);
  }

  /** Returns the version of a format that does not follow the cluster's. */
  public static ClusterVersion createFixed(int version) {
    return new ClusterVersion(version, version);
  }

  public int getActive() {
    return active.get();
  }

  public int getMaxSupported() {
    return maxSupported;
  }

  /**
   * Adopts {@code version}, which the cluster is known to have reached.
   *
   * @throws UnknownFormatException if this node does not support it
   */
  public void observeVersion(int version, String sourceName) {
    if (version > active.get()) {
      UnknownFormatException.checkVersion(sourceName, version, maxSupported);
      active.accumulateAndGet(version, Math::max);
    }
  }

  /** Returns a writer that has written the active version, and continues in that version. */
  public ByteWriter createWriter(int initialCapacity) {
    var writer = new ByteWriter(initialCapacity);
    writer.writeFormatVersion(getActive());
    return writer;
  }

  /** Returns a reader for the content of what a writer of {@link #createWriter} has written. */
  public ByteReader openReader(byte[] bytes, int length, String sourceName) {
    var reader = new ByteReader(bytes, 0, length);
    observeVersion(reader.readFormatVersion(), sourceName);
    return reader;
  }

  /** Returns the active version, followed by {@code value} in that version. */
  public <T> byte[] encode(Codec<T> codec, T value) {
    ByteWriter writer = createWriter(256);
    codec.write(writer, value);
    return writer.toByteArray();
  }

  public <T> T decode(Codec<T> codec, byte[] bytes, String sourceName) {
    return codec.readToEnd(openReader(bytes, bytes.length, sourceName));
  }
}
