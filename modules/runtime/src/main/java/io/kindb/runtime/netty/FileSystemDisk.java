package io.kindb.runtime.netty;

import static java.nio.file.FileVisitOption.FOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A data directory, locked against other processes until {@link #close}. */
public final class FileSystemDisk implements Disk, AutoCloseable {
  /** The name of the file that carries the lock. */
  public static final String LOCK_FILE_NAME = "lock";

  /** The name of the directory in which replacement files are written. */
  public static final String TEMPORARY_DIRECTORY_NAME = "tmp";

  /**
   * Java reports the modification time in place of a missing birth time, so a stamp makes the two
   * differ.
   */
  private static final Duration STAMP_BACKDATING = Duration.ofMinutes(1);

  private final Path root;
  private final FileChannel lockChannel;
  private final VolatileDirectory volatileDirectory = VolatileDirectory.createDefault();
  private final AtomicLong temporaryFileCount = new AtomicLong();

  private FileSystemDisk(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /** Opens {@code directory}, creating it if it is absent. */
  public static FileSystemDisk open(Path directory) {
    Path root = directory.toAbsolutePath();
    try {
      createDirectories(root.resolve(TEMPORARY_DIRECTORY_NAME));
      var disk = new FileSystemDisk(root, acquireLock(root.resolve(LOCK_FILE_NAME)));
      disk.listFiles(TEMPORARY_DIRECTORY_NAME).forEach(disk::deleteFile);
      return disk;
    } catch (IOException exception) {
      throw createFailure("open the data directory", root, exception);
    }
  }

  @Override
  public DiskFile openFile(String name) {
    Path path = root.resolve(name);
    try {
      createDirectories(path.getParent());
      var file = new FileSystemFile(path, FileChannel.open(path, CREATE, READ, WRITE));
      syncMetadata(path.getParent());
      return file;
    } catch (IOException exception) {
      throw createFailure("open", path, exception);
    }
  }

  @Override
  public DiskFile openExistingFile(String name) {
    Path path = root.resolve(name);
    try {
      return new FileSystemFile(path, FileChannel.open(path, READ, WRITE));
    } catch (IOException exception) {
      throw createFailure("open", path, exception);
    }
  }

  @Override
  public void deleteFile(String name) {
    Path path = root.resolve(name);
    try {
      if (Files.deleteIfExists(path)) {
        syncMetadata(path.getParent());
      }
    } catch (IOException exception) {
      throw createFailure("delete", path, exception);
    }
  }

  @Override
  public long getFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public List<String> listFiles(String directory) {
    return listEntries(directory, Files::isRegularFile);
  }

  private List<String> listEntries(String directory, Predicate<Path> filter) {
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths.filter(filter).map(path -> root.relativize(path).toString()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException exception) {
      throw createFailure("list", root.resolve(directory), exception);
    }
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException exception) {
      throw createFailure("read", root.resolve(name), exception);
    }
  }

  @Override
  public void replaceFile(String name, byte[] content) {
    Path path = root.resolve(name);
    Path temporary =
        root.resolve(TEMPORARY_DIRECTORY_NAME, Long.toString(temporaryFileCount.incrementAndGet()));
    try {
      try (var file = new FileSystemFile(temporary, FileChannel.open(temporary, CREATE, WRITE))) {
        file.write(0, content, 0, content.length);
        file.sync();
      }
      createDirectories(path.getParent());
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      syncMetadata(path.getParent());
    } catch (IOException exception) {
      throw createFailure("replace", path, exception);
    }
  }

  /** Renames a file or a directory atomically and durably. */
  public void rename(String sourceName, String targetName) {
    Path source = root.resolve(sourceName);
    Path target = root.resolve(targetName);
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
      syncMetadata(target.getParent());
      syncMetadata(source.getParent());
    } catch (IOException exception) {
      throw createFailure("rename", source, exception);
    }
  }

  /**
   * A fingerprint combines the inode number, which may be reused, with a time that no copying tool
   * can set. That is the birth time, or else the change time, which {@code chown} also changes.
   */
  @Override
  public long createStamp(String name) {
    deleteFile(name);
    openFile(name).close();
    Path path = root.resolve(name);
    try {
      backdateStamp(path);
      return StampAttributes.readFrom(path).listFingerprints().getFirst();
    } catch (IOException exception) {
      throw createFailure("create", path, exception);
    }
  }

  @Override
  public void createDirectoryStamp(String name) {
    deleteFile(name);
    Path path = root.resolve(name);
    try {
      createDirectories(path);
      backdateStamp(path);
    } catch (IOException exception) {
      throw createFailure("create", path, exception);
    }
  }

  private static void backdateStamp(Path path) throws IOException {
    Instant creation = Files.getLastModifiedTime(path).toInstant();
    Files.setLastModifiedTime(path, FileTime.from(creation.minus(STAMP_BACKDATING)));
    syncMetadata(path);
  }

  @Override
  public boolean hasFingerprint(String name, long fingerprint) {
    try {
      return StampAttributes.readFrom(root.resolve(name)).listFingerprints().contains(fingerprint);
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException exception) {
      throw createFailure("read the attributes of", root.resolve(name), exception);
    }
  }

  @Override
  public boolean isHardLinked(String name) {
    Path path = root.resolve(name);
    try {
      StampAttributes attributes = StampAttributes.readFrom(path);
      // replaceFile creates a file before its directory. A link changes that file's fingerprint.
      FileTime birthTime = attributes.hasContent() ? null : attributes.birthTime();
      var directoryBirthTime = (FileTime) Files.getAttribute(path.getParent(), "creationTime");
      return (Integer) Files.getAttribute(path, "unix:nlink") > 1
          || (birthTime != null && birthTime.compareTo(directoryBirthTime) < 0);
    } catch (IOException exception) {
      throw createFailure("read the attributes of", path, exception);
    }
  }

  @Override
  public List<String> listStamps(String directory) {
    return listEntries(directory, _ -> true);
  }

  /** Writes content to a file first, which makes its hard links invalid too. */
  @Override
  public void deleteStamp(String name) {
    if (Files.isRegularFile(root.resolve(name))) {
      try (DiskFile file = openFile(name)) {
        file.write(0, new byte[1], 0, 1);
        file.sync();
      }
    }
    deleteFile(name);
  }

  @Override
  public long readStampId(String name) {
    try {
      return StampAttributes.readFrom(root.resolve(name)).computeId();
    } catch (IOException exception) {
      throw createFailure("read the attributes of", root.resolve(name), exception);
    }
  }

  @Override
  public void renameStamp(String sourceName, String targetName) {
    try {
      Files.move(
          root.resolve(sourceName), root.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw createFailure("rename", root.resolve(sourceName), exception);
    }
  }

  @Override
  public void syncDirectory(String directory) {
    try {
      syncMetadata(root.resolve(directory));
    } catch (IOException exception) {
      throw createFailure("sync", root.resolve(directory), exception);
    }
  }

  @Override
  public void syncAllFiles() {
    try {
      Files.walkFileTree(root, Set.of(FOLLOW_LINKS), Integer.MAX_VALUE, new SyncVisitor());
      SyncVisitor.syncDirectoryEntry(root.toRealPath());
    } catch (IOException exception) {
      throw createFailure("sync", root, exception);
    }
  }

  @Override
  public byte @Nullable [] readVolatileFile(String name) {
    return volatileDirectory.readFile(name);
  }

  @Override
  public void writeVolatileFile(String name, byte[] content) {
    volatileDirectory.writeFile(name, content);
  }

  @Override
  public void close() {
    try {
      volatileDirectory.close();
      lockChannel.close();
    } catch (IOException exception) {
      throw createFailure("unlock", root, exception);
    }
  }

  static UncheckedIOException createFailure(String operation, Path path, IOException cause) {
    String reason = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
    return new UncheckedIOException("cannot %s %s: %s".formatted(operation, path, reason), cause);
  }

  private static FileChannel acquireLock(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path, CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException _) {
      channel.close();
      throw new IOException("another node is using it");
    }
    return channel;
  }

  private static void createDirectories(@Nullable Path directory) throws IOException {
    if (directory != null && !Files.isDirectory(directory)) {
      createDirectories(directory.getParent());
      Files.createDirectories(directory);
      syncMetadata(directory.getParent());
    }
  }

  static void syncMetadata(@Nullable Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(requireNonNull(directory), READ)) {
      channel.force(true);
    }
  }
}
