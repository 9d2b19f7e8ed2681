package io.kindb.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files in a node's data directory, named by relative paths. Thread-safe. All methods block, so
 * after start-up they are called through {@link EventLoop#executeBlocking}. Failures are thrown as
 * {@link java.io.UncheckedIOException}. Creating and deleting a file are durable on return.
 */
public interface Disk {
  /** An open file. A crash may lose or tear any write that {@link #sync} has not covered. */
  interface DiskFile extends AutoCloseable {
    long getSizeBytes();

    void write(long position, byte[] source, int offset, int length);

    /** Returns {@code length} bytes, or fewer if the file ends first. */
    byte[] read(long position, int length);

    void sync();

    @Override
    void close();
  }

  /** Opens a file, creating it and its directory if they are absent. */
  DiskFile openFile(String name);

  /** Opens a file without creating or syncing anything. Fails if it is absent. */
  DiskFile openExistingFile(String name);

  void deleteFile(String name);

  /** Returns the space that this process can still allocate on the file system. */
  long getFreeBytes();

  /** Returns the sorted relative paths of the files in {@code directory}. */
  List<String> listFiles(String directory);

  /** Returns a small file's content, or null if it is absent. */
  byte @Nullable [] readFile(String name);

  /** Replaces a small file's content atomically and durably. */
  void replaceFile(String name, byte[] content);

  /**
   * Durably creates a stamp, an empty file, in place of any other. Returns its fingerprint: a value
   * that no copy of the stamp has. A hard link has it until {@link #deleteStamp}.
   */
  long createStamp(String name);

  /**
   * Durably creates a stamp that is a directory, and so has no hard links, in place of any other.
   */
  void createDirectoryStamp(String name);

  /** Returns whether {@code name} exists, and is the very file that had {@code fingerprint}. */
  boolean hasFingerprint(String name, long fingerprint);

  /**
   * Returns whether the file {@code name} has another hard link, or is empty and older than its
   * directory.
   */
  boolean isHardLinked(String name);

  /** Returns the sorted relative paths of the stamps in {@code directory}. */
  List<String> listStamps(String directory);

  /** Durably deletes a stamp, so that nothing has its fingerprint any more. */
  void deleteStamp(String name);

  /**
   * Returns a value that distinguishes a stamp from its copies, and that {@link #renameStamp} never
   * changes.
   */
  long readStampId(String name);

  /**
   * Atomically renames a stamp within its directory. A power loss before {@link #syncDirectory} may
   * leave it under an earlier name.
   */
  void renameStamp(String sourceName, String targetName);

  void syncDirectory(String directory);

  /** Makes the whole data directory durable, including what other programs have written there. */
  void syncAllFiles();

  /**
   * Returns the content of a volatile file, or null if it is absent. Such a file is in the
   * machine's memory, outside the data directory. It may disappear at any time, and does at a
   * reboot.
   */
  byte @Nullable [] readVolatileFile(String name);

  /**
   * Overwrites a volatile file with a few bytes, as many as before. Has no effect if the machine
   * cannot keep such files.
   */
  void writeVolatileFile(String name, byte[] content);
}
