package io.kindb.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The catalog versions that a node holds. Thread-safe. At most two adjacent versions are live in
 * the cluster (I14), so the node keeps its newest version and the one before it.
 */
public final class SchemaRegistry {
  private record Versions(Schema latest, @Nullable Schema previous) {}

  private volatile @Nullable Versions versions;

  /**
   * Installs {@code latest} and its predecessor, unless the node already has that version (I12).
   */
  public synchronized void install(Catalog latest, @Nullable Catalog previous, int partitionCount) {
    if (latest.version() > getLatestVersion()) {
      Schema previousSchema = findSchema(latest.version() - 1);
      if (previousSchema == null && previous != null) {
        previousSchema = new Schema(previous, partitionCount);
      }
      versions = new Versions(new Schema(latest, partitionCount), previousSchema);
    }
  }

  /** Returns the newest version, or null if the node has none yet. */
  public @Nullable Schema findLatestSchema() {
    Versions current = versions;
    return current == null ? null : current.latest;
  }

  /** Returns the newest version number, or 0 if the node has none yet. */
  public long getLatestVersion() {
    Schema latest = findLatestSchema();
    return latest == null ? 0 : latest.getVersion();
  }

  public @Nullable Schema findSchema(long version) {
    Versions current = versions;
    if (current == null) {
      return null;
    }
    if (current.latest.getVersion() == version) {
      return current.latest;
    }
    return current.previous != null && current.previous.getVersion() == version
        ? current.previous
        : null;
  }
}
