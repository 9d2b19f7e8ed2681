package io.kindb.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The catalog versions that a node holds. Thread-safe. At most two adjacent versions are live in
 * the cluster (I14), so the node keeps its newest version and the one before it.
 */
public final class SchemaRegistry {
  /** {@code reach} compares the two, and is null exactly if {@code previous} is. */
  private record Versions(Schema latest, @Nullable Schema previous, @Nullable CascadeReach reach) {}

  private final IndexExpressions.Compiler compiler;
  private final List<Runnable> installListeners = new ArrayList<>();
  private volatile @Nullable Versions versions;

  /** Creates a registry for a node that has no SQL layer. */
  public SchemaRegistry() {
    this(IndexExpressions.Compiler.UNAVAILABLE);
  }

  public SchemaRegistry(IndexExpressions.Compiler compiler) {
    this.compiler = compiler;
  }

  /**
   * Installs {@code latest} and its predecessor, unless the node already has that version (I12).
   */
  public synchronized void install(Catalog latest, @Nullable Catalog previous, int partitionCount) {
    if (latest.version() > getLatestVersion()) {
      Schema previousSchema = findSchema(latest.version() - 1);
      if (previousSchema == null && previous != null) {
        previousSchema = new Schema(previous, partitionCount, compiler, Set.of());
      }

      versions =
          new Versions(
              new Schema(latest, partitionCount, compiler, Set.of()),
              previousSchema,
              previousSchema == null ? null : new CascadeReach(previousSchema, latest));
      installListeners.forEach(Runnable::run);
    }
  }

  /** Calls {@code listener} after each new version, on the thread that has installed it. */
  public synchronized void addInstallListener(Runnable listener) {
    installListeners.add(listener);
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

  /**
   * Returns a schema that has the rules of a running cascade that started under {@code version}.
   * Every version before the newest has waited for the cascades that it affects (I14).
   */
  public @Nullable Schema findCascadeSchema(long version) {
    Versions current = versions;
    return current != null && current.previous != null && version < current.previous.getVersion()
        ? current.previous
        : findSchema(version);
  }

  /** Returns which cascades {@code version} affects, or null unless it is the node's newest. */
  public @Nullable CascadeReach findCascadeReach(long version) {
    Versions current = versions;
    return current != null && current.latest.getVersion() == version ? current.reach : null;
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
