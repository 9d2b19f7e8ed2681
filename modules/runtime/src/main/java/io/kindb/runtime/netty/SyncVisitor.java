package io.kindb.runtime.netty;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * Syncs a tree of files. It skips those that the node cannot depend on: files that storage deletes
 * meanwhile, and unreadable ones such as {@code lost+found}.
 */
final class SyncVisitor extends SimpleFileVisitor<Path> {
  /**
   * Syncs the parent of {@code path}, unless {@code path} is a mount point. The parent is then no
   * part of the copy, and a file system such as squashfs fails every sync.
   */
  static void syncDirectoryEntry(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null
        && Files.getAttribute(parent, "unix:dev").equals(Files.getAttribute(path, "unix:dev"))) {
      syncIfAccessible(parent);
    }
  }

  private static void syncIfAccessible(Path path) throws IOException {
    try {
      FileSystemDisk.syncMetadata(path);
    } catch (IOException exception) {
      throwIfAccessible(exception);
    }
  }

  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
      throws IOException {
    syncIfAccessible(directory);
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
    // Lock files are empty. Closing any descriptor of one would release this process's lock.
    if (attributes.isRegularFile() && attributes.size() > 0) {
      syncIfAccessible(file);
    }
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFileFailed(Path file, IOException exception) throws IOException {
    throwIfAccessible(exception);
    return FileVisitResult.CONTINUE;
  }

  private static void throwIfAccessible(IOException exception) throws IOException {
    if (!(exception instanceof NoSuchFileException
        || exception instanceof AccessDeniedException
        || exception instanceof FileSystemLoopException)) {
      throw exception;
    }
  }
}
