package io.kindb.runtime;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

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
  /**
   * The oldest version that a node writes. Earlier ones are read from disk, after a stop of all
   * nodes.
   */
  public static final int OLDEST = 6;

  /** The newest version that this release defines. */
  public static final int LATEST = 7;

  private record RemovalListener(int maxAnnouncedVersion, Runnable action) {}

  private final int maxSupported;
  private final AtomicInteger active;
  private volatile int committed;
  private volatile @Nullable RemovalListener removalListener;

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

  /** Returns whether every member supports {@code feature}. Once true, it stays true. */
  public boolean isActive(ClusterFeature feature) {
    return feature.isActiveIn(getActive());
  }

  /**
   * Returns the version in the node's cluster image, or 0 without one. Unlike the active version,
   * it is below {@link #OLDEST} until every member has opened its older store.
   */
  public int getCommitted() {
    return committed;
  }

  /** As {@link #observeVersion}, for the {@code version} in the node's cluster image. */
  public void observeCommittedVersion(int version) {
    observeVersion(version, "the cluster");
    committed = version;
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

  /**
   * Runs {@code action}, on any thread, when a peer uses a version above {@code
   * maxAnnouncedVersion}. If this node has never announced more, such a version could be activated
   * only after its removal, and it cannot read the image that says so.
   */
  public void setRemovalListener(int maxAnnouncedVersion, Runnable action) {
    removalListener = new RemovalListener(maxAnnouncedVersion, action);
  }

  /**
   * Adopts the {@code version} of a message from the cluster. Returns false if that version proves
   * that this node was removed.
   *
   * @throws UnknownFormatException if this node may be a member, and does not support it
   */
  public boolean observePeerVersion(int version) {
    RemovalListener listener = version > maxSupported ? removalListener : null;
    if (listener != null && version > listener.maxAnnouncedVersion) {
      listener.action.run();
      return false;
    }
    observeVersion(version, "a message of the cluster");
    return true;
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
    writer.referenceLargeArrays();
    codec.write(writer, value);
    return writer.toByteArray();
  }

  public <T> T decode(Codec<T> codec, byte[] bytes, String sourceName) {
    return codec.readToEnd(openReader(bytes, bytes.length, sourceName));
  }
}
