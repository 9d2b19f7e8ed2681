package io.kindb.storage.rocksdb;

import io.kindb.runtime.CorruptDataException;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSize;
import io.kindb.storage.memory.TieredSession;
import io.kindb.storage.table.TableSet;
import io.kindb.storage.table.UnflushedWrites;
import java.io.IOError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * A {@link Storage} on RocksDB. A failed read or write is thrown as an {@link IOError}, which no
 * promise absorbs, so the node stops instead of continuing with an incomplete state.
 */
public final class RocksStorage implements Storage {
  private record LoopSession(RocksSession store, TieredSession tiered) {}

  /** Bounds the time for which an event loop submits all of its batches. */
  private static final long MAX_SESSION_BATCH_BYTES = 4 << 20;

  /** A check takes RocksDB's mutex three times, which costs as much as a small sync of the log. */
  private static final long BACKLOG_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int READ_ONLY_OPEN_FILE_COUNT = 64;
  private static final int CACHE_LINE_BYTES = 64;
  private static final String CURRENT_FILE_NAME = "CURRENT";

  /** The reads from the disk that all loops together run at once, apart from bulk work. */
  private static final int MAX_LOAD_COUNT = 24;

  /**
   * RocksDB gives the formats of its later versions the same status code as damaged files. Only a
   * record of the manifest has passed a checksum before its format is examined.
   */
  private static final Pattern UNKNOWN_FORMAT_MESSAGE = Pattern.compile("(?i)\\bunknown tag\\b");

  private final RocksConfiguration configuration;
  private final RocksDB database;
  private final OpenDatabase opened;
  private final SpaceManager spaceManager;
  private final long sessionTierBytes;
  private final int loopCount;
  private final Arena tierArena = Arena.ofShared();
  private final Map<Integer, LoopSession> sessionsByLoopIndex = new ConcurrentHashMap<>();
  private volatile long backlogCheckNanos = System.nanoTime();
  private @Nullable TableFilePrefetcher prefetcher;

  private RocksStorage(
      RocksConfiguration configuration,
      RocksDB database,
      TableTracker tableTracker,
      long tierBytes,
      int loopCount)
      throws RocksDBException {
    this.sessionTierBytes = tierBytes / loopCount;
    this.loopCount = loopCount;
    this.configuration = configuration;
    this.database = database;
    this.opened =
        new OpenDatabase(
            database,
            configuration.getOptions(),
            new PrefixLimit(database),
            tableTracker,
            tableTracker.createWriter(database));
    this.spaceManager = new SpaceManager(database, configuration.getFileManager());
    SstLoader.deleteUnfinishedFiles(database);
    tableTracker.startTracking(database);
  }

  /** Opens a store that keeps all its files open. */
  public static RocksStorage open(Path directory, StorageMemory memory, int loopCount) {
    return open(directory, memory, loopCount, Integer.MAX_VALUE);
  }

  /**
   * Opens the store in {@code directory}, creating it if it is absent.
   *
   * @param maxOpenFileCount the files that stay open between reads, or {@link Integer#MAX_VALUE}
   * @throws CorruptDataException if the files are damaged
   * @throws UnknownFormatException if a later version of RocksDB wrote them
   */
  public static RocksStorage open(
      Path directory, StorageMemory memory, int loopCount, int maxOpenFileCount) {
    boolean isNew = !hasDatabase(directory);
    loadNativeLibrary(directory);
    var configuration = new RocksConfiguration(memory, Math.max(2, loopCount));
    // RocksDB and the table set each have their own descriptor of a file.
    int fileCountLimit =
        maxOpenFileCount == Integer.MAX_VALUE ? maxOpenFileCount : maxOpenFileCount / 2;
    configuration.limitOpenFiles(fileCountLimit);
    var tableTracker =
        new TableTracker(
            new TableSet(memory.getMetadataCacheBytes(), fileCountLimit),
            new UnflushedWrites(memory.getWriteFilterBytes()));
    configuration.getOptions().setCreateIfMissing(isNew).setListeners(List.of(tableTracker));
    try {
      return new RocksStorage(
          configuration,
          RocksDB.open(configuration.getOptions(), directory.toString()),
          tableTracker,
          memory.getTierBytes(),
          loopCount);
    } catch (RocksDBException exception) {
      tableTracker.stopTracking();
      tableTracker.close();
      configuration.close();
      throw createOpenFailure(directory, exception);
    }
  }

  /**
   * Returns the value of {@code key}, or null if the key or the store is absent. It changes no
   * file, whereas {@link #open} deletes the table files that a truncated manifest omits. Throws as
   * {@link #open} does.
   */
  public static byte @Nullable [] readValue(Path directory, byte[] key) {
    if (!hasDatabase(directory)) {
      return null;
    }
    loadNativeLibrary(directory);
    try (var configuration =
            new RocksConfiguration(new StorageMemory(0, 0), /* backgroundThreadCount= */ 1);
        RocksDB database =
            RocksDB.openReadOnly(
                configuration.getOptions().setMaxOpenFiles(READ_ONLY_OPEN_FILE_COUNT),
                directory.toString())) {
      return database.get(key);
    } catch (RocksDBException exception) {
      throw createOpenFailure(directory, exception);
    }
  }

  /**
   * Reads up to {@code maxBytes} of the table files into the page cache, on a thread of its own.
   * Yields the number of bytes that it has read.
   */
  public Future<Long> startPrefetch(long maxBytes) {
    var started = new TableFilePrefetcher(database, maxBytes);
    prefetcher = started;
    var task = new FutureTask<>(started::readFiles);
    Thread.ofPlatform().name("prefetch").daemon().start(task);
    return task;
  }

  @Override
  public StorageSession getSession(EventLoop loop) {
    return sessionsByLoopIndex.computeIfAbsent(loop.getIndex(), _ -> createSession(loop)).tiered;
  }

  @Override
  public void flush() {
    try (var options = new FlushOptions().setWaitForFlush(true)) {
      database.flush(options);
    } catch (RocksDBException exception) {
      throw createError(exception);
    }
    opened.tableTracker().updateFiles();
  }

  @Override
  public void awaitBacklogReduction() {
    if (System.nanoTime() - backlogCheckNanos >= BACKLOG_CHECK_INTERVAL_NANOS) {
      WriteBacklog.blockWhileCritical(database);
      backlogCheckNanos = System.nanoTime();
    }
  }

  @Override
  public StorageSize measureSize() {
    return spaceManager.measureSize();
  }

  @Override
  public long estimateRangeBytes(byte[] startKey, byte[] endKey) {
    return SpaceManager.estimateRangeBytes(database, startKey, endKey);
  }

  @Override
  public void limitCompactionSpace(long freeBytes) {
    spaceManager.limitCompactionSpace(freeBytes);
  }

  @Override
  public void startFullCompaction(int pauseRatio) {
    spaceManager.startFullCompaction(pauseRatio);
  }

  /** Closes the store. No other thread may be using it. */
  @Override
  public void close() {
    if (prefetcher != null) {
      prefetcher.close();
    }
    sessionsByLoopIndex.values().forEach(session -> session.store.close());
    tierArena.close();
    spaceManager.close();
    opened.memtableWriter().close();
    opened.tableTracker().stopTracking();
    database.close();
    opened.tableTracker().close();
    configuration.close();
  }

  static IOError createError(RocksDBException cause) {
    if (isUnknownFormat(cause)) {
      return new IOError(
          new UnknownFormatException("the store", String.valueOf(cause.getMessage())));
    }
    return new IOError(isCorruption(cause) ? new CorruptDataException(cause.toString()) : cause);
  }

  private LoopSession createSession(EventLoop loop) {
    long batchBytes = Math.min(MAX_SESSION_BATCH_BYTES, sessionTierBytes / 32);
    var store = new RocksSession(loop, opened, batchBytes);
    return new LoopSession(
        store,
        new TieredSession(
            loop,
            store,
            sessionTierBytes,
            sizeBytes -> tierArena.allocate(sizeBytes, CACHE_LINE_BYTES).asByteBuffer(),
            Math.max(1, MAX_LOAD_COUNT / loopCount)));
  }

  /**
   * Throws {@link CorruptDataException} for data files without {@code CURRENT}, which RocksDB would
   * delete when it creates a database.
   */
  private static boolean hasDatabase(Path directory) {
    if (Files.exists(directory.resolve(CURRENT_FILE_NAME))) {
      return true;
    }
    try (DirectoryStream<Path> dataFiles = Files.newDirectoryStream(directory, "*.{sst,log}")) {
      if (dataFiles.iterator().hasNext()) {
        throw new CorruptDataException(directory.resolve(CURRENT_FILE_NAME) + " is missing");
      }
      return false;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot list " + directory + ": " + exception, exception);
    }
  }

  private static RuntimeException createOpenFailure(Path directory, RocksDBException cause) {
    if (isUnknownFormat(cause)) {
      return new UnknownFormatException(directory.toString(), String.valueOf(cause.getMessage()));
    }
    String message = "cannot open the store in " + directory + ": " + cause.getMessage();
    return isCorruption(cause) || isManifestMissing(directory)
        ? new CorruptDataException(message)
        : new UncheckedIOException(message, new IOException(cause));
  }

  private static boolean isUnknownFormat(RocksDBException exception) {
    return isCorruption(exception)
        && UNKNOWN_FORMAT_MESSAGE.matcher(String.valueOf(exception.getMessage())).find();
  }

  /** RocksDB reports this as an I/O error. {@code CURRENT} holds the name of the manifest. */
  private static boolean isManifestMissing(Path directory) {
    Path current = directory.resolve(CURRENT_FILE_NAME);
    try (Stream<Path> files = Files.list(directory)) {
      if (!Files.exists(current)) {
        return false;
      }
      String name = Files.readString(current, StandardCharsets.ISO_8859_1).strip();
      return files.noneMatch(file -> file.getFileName().toString().equals(name));
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + current + ": " + exception, exception);
    }
  }

  private static boolean isCorruption(RocksDBException exception) {
    return exception.getStatus() != null
        && exception.getStatus().getCode() == Status.Code.Corruption;
  }

  /**
   * Loads the library from {@code java.library.path}, or else extracts it under a fixed name. The
   * default, a new temporary file, would be left behind whenever the process is killed.
   */
  private static void loadNativeLibrary(Path directory) {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(Files.createDirectories(directory).toString());
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot extract RocksDB's library to " + directory, exception);
    }
    RocksDB.loadLibrary();
  }
}
