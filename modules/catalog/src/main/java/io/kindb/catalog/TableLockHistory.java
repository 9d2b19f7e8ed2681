package io.kindb.catalog;

import java.util.HashMap;
import java.util.Map;

/**
 * The last catalog version in which this node has seen each table {@link ElementState#LOCKED}.
 * Before cluster version 4, it tells which tables a new {@link CopyMark} concerns. Thread-safe.
 */
public final class TableLockHistory {
  private Map<Integer, Long> lockedVersionsByTableId = Map.of();
  private long latestVersion;
  private long lastSkippedVersion;

  /** Ignores {@code catalog} unless it is newer than all earlier ones. */
  synchronized void recordCatalog(Catalog catalog) {
    if (catalog.version() <= latestVersion) {
      return;
    }
    if (catalog.version() > latestVersion + 1) {
      lastSkippedVersion = catalog.version() - 1;
    }
    latestVersion = catalog.version();
    var versionsByTableId = new HashMap<Integer, Long>();
    for (Table table : catalog.tables()) {
      if (table.state() == ElementState.LOCKED) {
        versionsByTableId.put(table.id(), latestVersion);
      } else {
        versionsByTableId.computeIfAbsent(table.id(), lockedVersionsByTableId::get);
      }
    }
    lockedVersionsByTableId = versionsByTableId;
  }

  /** Returns false only if no version from {@code firstVersion} on has locked the table. */
  public synchronized boolean mayHaveBeenLocked(int tableId, long firstVersion) {
    return Math.max(lastSkippedVersion, lockedVersionsByTableId.getOrDefault(tableId, 0L))
        >= firstVersion;
  }
}
