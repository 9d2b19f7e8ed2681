package io.kindb.runtime.netty;

import io.kindb.runtime.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The disk of a gateway, which keeps nothing beyond its process. Small files are in memory. An open
 * file is in a temporary directory, where it has no name, so even a killed process leaves no data.
 */
public final class TemporaryDisk implements Disk {
  private final Path directory;
  private final Map<String, byte[]> contentsByName = new ConcurrentHashMap<>();

  /** Nothing accesses {@code directory} before the first {@link #openFile}. */
  public TemporaryDisk(Path directory) {
    this.directory = directory;
  }

  /** Returns a new file, which exists until it is closed. */
  @Override
  public DiskFile openFile(String name) {
    try {
      Path path = Files.createTempFile(directory, "kindb-", "");
      return new FileSystemFile(
          path,
          FileChannel.open(
              path,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE));
    } catch (IOException exception) {
      throw FileSystemDisk.createFailure("create a file in", directory, exception);
    }
  }

  @Override
  public void deleteFile(String name) {
    contentsByName.remove(name);
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public List<String> listFiles(String directoryName) {
    return contentsByName.keySet().stream()
        .filter(name -> name.startsWith(directoryName + "/"))
        .sorted()
        .toList();
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    return contentsByName.get(name);
  }

  @Override
  public void replaceFile(String name, byte[] content) {
    contentsByName.put(name, content);
  }

  @Override
  public DiskFile openExistingFile(String name) {
    throw createStoreFailure();
  }

  @Override
  public long createStamp(String name) {
    throw createStoreFailure();
  }

  @Override
  public void createDirectoryStamp(String name) {
    throw createStoreFailure();
  }

  @Override
  public boolean hasFingerprint(String name, long fingerprint) {
    throw createStoreFailure();
  }

  @Override
  public boolean isHardLinked(String name) {
    throw createStoreFailure();
  }

  @Override
  public List<String> listStamps(String directoryName) {
    throw createStoreFailure();
  }

  @Override
  public void deleteStamp(String name) {
    throw createStoreFailure();
  }

  @Override
  public long readStampId(String name) {
    throw createStoreFailure();
  }

  @Override
  public void renameStamp(String sourceName, String targetName) {
    throw createStoreFailure();
  }

  @Override
  public void syncDirectory(String directoryName) {
    throw createStoreFailure();
  }

  @Override
  public void syncAllFiles() {
    throw createStoreFailure();
  }

  @Override
  public byte @Nullable [] readVolatileFile(String name) {
    throw createStoreFailure();
  }

  @Override
  public void writeVolatileFile(String name, byte[] content) {
    throw createStoreFailure();
  }

  private static UnsupportedOperationException createStoreFailure() {
    return new UnsupportedOperationException("a temporary disk cannot hold a store");
  }
}
