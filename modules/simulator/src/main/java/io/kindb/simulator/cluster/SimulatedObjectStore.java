package io.kindb.simulator.cluster;

import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Objects in memory. A call can be made to fail, before or after its effect. */
public final class SimulatedObjectStore implements ObjectStore {
  private record FileSystem(NavigableMap<String, byte[]> objectsByName, Set<String> directories) {}

  private final FileSystem mounted = new FileSystem(new TreeMap<>(), new HashSet<>());
  private final FileSystem belowMountPoint = new FileSystem(new TreeMap<>(), new HashSet<>());
  private FileSystem visible = mounted;
  private BooleanSupplier failureSource = () -> false;

  /** Each call fails if {@code source} returns true. */
  public void setFailureSource(BooleanSupplier source) {
    failureSource = source;
  }

  public <T> T runWithoutFailures(Supplier<T> access) {
    BooleanSupplier source = failureSource;
    failureSource = () -> false;
    T result = access.get();
    failureSource = source;
    return result;
  }

  /** Returns the objects themselves, for a test to damage. */
  public NavigableMap<String, byte[]> getObjects() {
    return mounted.objectsByName;
  }

  /** While it is unmounted, calls succeed in another file system, which is empty at first. */
  public void setMounted(boolean isMounted) {
    visible = isMounted ? mounted : belowMountPoint;
  }

  @Override
  public void createDirectory(String directory) {
    drawFailure();
    visible.directories.add(directory);
  }

  @Override
  public void putObject(String name, byte[] content) {
    drawFailure();
    if (!visible.directories.contains(name.substring(0, name.lastIndexOf('/')))) {
      throw new BackupException("the directory of %s does not exist", name);
    }
    visible.objectsByName.put(name, content);
    drawFailure();
  }

  @Override
  public byte @Nullable [] findObject(String name) {
    drawFailure();
    return visible.objectsByName.get(name);
  }

  @Override
  public List<String> listNames(String directory) {
    drawFailure();
    return getTree(directory).keySet().stream()
        .map(name -> name.substring(directory.length() + 1).split("/")[0])
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void deleteTree(String name) {
    drawFailure();
    visible.objectsByName.remove(name);
    getTree(name).clear();
  }

  private SortedMap<String, byte[]> getTree(String directory) {
    return visible.objectsByName.subMap(directory + "/", directory + (char) ('/' + 1));
  }

  private void drawFailure() {
    if (failureSource.getAsBoolean()) {
      throw new BackupException("the object store is unreachable");
    }
  }
}
