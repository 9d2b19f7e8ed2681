package io.kindb.server.process;

import io.kindb.runtime.Disk;
import io.kindb.runtime.netty.FileSystemDisk;
import io.kindb.server.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked directory of a node.
 *
 * <p>An invalid store is moved aside, never deleted, since it may hold the last copy of some data.
 * The move begins with one durable marker and is repeated until it has finished, so a node never
 * starts on part of a store. The result is a data directory itself, without a format file.
 */
final class DataDirectory implements AutoCloseable {
  static final String REMOVED_FILE_NAME = "removed";

  /** Holds the files of a {@link ScratchCluster}, which are no part of the store. */
  static final String SCRATCH_DIRECTORY_NAME = "warm-up";

  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final String FORMAT_FILE_NAME = "format";
  private static final String FORMAT_PREFIX = "KinDB data directory, version ";

  /** Version 1 has the same layout, but its release cannot tell a later format from corruption. */
  private static final int FORMAT_VERSION = 2;

  private static final String STORAGE_DIRECTORY_NAME = "storage";
  private static final String DISCARDED_PREFIX = "discarded";
  private static final String MARKER_FILE_NAME = DISCARDED_PREFIX + "/reason";

  private static final String IDENTITY_FILE_NAME = "control/identity";

  /** The addresses of the former peers, through which the node joins again. */
  private static final String PEERS_FILE_NAME = "control/peers";

  private static final Set<String> PERMANENT_NAMES =
      Set.of(
          FORMAT_FILE_NAME,
          FileSystemDisk.LOCK_FILE_NAME,
          FileSystemDisk.TEMPORARY_DIRECTORY_NAME,
          GeneratedCertificate.DIRECTORY_NAME,
          "lost+found");

  private final Path root;
  private final FileSystemDisk disk;

  private DataDirectory(Path root, FileSystemDisk disk) {
    this.root = root;
    this.disk = disk;
  }

  static DataDirectory open(Path root) {
    Path formatFile = root.resolve(FORMAT_FILE_NAME);
    if (Files.isDirectory(root)
        && !Files.exists(formatFile)
        && !hasIdentity(root)
        && (!listStoreEntries(root).isEmpty() || hasForeignTemporaryFiles(root))) {
      throw new UsageException(root + " is neither empty nor a KinDB data directory");
    }
    FileSystemDisk disk = FileSystemDisk.open(root);
    var directory = new DataDirectory(root, disk);
    byte[] format = disk.readFile(FORMAT_FILE_NAME);
    if (format == null || Arrays.equals(format, encodeFormat(1))) {
      disk.replaceFile(FORMAT_FILE_NAME, encodeFormat(FORMAT_VERSION));
    } else if (hasIdentity(root) && !isWellFormed(format)) {
      directory.markStoreInvalid("file " + FORMAT_FILE_NAME + " is corrupt");
      disk.replaceFile(FORMAT_FILE_NAME, encodeFormat(FORMAT_VERSION));
    } else if (!Arrays.equals(format, encodeFormat(FORMAT_VERSION))) {
      disk.close();
      throw new IllegalArgumentException(
          formatFile + " names a format that this version cannot read");
    }
    deleteScratchDirectory(root);
    return directory;
  }

  static void deleteScratchDirectory(Path root) {
    Path scratchDirectory = root.resolve(SCRATCH_DIRECTORY_NAME);
    if (Files.exists(scratchDirectory)) {
      try (Stream<Path> paths = Files.walk(scratchDirectory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(
            "cannot delete " + scratchDirectory + ": " + exception, exception);
      }
    }
  }

  private static boolean hasIdentity(Path root) {
    return Files.exists(root.resolve(IDENTITY_FILE_NAME));
  }

  /** A node creates its lock file before it writes a temporary one. */
  private static boolean hasForeignTemporaryFiles(Path root) {
    Path directory = root.resolve(FileSystemDisk.TEMPORARY_DIRECTORY_NAME);
    return Files.isDirectory(directory)
        && !Files.exists(root.resolve(FileSystemDisk.LOCK_FILE_NAME))
        && !listNames(directory).isEmpty();
  }

  private static boolean isWellFormed(byte[] format) {
    return new String(format, StandardCharsets.UTF_8).matches(FORMAT_PREFIX + "[1-9]\\d*\n");
  }

  private static byte[] encodeFormat(int version) {
    return (FORMAT_PREFIX + version + "\n").getBytes(StandardCharsets.UTF_8);
  }

  Disk getDisk() {
    return disk;
  }

  Path getStoragePath() {
    return root.resolve(STORAGE_DIRECTORY_NAME);
  }

  /** The file is for operators and their commands, and for a start without an image. */
  void publishNodeId(int nodeId) {
    disk.replaceFile(Node.NODE_ID_FILE_NAME, (nodeId + "\n").getBytes(StandardCharsets.UTF_8));
  }

  void markRemoved() {
    disk.replaceFile(REMOVED_FILE_NAME, new byte[0]);
  }

  /** Makes the next {@link #discardStoreIfInvalid} take effect, also after a restart. */
  void markStoreInvalid(String reason) {
    disk.replaceFile(MARKER_FILE_NAME, (reason + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Must be called while no file of the store is open. */
  void discardStoreIfInvalid() {
    if (disk.readFile(MARKER_FILE_NAME) == null) {
      return;
    }
    for (String name : listStoreEntries(root)) {
      if (!Files.exists(root.resolve(DISCARDED_PREFIX, name))) {
        disk.rename(name, DISCARDED_PREFIX + "/" + name);
      }
    }
    byte[] peers = disk.readFile(DISCARDED_PREFIX + "/" + PEERS_FILE_NAME);
    if (peers != null) {
      disk.replaceFile(PEERS_FILE_NAME, peers);
    }
    String finalName = DISCARDED_PREFIX + "-" + Instant.now().toEpochMilli();
    disk.rename(DISCARDED_PREFIX, finalName);
    LOGGER.warn(
        "moved the invalid store to {}; keep it until 'kindb check' succeeds",
        root.resolve(finalName));
  }

  @Override
  public void close() {
    disk.close();
  }

  private static List<String> listStoreEntries(Path root) {
    return listNames(root).stream()
        .filter(name -> !PERMANENT_NAMES.contains(name) && !name.startsWith(DISCARDED_PREFIX))
        .toList();
  }

  private static List<String> listNames(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> entry.getFileName().toString()).toList();

    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list " + directory + ": " + exception, exception);
    }
  }
}
