package io.kindb.backup.archive;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects whose names are paths with slashes. Thread-safe. The methods block, and throw {@link
 * BackupException} on a failure.
 */
public interface ObjectStore {
  /** Opens the store that a URL names. */
  interface Factory {
    ObjectStore openStore(String url);
  }

  /** Creates a directory and its parents, durably, if the store has directories. */
  default void createDirectory(String directory) {}

  /** Creates or replaces an object, atomically and durably. Its directory must exist. */
  void putObject(String name, byte[] content);

  /** Returns null if the object is absent. */
  byte @Nullable [] findObject(String name);

  /** Returns the last components of the objects and directories in {@code directory}, sorted. */
  List<String> listNames(String directory);

  /** Deletes the object {@code name}, or all objects below it, if there are any. */
  void deleteTree(String name);
}
