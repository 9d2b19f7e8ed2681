package io.kindb.storage.table;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps the store's current table files open for the {@link TableReader}s. Thread-safe. */
public final class TableSet implements AutoCloseable {
  /**
   * Pinned, so that a newer RocksDB writes files that this package and the previous release can
   * read. Raising it needs a new version of the data directory.
   */
  public static final int FORMAT_VERSION = 7;

  /** Bounds the top-level indexes and the range deletions of a file. */
  private static final int MAX_LAYOUT_BLOCK_BYTES = 1 << 20;

  /** {@code firstKey} and {@code lastKey} are inclusive, and cover the range deletions too. */
  public record FileDescription(
      Path path, long sizeBytes, byte[] firstKey, byte[] lastKey, long minSequence) {}

  private final MetadataCache cache;
  private final int maxOpenFileCount;
  private Map<Path, TableFile> filesByPath = Map.of();
  private volatile TableVersion version = new TableVersion(List.of());

  /**
   * @param cacheBytes the heap for the files' indexes and filters
   */
  public TableSet(long cacheBytes, int maxOpenFileCount) {
    cache = new MetadataCache(cacheBytes);
    this.maxOpenFileCount = RandomReadFile.isSupported() ? maxOpenFileCount : 0;
  }

  /**
   * Blocks to open the new files and to close the obsolete ones. {@code descriptions} are in the
   * order in which RocksDB searches the files.
   */
  public synchronized void replaceFiles(List<FileDescription> descriptions) {
    var obsoleteFiles = new HashMap<>(filesByPath);
    var currentFiles = new HashMap<Path, TableFile>();
    for (FileDescription description : descriptions) {
      currentFiles.compute(description.path, (path, _) -> obsoleteFiles.remove(path));
    }
    var tables = new ArrayList<TableVersion.Table>();
    try (Arena arena = Arena.ofConfined()) {
      var reader = new BlockReader(arena, MAX_LAYOUT_BLOCK_BYTES);
      for (FileDescription description : descriptions) {
        TableFile file =
            currentFiles.computeIfAbsent(
                description.path,
                _ ->
                    currentFiles.size() < maxOpenFileCount
                        ? TableFile.openFile(description, reader, cache)
                        : null);
        tables.add(new TableVersion.Table(file, description.firstKey, description.lastKey));
      }
    }
    filesByPath = currentFiles;
    version = new TableVersion(tables);
    if (!obsoleteFiles.isEmpty()) {
      obsoleteFiles.values().forEach(TableFile::close);
      cache.evictClosedFiles();
    }
  }

  /** Returns the heap that the files' indexes and filters use. */
  public long getCachedBytes() {
    return cache.getUsedBytes();
  }

  TableVersion getVersion() {
    return version;
  }

  /** No reader may be used afterwards. */
  @Override
  public void close() {
    replaceFiles(List.of());
  }
}
