package io.kindb.partition.protocol;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowProjection;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the first keys of one range in all the partitions that one event loop is presumed to lead,
 * and yields them merged. It is a {@link ReadBatch} in short form, with the same rules, except that
 * a scan at a global snapshot briefly waits for prepared writes.
 *
 * @param scan the request for each partition, apart from the partition id in its keys
 * @param limit the most keys in the answer
 * @param projection if not null, the answer has at most one item, the result for all rows read
 * @param followedTerms for each partition, as in {@link ReadBatch.Item}
 * @param allowsPartialAnswer whether the page may omit the partitions that the answer lists
 */
public record MergedScan(
    PartitionRequest.Scan scan,
    int limit,
    @Nullable RowProjection projection,
    int[] partitionIds,
    long[] followedTerms,
    @Since(5) boolean allowsPartialAnswer) {
  /** The service that carries merged scans. Its shard is the id of one of the partitions. */
  public static final Service<MergedScan, Answer> SERVICE =
      new Service<>(22, RecordCodec.create(MergedScan.class), RecordCodec.create(Answer.class));

  /**
   * {@code page} is null unless every partition but {@code omittedIds} has answered with a page.
   *
   * @param barrierDebtMillis if the scan closes a barrier, the highest {@link
   *     PartitionResponse.BarrierDebt} of the partitions' global barriers
   */
  public record Answer(
      int loopCount,
      @Nullable Page page,
      @Since(5) List<Integer> omittedIds,
      @Since(6) long barrierDebtMillis) {
    public static Answer omitAll(List<Integer> partitionIds) {
      return new Answer(/* loopCount= */ 0, null, partitionIds, /* barrierDebtMillis= */ 0);
    }
  }

  private record Item(byte[] key, byte @Nullable [] value) {}

  public boolean hasNoUncertaintyInterval() {
    return scan.time() instanceof ReadTime.Snapshot time
        && time.observedClock() == ReadTime.Snapshot.NO_UNCERTAINTY;
  }

  public ReadBatch createBatch() {
    var items = new ArrayList<ReadBatch.Item>(partitionIds.length);
    for (int index = 0; index < partitionIds.length; index++) {
      int partitionId = partitionIds[index];
      items.add(
          new ReadBatch.Item(partitionId, followedTerms[index], scan.withPartition(partitionId)));
    }
    return new ReadBatch(items, List.of(), /* isConfirmedBySender= */ false);
  }

  /** {@code responses} are those to {@link #createBatch}. */
  public Answer createAnswer(
      int loopCount, List<@Nullable PartitionResponse> responses, long barrierDebtMillis) {
    var includedResponses = new ArrayList<@Nullable PartitionResponse>(responses.size());
    var omittedIds = new ArrayList<Integer>(0);
    for (int index = 0; index < responses.size(); index++) {
      if (allowsPartialAnswer && !(responses.get(index) instanceof Page)) {
        omittedIds.add(partitionIds[index]);
      } else {
        includedResponses.add(responses.get(index));
      }
    }
    return new Answer(
        loopCount,
        includedResponses.isEmpty() ? null : combinePages(includedResponses),
        omittedIds,
        barrierDebtMillis);
  }

  private @Nullable Page combinePages(List<@Nullable PartitionResponse> responses) {
    if (projection == null) {
      return mergePages(responses, scan.descending(), limit);
    }
    var keys = new ArrayList<byte[]>();
    var values = new ArrayList<byte @Nullable []>();
    boolean hasMore = false;
    for (PartitionResponse response : responses) {
      if (!(response instanceof Page page) || page.values().stream().anyMatch(Objects::isNull)) {
        return null;
      }
      keys.addAll(page.keys());
      values.addAll(page.values());
      hasMore |= page.hasMore();
    }
    return new Page(0, 0, keys, values, hasMore).projectRows(projection);
  }

  /**
   * Merges pages of different partitions into one of at most {@code limit} keys, which ends where
   * the first unfinished page does, and has their highest timestamp. Returns null unless all {@code
   * responses} are pages.
   */
  public static @Nullable Page mergePages(
      List<? extends @Nullable PartitionResponse> responses, boolean descending, int limit) {
    Comparator<byte[]> order = descending ? Keys.LOGICAL_ORDER.reversed() : Keys.LOGICAL_ORDER;
    var pages = new ArrayList<Page>(responses.size());
    byte[] lastKey = null;
    for (PartitionResponse response : responses) {
      if (!(response instanceof Page page)) {
        return null;
      }
      pages.add(page);
      if (page.hasMore()
          && (lastKey == null || order.compare(page.keys().getLast(), lastKey) < 0)) {
        lastKey = page.keys().getLast();
      }
    }
    var items = new ArrayList<Item>();
    for (Page page : pages) {
      for (int index = 0; index < page.keys().size(); index++) {
        byte[] key = page.keys().get(index);
        if (lastKey != null && order.compare(key, lastKey) > 0) {
          break;
        }
        items.add(new Item(key, page.values().get(index)));
      }
      // Once the limit is exceeded, its last key excludes most of the later pages unsorted.
      if (items.size() > 2 * limit) {
        items.sort(Comparator.comparing(Item::key, order));
        items.subList(limit, items.size()).clear();
        lastKey = items.getLast().key;
      }
    }
    items.sort(Comparator.comparing(Item::key, order));
    var keys = new ArrayList<byte[]>();
    var values = new ArrayList<byte @Nullable []>();
    for (Item item : items.subList(0, Math.min(limit, items.size()))) {
      keys.add(item.key);
      values.add(item.value);
    }
    return new Page(
        pages.stream().mapToLong(Page::timestamp).max().orElseThrow(),
        0,
        keys,
        values,
        lastKey != null || limit < items.size());
  }
}
