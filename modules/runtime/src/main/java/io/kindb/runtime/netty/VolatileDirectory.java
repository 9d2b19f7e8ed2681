package io.kindb.runtime.netty;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The volatile files of this user's nodes, in a private directory on a tmpfs. Without one, no file
 * is kept: a file on a disk would be rolled back together with that disk. Thread-safe.
 */
final class VolatileDirectory implements Closeable {
  /** Each file takes one page. The files of deleted stores are evicted beyond this count. */
  static final int MAX_FILE_COUNT = 1_024;

  private static final Logger LOGGER = LoggerFactory.getLogger(VolatileDirectory.class);
  private static final String PARENT_VARIABLE = "KINDB_RUNTIME_DIR";

  private final Path parent;
  private final Map<String, FileChannel> channelsByName = new TreeMap<>();
  private boolean hasFailed;

  VolatileDirectory(Path parent) {
    this.parent = parent;
  }

  static VolatileDirectory createDefault() {
    return new VolatileDirectory(
        Path.of(Objects.requireNonNullElse(System.getenv(PARENT_VARIABLE), "/dev/shm")));
  }

  /** Returns null if the file is absent or unreadable. */
  byte @Nullable [] readFile(String name) {
    try {
      return Files.readAllBytes(openDirectory().resolve(name));
    } catch (IOException _) {
      return null;
    }
  }

  /** Only the first write of a file allocates memory, so a failure leaves no stale content. */
  synchronized void writeFile(String name, byte[] content) {
    FileChannel channel = channelsByName.get(name);
    if (channel != null) {
      try {
        channel.write(ByteBuffer.wrap(content), 0);
      } catch (IOException exception) {
        throw FileSystemDisk.createFailure("write " + name + " under", parent, exception);
      }
    } else if (!hasFailed) {
      createFile(name, content);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (FileChannel channel : channelsByName.values()) {
      channel.close();
    }
  }

  /** Replaces the file atomically, so that a kill at any instant leaves the old or the new one. */
  private void createFile(String name, byte[] content) {
    try {
      Path directory = openDirectory();
      Path path = directory.resolve(name);
      Path newPath = directory.resolve("new-" + name);
      FileChannel channel = null;
      try {
        channel = FileChannel.open(newPath, CREATE, WRITE, TRUNCATE_EXISTING);
        channel.write(ByteBuffer.wrap(content), 0);
        Files.move(newPath, path, StandardCopyOption.ATOMIC_MOVE);
        evictOldestFiles(directory);
      } catch (IOException exception) {
        Files.deleteIfExists(path);
        if (channel != null) {
          channel.close();
        }
        throw exception;
      }
      channelsByName.put(name, channel);
      LOGGER.info("the restart record is {}", path);
    } catch (IOException exception) {
      hasFailed = true;
      LOGGER.warn(
          "cannot keep a restart record under {}, so each restart counts as a reboot. Set {} to a"
              + " writable directory on a tmpfs. The cause is {}",
          parent,
          PARENT_VARIABLE,
          exception.toString());
    }
  }

  private Path openDirectory() throws IOException {
    String fileSystemType = Files.getFileStore(parent).type();
    if (!fileSystemType.equals("tmpfs")) {
      throw new IOException("its file system has type=" + fileSystemType);
    }
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path directory = parent.resolve("kindb-" + userId);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    if (!userId.equals(Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS))) {
      throw new IOException(directory + " belongs to another user");
    }
    return directory;
  }

  /** Other nodes change the files meanwhile, so each modification time is read once. */
  private static void evictOldestFiles(Path directory) throws IOException {
    List<Path> evictedPaths;
    try (Stream<Path> paths = Files.list(directory)) {
      evictedPaths =
          paths
              .map(path -> Map.entry(path, path.toFile().lastModified()))
              .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
              .skip(MAX_FILE_COUNT)
              .map(Map.Entry::getKey)
              .toList();
    }
    for (Path path : evictedPaths) {
      Files.deleteIfExists(path);
    }
  }
}
