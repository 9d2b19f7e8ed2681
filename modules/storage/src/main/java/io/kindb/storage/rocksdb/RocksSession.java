package io.kindb.storage.rocksdb;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.DiskReader;
import io.kindb.storage.DiskSession;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSnapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One loop's session. A read that may depend on a pending batch submits that batch first. */
final class RocksSession implements DiskSession {
  private static final long BACKLOG_POLL_MILLIS = 10;

  private final EventLoop loop;
  private final OpenDatabase opened;
  private final LoopReader databaseReader;
  private final DiskReader reader;
  private final RocksLoader loader;
  private final GroupBatches batches;

  RocksSession(EventLoop loop, OpenDatabase opened, long batchBytes) {
    this.loop = loop;
    this.opened = opened;
    var batchWriter =
        new BatchWriter(loop::executeBlocking, opened.memtableWriter(), batchBytes / 2);
    batches = new GroupBatches(opened.memtableWriter(), batchWriter, batchBytes);
    var blockingReader = new BlockingReader(opened.database(), opened.prefixLimit());
    databaseReader = new LoopReader(loop, blockingReader);
    reader = opened.tableTracker().createReader(databaseReader);
    loader = new RocksLoader(blockingReader, opened.tableTracker());
  }

  @Override
  public byte @Nullable [] get(byte[] key, boolean mayBlock) {
    submitKey(key);
    return reader.get(key, mayBlock);
  }

  @Override
  public boolean scan(
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      boolean mayBlock,
      StorageReader.Visitor visitor) {
    submitRange(startKey, endKey);
    return reader.scan(startKey, endKey, descending, mayBlock, visitor);
  }

  @Override
  public Loader getLoader() {
    return loader;
  }

  @Override
  public long estimateGroupBytes(int groupId) {
    return SpaceManager.estimateGroupBytes(opened.database(), groupId);
  }

  @Override
  public void submitKey(byte[] key) {
    batches.submitPrefix(key, key.length);
  }

  @Override
  public void submitRange(byte[] startKey, byte[] endKey) {
    int sharedLength = Storage.computeSharedLength(startKey, endKey);
    if (sharedLength < Storage.FILTER_PREFIX_LENGTH) {
      batches.submitRange(startKey, endKey);
    } else {
      batches.submitPrefix(startKey, sharedLength);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    opened.prefixLimit().observeKey(key);
    batches.addPut(key, value);
  }

  @Override
  public void delete(byte[] key) {
    batches.addDelete(key);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      batches.deleteRange(PrefixLimit.excludeMarker(startKey), endKey);
    }
  }

  @Override
  public void submit() {
    batches.submitAll();
  }

  @Override
  public void submitGroup(int groupId) {
    batches.submitGroup(groupId);
  }

  @Override
  public Promise<Unit> awaitWriteCapacity() {
    return Promise.repeatWhile(
        () ->
            WriteBacklog.isExcessive(opened.database())
                ? loop.sleep(BACKLOG_POLL_MILLIS).map(_ -> true)
                : Promise.of(false));
  }

  @Override
  public GroupLoader openGroupLoader(int groupId) {
    submitGroup(groupId);
    return new SstLoader(opened);
  }

  @Override
  public StorageSnapshot createSnapshot(int groupId) {
    submitGroup(groupId);
    return new RocksSnapshot(opened.database(), opened.options(), opened.prefixLimit());
  }

  void close() {
    databaseReader.close();
    loader.close();
    batches.close();
  }
}
