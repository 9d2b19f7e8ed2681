package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Keys;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.StatementSettings;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Finds the descendants of one row, so that a single commit can delete them all.
 *
 * <p>The search follows entries, reads no row and confirms no leader, so its result may be wrong in
 * any way. The commit's conditions verify it: each row still holds the reference through which it
 * was first found (I1, I8), and no row has another entry below it.
 *
 * <p>A level of the search takes one round trip, where a level of steps takes two and a sync of the
 * log. So the limits grow with the depth, and a long chain is deleted this way too.
 */
public final class DeleteTree {
  private static final int MAX_PARTITION_COUNT = 2_048;

  /** Each level beyond this depth raises the limits on entries, partitions and time. */
  private static final int BASE_DEPTH = 8;

  private static final int ENTRIES_PER_EXTRA_LEVEL = 8;
  private static final long MILLIS_PER_EXTRA_LEVEL = 100;

  /** The commit is built in one task of the event loop. */
  private static final int MAX_DEEP_ENTRY_COUNT = 1 << 18;

  private static final int MIN_REQUEST_LIMIT = 32;

  /** One partition may hold this many times its even share of a level. */
  private static final int MAX_SKEW = 4;

  private static final long TIMEOUT_MILLIS = 1_000;
  private static final long AVAILABILITY_POLL_MILLIS = 100;

  /** The search takes at most this fraction of a limited wait, so that the delete commits in it. */
  private static final int WAIT_DIVISOR = 4;

  /** Bounds the time for which one task of the event loop builds or checks the conditions. */
  private static final int MAX_RANGES_PER_ENTRY = 8;

  /** With its condition, its write and its share of the lists. Keys count in addition. */
  private static final int HEAP_BYTES_PER_ENTRY = 300;

  private static final int HEAP_BYTES_PER_RANGE = 150;

  /** A key is held as a row's or an entry's key, as a prefix, and encoded in the commit. */
  private static final int KEY_COPY_COUNT = 3;

  /** The entries under one row, on one edge. */
  private record ChildRange(Edge edge, byte[] prefix, List<byte[]> entryKeys) {}

  private final Gateway gateway;
  private final byte[] rootKey;
  private final int baseEntryCount;
  private final long startMillis;
  private final long maxSearchMillis;
  private final Cancellation cancellation;

  /** For each row, the entries that lead to it, starting with the one that found it. */
  private final Map<byte[], List<byte[]>> entryKeysByRowKey = KeyMap.createMap();

  private final IntSet partitionIds = new IntOpenHashSet();
  private final List<ChildRange> ranges = new ArrayList<>();
  private final MemoryReservation reservation;
  private long heapBytes;
  private int listedRangeCount;
  private int entryCount;
  private int depth;
  private boolean abandoned;
  private boolean hasBlockingEntry;

  /** {@code baseEntryCount} limits the entries of a tree of up to {@link #BASE_DEPTH} levels. */
  public DeleteTree(
      Gateway gateway,
      TableSchema table,
      byte[] rootKey,
      int baseEntryCount,
      StatementSettings settings) {
    this.gateway = gateway;
    this.baseEntryCount = baseEntryCount;
    this.rootKey = rootKey;
    cancellation = settings.cancellation();
    startMillis = gateway.loop().getMonotonicMillis();
    long waitMillis =
        Math.min(
            cancellation.getTimeoutMillis(),
            settings.cascadeWaitMillis() < 0 ? Long.MAX_VALUE : settings.cascadeWaitMillis());
    maxSearchMillis = Math.max(TIMEOUT_MILLIS, waitMillis / WAIT_DIVISOR);
    reservation = gateway.loop().getMemoryBudget().createReservation(MemoryClass.TREE_DELETES);
    addRow(table, rootKey);
  }

  /** Releases the memory of the search and of its commit. */
  public void close() {
    reservation.close();
  }

  /**
   * Returns whether a delete from {@code table} can have grandchildren in other partitions. Any
   * other cascade saves at most one round trip, at twice the log entries.
   */
  public static boolean hasRemoteGrandchildren(TableSchema table) {
    for (Edge edge : table.getChildEdges()) {
      if (edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
        for (Edge nextEdge : edge.getChild().getChildEdges()) {
          if (!edge.isColocated() || !nextEdge.isColocated()) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Yields whether {@link #createRequest} can delete the tree. Fails only if {@code
   * versionConfirmation} does, which a deep search runs once, since it may outlast the catalog
   * version.
   */
  public Promise<Boolean> searchDescendants(Supplier<Promise<Unit>> versionConfirmation) {
    return Promise.repeatWhile(
            () ->
                depth == BASE_DEPTH && hasUnlistedRanges()
                    ? versionConfirmation.get().then(_ -> listNextLevel())
                    : listNextLevel())
        .then(_ -> isDeep() ? awaitPartitions(computeDeadlineMillis()) : Promise.done())
        .map(_ -> !abandoned && addOtherEntries());
  }

  public boolean hasDescendants() {
    return entryCount > 0;
  }

  /** Returns whether the search ended at an entry that probably refuses the delete. */
  public boolean hasBlockingEntry() {
    return hasBlockingEntry;
  }

  /** {@code rootVersion} is that of the row that the statement read, or {@link Condition#ANY}. */
  public CommitRequest createRequest(FenceTag tag, long rootVersion, int roleId) {
    var request = new CommitRequest(tag);

    entryKeysByRowKey.forEach(
        (key, entryKeys) -> {
          boolean isRoot = Arrays.equals(key, rootKey);
          request.addCondition(
              new Condition.RowLive(
                  key,
                  LockMode.EXCLUSIVE,
                  isRoot ? rootVersion : Condition.ANY,
                  Condition.ANY,
                  RowLockMode.DELETE));
          request.addWrite(new Write.DeleteTreeRow(key, isRoot, entryKeys));
          DeleteIntent intent = request.addDeleteIntent(key, /* cascadeId= */ null, roleId);
          (isRoot ? intent.rootKeys() : intent.descendantKeys()).add(key);
        });
    for (ChildRange range : ranges) {
      request.addCondition(new Condition.NoEntries(range.prefix, range.entryKeys));
      range.entryKeys.forEach(entryKey -> request.addWrite(new Write.RemoveEntry(entryKey)));
    }
    return request;
  }

  /**
   * A commit that reaches an unavailable partition would keep the other rows locked. Steps are far
   * slower for a deep tree, so its search waits for such partitions instead.
   */
  private void addRow(TableSchema table, byte[] key) {
    entryKeysByRowKey.put(key, new ArrayList<>(1));
    partitionIds.add(Keys.getPartitionId(key));
    abandoned |=
        partitionIds.size() > MAX_PARTITION_COUNT + getExtraLevelCount()
            || table.getTable().state() != ElementState.PUBLIC
            || (!isDeep() && !gateway.router().isLikelyAvailable(Keys.getPartitionId(key)));
    for (Edge edge : table.getChildEdges()) {
      abandoned |= !isSupported(edge);
      byte[] prefix = Keys.replaceRelation(key, edge.getForeignKey().reverseIndexId());
      ranges.add(new ChildRange(edge, prefix, new ArrayList<>(0)));
      addHeapBytes(HEAP_BYTES_PER_RANGE, prefix);
    }
    abandoned |=
        ranges.size()
            > Math.min(MAX_RANGES_PER_ENTRY * getMaxEntryCount(), 2 * MAX_DEEP_ENTRY_COUNT);
  }

  /** Abandons the tree if one of its partitions still seems unavailable at the deadline. */
  private Promise<Unit> awaitPartitions(long deadlineMillis) {
    return Promise.repeatWhile(
        () -> {
          List<Integer> unavailableIds =
              partitionIds
                  .intStream()
                  .filter(id -> !gateway.router().isLikelyAvailable(id))
                  .sorted()
                  .boxed()
                  .toList();
          if (abandoned || unavailableIds.isEmpty() || !checkDeadline(deadlineMillis)) {
            return Promise.of(false);
          }
          // Only a response clears the router's suspicion.
          return Promise.all(
                  unavailableIds.stream()
                      .map(id -> listEntries(id, List.of(), /* limit= */ 1, deadlineMillis))
                      .toList())
              .then(_ -> gateway.loop().sleep(AVAILABILITY_POLL_MILLIS))
              .map(_ -> true);
        });
  }

  /** Returns whether the search continues, which it does not after a cancel or the deadline. */
  private boolean checkDeadline(long deadlineMillis) {
    abandoned |=
        cancellation.isCancelled() || gateway.loop().getMonotonicMillis() >= deadlineMillis;
    return !abandoned;
  }

  private boolean isDeep() {
    return depth > BASE_DEPTH;
  }

  private boolean hasUnlistedRanges() {
    return !abandoned && listedRangeCount < ranges.size();
  }

  private int getExtraLevelCount() {
    return Math.max(0, depth - BASE_DEPTH);
  }

  private int getMaxEntryCount() {
    return Math.min(
        MAX_DEEP_ENTRY_COUNT, baseEntryCount + ENTRIES_PER_EXTRA_LEVEL * getExtraLevelCount());
  }

  /** Only a deep search has the time to outlast a change of leader. */
  private long computeDeadlineMillis() {
    long searchMillis = TIMEOUT_MILLIS + MILLIS_PER_EXTRA_LEVEL * getExtraLevelCount();
    return Math.min(
        gateway.loop().getMonotonicMillis() + PartitionRouter.REQUEST_TIMEOUT_MILLIS,
        startMillis + Math.min(searchMillis, maxSearchMillis));
  }

  private void addHeapBytes(int overheadBytes, byte[] key) {
    heapBytes += overheadBytes + (long) KEY_COPY_COUNT * key.length;
    abandoned = abandoned || !reservation.tryResize(heapBytes);
  }

  /** The edge's entries follow from the parent's primary key, and stand for this edge alone. */
  private static boolean isSupported(Edge edge) {
    ForeignKey foreignKey = edge.getForeignKey();
    for (Edge other : edge.getChild().getParentEdges()) {
      if (!other.equals(edge) && other.getReverseIndex().equals(edge.getReverseIndex())) {
        return false;
      }
    }
    return foreignKey.referencesPrimaryKey()
        && foreignKey.state() == ForeignKey.State.PUBLIC
        && foreignKey.previousBehavior() == null
        && edge.getOlderTwins().isEmpty()
        && !edge.mayViolateCheck();
  }

  /** Yields whether a level was listed. */
  private Promise<Boolean> listNextLevel() {
    if (!hasUnlistedRanges()) {
      return Promise.of(false);
    }
    depth++;
    long deadlineMillis = computeDeadlineMillis();
    if (!checkDeadline(deadlineMillis)) {
      return Promise.of(false);
    }
    var rangesByPartitionId = new TreeMap<Integer, List<ChildRange>>();
    for (ChildRange range : ranges.subList(listedRangeCount, ranges.size())) {
      rangesByPartitionId
          .computeIfAbsent(Keys.getPartitionId(range.prefix), _ -> new ArrayList<>())
          .add(range);
    }
    listedRangeCount = ranges.size();
    int remainingCount = getMaxEntryCount() - entryCount;
    int limit =
        Math.min(
            remainingCount + 1,
            Math.max(MIN_REQUEST_LIMIT, MAX_SKEW * remainingCount / rangesByPartitionId.size()));
    var responses = new ArrayList<Promise<Boolean>>(rangesByPartitionId.size());
    rangesByPartitionId.forEach(
        (partitionId, batch) ->
            responses.add(listEntries(partitionId, batch, limit, deadlineMillis)));
    return Promise.all(responses).map(_ -> true);
  }

  private Promise<Boolean> listEntries(
      int partitionId, List<ChildRange> batch, int limit, long deadlineMillis) {
    var request =
        new PartitionRequest.ListChildEntries(
            batch.stream().map(ChildRange::prefix).toList(), limit);
    return gateway
        .router()
        .send(partitionId, request, deadlineMillis)
        .reportDefect(gateway.loop(), "the search for the descendants of a row")
        .map(response -> addEntries(batch, response))
        .recover(_ -> Promise.of(false))
        .map(isAdded -> abandoned |= !isAdded);
  }

  /** Returns false if the tree cannot be deleted in one commit. */
  private boolean addEntries(List<ChildRange> batch, PartitionResponse.ChildEntries response) {
    if (abandoned || response.entryKeysByPrefix().size() < batch.size()) {
      return false;
    }
    for (int index = 0; index < batch.size(); index++) {
      ChildRange range = batch.get(index);
      for (byte[] entryKey : response.entryKeysByPrefix().get(index)) {
        entryCount += Math.ceilDiv(entryKey.length, Keys.MAX_SHORT_KEY_LENGTH);
        hasBlockingEntry |= !range.edge.getDeleteBehavior().changesChildren();
        addHeapBytes(HEAP_BYTES_PER_ENTRY, entryKey);
        if (abandoned || entryCount > getMaxEntryCount() || hasBlockingEntry) {
          return false;
        }
        range.entryKeys.add(entryKey);
        if (range.edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
          addChild(range.edge.getChild(), entryKey);
        }
      }
    }
    return true;
  }

  private void addChild(TableSchema table, byte[] entryKey) {
    byte[] rowKey = Keys.getRowKey(entryKey, table.getId());
    if (!entryKeysByRowKey.containsKey(rowKey)) {
      addRow(table, rowKey);
    }
    requireNonNull(entryKeysByRowKey.get(rowKey)).add(entryKey);
  }

  /** Adds the entries of SET NULL edges. Returns false if one leads out of the tree. */
  private boolean addOtherEntries() {
    for (ChildRange range : ranges) {
      if (range.edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
        continue;
      }
      for (byte[] entryKey : range.entryKeys) {
        List<byte[]> rowEntryKeys =
            entryKeysByRowKey.get(Keys.getRowKey(entryKey, range.edge.getChild().getId()));
        if (rowEntryKeys == null) {
          return false;
        }
        rowEntryKeys.add(entryKey);
      }
    }
    return true;
  }
}
