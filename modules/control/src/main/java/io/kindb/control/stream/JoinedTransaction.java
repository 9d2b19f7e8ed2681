package io.kindb.control.stream;

import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.ChangeSpool.Extent;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.control.stream.JoinPlanner.Range;
import io.kindb.control.stream.ReferenceOrder.ChangedKeys;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive transactions that are sent as one, in an order that keeps foreign keys valid. Its
 * memory does not depend on its size: the rows stay in their spool, and workers sort their extents
 * in a temporary file.
 *
 * <p>The <i>tail</i> has the changes that give up a key of a referenced table, and what depends on
 * them. Only it is sorted. All other changes form the <i>head</i>, which precedes it. Once a
 * client's change is in the tail, so are those of all later clients, which thus keep their order.
 */
final class JoinedTransaction {
  private static final int MAX_BATCH_COUNT = 2_048;
  private static final int EXTENT_WORD_COUNT = 3;

  /** The length of an extent whose offset is an index of {@link #barriers}. */
  private static final int BARRIER_LENGTH = -1;

  /** A TRUNCATE, or without tables a rewrite. No change of the same table moves across it. */
  private record Barrier(long beginLsn, List<TableSchema> truncatedTables) {}

  /** The changes of a table in the tail, from its last barrier there on. */
  private record TableTail(int barrierIndex, IntList indexes) {}

  /** The extents of the next part, and the barrier that precedes them. */
  private record PartPlan(@Nullable Barrier barrier, List<Extent> extents, boolean isContinued) {}

  private final EventLoop loop;
  private final ChangeSpool spool;
  private final TemporaryFile file;
  private final Range range;
  private final JoinedTables tables = new JoinedTables();
  private final List<Barrier> barriers = new ArrayList<>(0);

  /** The additions that a worker has yet to make, and the size of the rows that they retain. */
  private final List<Runnable> batch = new ArrayList<>();

  private long batchBytes;

  // Only workers use these.

  private final PagedLists lists;
  private final IntList headExtents;
  private final IntList tailExtents;
  private final ReferenceOrder tailOrder;
  private final Map<Integer, TableTail> tailsByOid = new HashMap<>();
  private boolean tailHasClientChange;
  private int sentWordCount;

  JoinedTransaction(EventLoop loop, ChangeSpool spool, TemporaryFile file, Range range) {
    this.loop = loop;
    this.spool = spool;
    this.file = file;
    this.range = range;
    lists = new PagedLists(file);
    headExtents = lists.createList();
    tailExtents = lists.createList();
    tailOrder = new ReferenceOrder(lists::createList);
  }

  /** Fails with SQLSTATE 0A000 if a subscriber would need DDL within the transaction. */
  Promise<Unit> addPart(ChangeSpool.Part part) {
    List<TableSchema> truncatedTables = part.truncatedTables();
    if (!truncatedTables.isEmpty()) {
      truncatedTables.forEach(tables::addTruncation);
      submitBarrier(new Barrier(part.source().beginLsn(), truncatedTables), truncatedTables);
    }
    return Slices.forEach(loop, part.entries(), this::submitChange)
        .then(
            _ ->
                batch.size() < MAX_BATCH_COUNT && batchBytes < ChangeSpool.MAX_PART_BYTES
                    ? Promise.done()
                    : file.executeOnWorker(this::applyBatch));
  }

  /**
   * Passes the transaction to {@code consumer} in parts, with the commit time {@code timestamp}.
   */
  Promise<Unit> sendParts(long timestamp, Function<DecodedTransaction, Promise<Unit>> consumer) {
    return file.executeOnWorker(this::appendSortedTail)
        .then(
            _ ->
                Promise.repeatWhile(
                    () ->
                        file.executeOnWorker(this::planPart)
                            .then(plan -> sendPart(plan, timestamp, consumer))));
  }

  void close() {
    file.close();
  }

  private void submitBarrier(Barrier barrier, List<TableSchema> barrierTables) {
    var extent = new Extent(barriers.size(), BARRIER_LENGTH);
    barriers.add(barrier);
    List<Integer> oids = barrierTables.stream().map(table -> table.getTable().getOid()).toList();
    batch.add(() -> addBarrier(extent, oids));
  }

  private void submitChange(ChangeSpool.Entry entry) {
    Change change = entry.change();
    if (tables.addChange(change)) {
      submitBarrier(new Barrier(range.beginLsn(), List.of()), List.of(change.table()));
    }
    ChangedKeys keys = ChangedKeys.computeKeys(change);
    batch.add(() -> addChange(entry, keys));
    batchBytes += entry.extent().length();
  }

  private Unit applyBatch() {
    batch.forEach(Runnable::run);
    batch.clear();
    batchBytes = 0;
    return Unit.VALUE;
  }

  private void addBarrier(Extent extent, List<Integer> oids) {
    if (!tailHasClientChange && oids.stream().noneMatch(tailsByOid::containsKey)) {
      appendExtent(headExtents, extent);
      return;
    }
    tailHasClientChange = true;
    appendExtent(tailExtents, extent);
    int index = tailOrder.addBarrier();
    for (int oid : oids) {
      TableTail earlier = tailsByOid.put(oid, new TableTail(index, lists.createList()));
      if (earlier != null) {
        tailOrder.addDependency(index, earlier.barrierIndex);
        earlier.indexes.forEach((int earlierIndex) -> tailOrder.addDependency(index, earlierIndex));
      }
    }
  }

  private void addChange(ChangeSpool.Entry entry, ChangedKeys keys) {
    TableSchema table = entry.change().table();
    int oid = table.getTable().getOid();
    TableTail tail = tailsByOid.get(oid);
    boolean startsInTail =
        (entry.isFromClient() && tailHasClientChange)
            || (!keys.releasedKeys().isEmpty() && !table.getChildEdges().isEmpty())
            || (tail != null && tail.barrierIndex != ReferenceOrder.NONE);
    if (!startsInTail && tailOrder.isIndependent(keys)) {
      appendExtent(headExtents, entry.extent());
      return;
    }
    if (tail == null) {
      tail = new TableTail(ReferenceOrder.NONE, lists.createList());
      tailsByOid.put(oid, tail);
    }
    tailHasClientChange |= entry.isFromClient();
    appendExtent(tailExtents, entry.extent());
    // The order of the changes is valid, so each is a step of its own.
    int index = tailOrder.addChange(keys);
    tailOrder.finishStep();
    tailOrder.addDependency(index, tail.barrierIndex);
    tail.indexes.add(index);
  }

  private Unit appendSortedTail() {
    applyBatch();
    tailOrder
        .sortIndexes()
        .forEach(
            (int index) ->
                appendExtent(headExtents, getExtent(tailExtents, index * EXTENT_WORD_COUNT)));
    return Unit.VALUE;
  }

  private PartPlan planPart() {
    Barrier barrier = null;
    var extents = new ArrayList<Extent>();
    long partBytes = 0;
    while (sentWordCount < headExtents.size() && partBytes < ChangeSpool.MAX_PART_BYTES) {
      Extent extent = getExtent(headExtents, sentWordCount);
      if (extent.length() != BARRIER_LENGTH) {
        extents.add(extent);
        partBytes += extent.length();
      } else if (barrier == null && extents.isEmpty()) {
        barrier = barriers.get((int) extent.offset());
      } else {
        break;
      }
      sentWordCount += EXTENT_WORD_COUNT;
    }
    return new PartPlan(barrier, extents, sentWordCount < headExtents.size());
  }

  /** Yields whether another part follows. */
  private Promise<Boolean> sendPart(
      PartPlan plan, long timestamp, Function<DecodedTransaction, Promise<Unit>> consumer) {
    Barrier barrier =
        plan.barrier != null ? plan.barrier : new Barrier(range.beginLsn(), List.of());
    var source = new LoggedTransaction(timestamp, barrier.beginLsn, range.commitLsn(), List.of());
    return spool
        .readChanges(plan.extents)
        .then(
            changes ->
                consumer.apply(
                    new DecodedTransaction(
                        source,
                        barrier.truncatedTables,
                        changes.stream().map(tables::applyLastNames).toList(),
                        plan.isContinued)))
        .map(_ -> plan.isContinued);
  }

  private static void appendExtent(IntList words, Extent extent) {
    words.add((int) (extent.offset() >>> Integer.SIZE));
    words.add((int) extent.offset());
    words.add(extent.length());
  }

  private static Extent getExtent(IntList words, int wordIndex) {
    return new Extent(HashIndex.getLong(words, wordIndex), words.getInt(wordIndex + 2));
  }
}
