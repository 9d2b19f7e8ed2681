package io.kindb.backup.store;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Objects as files below {@code root}, which only their owner can read. */
record DirectoryStore(Path root) implements ObjectStore {
  @Override
  public void createDirectory(String directory) {
    try {
      createDirectory(root.resolve(directory));
    } catch (IOException exception) {
      throw new BackupException("cannot write %s: %s", root.resolve(directory), exception);
    }
  }

  @Override
  public void putObject(String name, byte[] content) {
    Path file = root.resolve(name);
    Path directory = requireNonNull(file.getParent());
    try {
      Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
      try {
        Files.write(temporaryFile, content);
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      syncPath(directory);
    } catch (IOException exception) {
      throw new BackupException("cannot write %s: %s", file, exception);
    }
  }

  @Override
  public byte @Nullable [] findObject(String name) {
    try (InputStream input = Files.newInputStream(root.resolve(name))) {
      // A single read would leave a direct buffer of the file's size with each worker thread.
      var content = new ByteArrayOutputStream(input.available());
      input.transferTo(content);
      return content.toByteArray();
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException exception) {
      throw new BackupException("cannot read %s: %s", root.resolve(name), exception);
    }
  }

  @Override
  public List<String> listNames(String directory) {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | UncheckedIOException exception) {
      throw new BackupException("cannot list %s: %s", root.resolve(directory), exception);
    }
  }

  @Override
  public void deleteTree(String name) {
    Path path = root.resolve(name);
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      listNames(name).forEach(child -> deleteTree(name + "/" + child));
    }
    try {
      Files.deleteIfExists(path);
    } catch (IOException exception) {
      throw new BackupException("cannot delete %s: %s", path, exception);
    }
  }

  /** Unlike {@link Files#createDirectories}, it is durable. */
  private static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ true);
    }
  }
}
