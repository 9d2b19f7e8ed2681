package io.kindb.storage.rocksdb;

import static java.util.Objects.requireNonNull;

import io.kindb.storage.Storage;
import io.kindb.storage.table.TableSet;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/** RocksDB's options for a memory budget, with the native objects that they refer to. */
final class RocksConfiguration implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int TABLE_CACHE_SHARD_BITS = 2;
  private static final int UNLIMITED_COUNT = 1 << 20;
  private static final long UNLIMITED_BYTES = 1L << 60;

  /** The first read after a range deletion costs time linear in the memtable's ranges. */
  private static final int MAX_RANGE_DELETIONS_PER_MEMTABLE = 256;

  /** A seek, and each step of a descending scan, decodes the keys from the last restart point. */
  private static final int KEYS_PER_RESTART_POINT = 8;

  /** Each compaction of level 0 rewrites the whole next level, however small the new files are. */
  private static final int LEVEL_0_FILE_COUNT = 8;

  /**
   * Also limits how much of the next level a file overlaps. A range deletion sends its file down at
   * once, and a small file with the keys of all groups would have the whole store rewritten.
   */
  private static final long MIN_COMPACTION_LIMIT_BYTES = 256 * MIB;

  /**
   * Erases all cached blocks of a file that a compaction has deleted. Otherwise they stay until the
   * cache is full, which takes hours under a moderate load. See
   * journal/bugs/resident-memory-kept-growing.md.
   */
  private static final int UNCACHE_AGGRESSIVENESS = 10_000;

  private final Filter filter = new BloomFilter(10);
  private final Cache cache;
  private final Options options;
  private final SstFileManager fileManager = createFileManager();

  RocksConfiguration(StorageMemory memory, int backgroundThreadCount) {
    long memtableBytes = memory.getMemtableBytes();
    cache =
        new HyperClockCache(
            memory.getBlockCacheBytes(),
            /* estimatedEntryCharge= */ 0,
            /* numShardBits= */ -1,
            /* strictCapacityLimit= */ false);
    options = createOptions();
    options
        .setCreateIfMissing(true)
        .setSstFileManager(fileManager)
        .setTableFormatConfig(createTableConfiguration())
        .useFixedLengthPrefixExtractor(Storage.FILTER_PREFIX_LENGTH)
        .setWriteBufferSize(memtableBytes)
        // Each insert pays a cache miss for this filter, and only misses of the memory tier gain.
        .setMemtablePrefixBloomSizeRatio(0.01)
        .setMemtableMaxRangeDeletions(MAX_RANGE_DELETIONS_PER_MEMTABLE)
        .setLevel0FileNumCompactionTrigger(LEVEL_0_FILE_COUNT)
        .setMaxBytesForLevelBase(Math.max(64 * MIB, LEVEL_0_FILE_COUNT * memtableBytes))
        .setMaxCompactionBytes(Math.max(MIN_COMPACTION_LIMIT_BYTES, 4 * memtableBytes))
        .setCompressionPerLevel(
            List.of(
                CompressionType.NO_COMPRESSION,
                CompressionType.NO_COMPRESSION,
                CompressionType.LZ4_COMPRESSION))
        .setMaxBackgroundJobs(backgroundThreadCount)
        .setBytesPerSync(MIB)
        .setMaxLogFileSize(8 * MIB)
        .setKeepLogFileNum(3);
    // A stall would block an event loop, so WriteBacklog enforces these limits on the log instead.
    // RocksDB writes its informational messages from the thread that fills a memtable.
    options
        .setMaxWriteBufferNumber(UNLIMITED_COUNT)
        .setLevel0SlowdownWritesTrigger(UNLIMITED_COUNT)
        .setLevel0StopWritesTrigger(UNLIMITED_COUNT)
        .setSoftPendingCompactionBytesLimit(UNLIMITED_BYTES)
        .setHardPendingCompactionBytesLimit(UNLIMITED_BYTES)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setAvoidUnnecessaryBlockingIO(true);
    // Each key is written by one loop, so no order is needed between the batches of two loops.
    options.setUnorderedWrite(true);
  }

  /** A cache-only read of a closed file is a miss. {@link Integer#MAX_VALUE} means no limit. */
  void limitOpenFiles(int maxCount) {
    if (maxCount != Integer.MAX_VALUE) {
      options.setMaxOpenFiles(maxCount).setTableCacheNumshardbits(TABLE_CACHE_SHARD_BITS);
    }
  }

  Options getOptions() {
    return options;
  }

  SstFileManager getFileManager() {
    return fileManager;
  }

  @Override
  public void close() {
    options.close();
    fileManager.close();
    cache.close();
    filter.close();
  }

  /**
   * Filters and indexes are partitioned into blocks. Whole ones take megabytes for each file, and
   * once they exceed the cache, each miss reads that much. {@link TableSet} relies on these
   * options.
   */
  private BlockBasedTableConfig createTableConfiguration() {
    return new BlockBasedTableConfig()
        .setFormatVersion(TableSet.FORMAT_VERSION)
        .setChecksumType(ChecksumType.kXXH3)
        .setBlockCache(cache)
        .setBlockRestartInterval(KEYS_PER_RESTART_POINT)
        .setFilterPolicy(filter)
        .setWholeKeyFiltering(true)
        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  /** The Java API has no setter for {@code uncache_aggressiveness}. */
  private static Options createOptions() {
    var properties = new Properties();
    properties.setProperty("uncache_aggressiveness", Integer.toString(UNCACHE_AGGRESSIVENESS));
    try (var databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions =
            requireNonNull(
                ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties),
                () -> "RocksDB rejects properties=" + properties)) {
      return new Options(databaseOptions, familyOptions);
    }
  }

  private static SstFileManager createFileManager() {
    try {
      return new SstFileManager(Env.getDefault());
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    }
  }
}
