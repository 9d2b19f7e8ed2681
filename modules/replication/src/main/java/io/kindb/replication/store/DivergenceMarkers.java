package io.kindb.replication.store;

import io.kindb.runtime.Disk;
import io.kindb.runtime.Unit;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * One empty file for each group whose replica on this node has detected a divergence. The node
 * never deletes one. Thread-safe.
 */
public final class DivergenceMarkers {
  private static final String DIRECTORY = "replication/diverged";

  private final Disk disk;
  private final SortedSet<String> initialFileNames;

  /** Blocks to list the markers. */
  public DivergenceMarkers(Disk disk) {
    this.disk = disk;
    initialFileNames = new TreeSet<>(disk.listFiles(DIRECTORY));
  }

  public boolean wasMarkedAtStart(int groupId) {
    return initialFileNames.contains(getFileName(groupId));
  }

  /** Blocks until the marker of {@code groupId} is durable. */
  public Unit createMarker(int groupId) {
    disk.openFile(getFileName(groupId)).close();
    return Unit.VALUE;
  }

  private static String getFileName(int groupId) {
    return DIRECTORY + "/" + groupId;
  }
}
