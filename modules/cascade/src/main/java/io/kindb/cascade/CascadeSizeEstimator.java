package io.kindb.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Estimates whether a delete that has not committed would start a large cascade. Level by level, it
 * counts the entries of a sample of the child ranges. It reads no row, so below the deleted rows it
 * follows only references to primary keys.
 */
final class CascadeSizeEstimator {
  private static final int MIN_LARGE_STEP_COUNT = 32_768;

  /** The ranges that are read for each level and foreign key. */
  private static final int SAMPLE_SIZE = 16;

  private static final int PAGE_SIZE = 1_024;
  private static final int MAX_DEPTH = 8;

  /** Once the estimate has run for this long, no read waits for an election. */
  private static final long ELECTION_WAIT_MILLIS = 3_000;

  /** A child range that represents {@code weight} ranges of its level. */
  private record Range(Edge edge, byte[] prefix, double weight) {}

  private final Gateway gateway;
  private final Schema schema;
  private final Map<Integer, List<Range>> nextRangesByForeignKeyId = new TreeMap<>();
  private final long electionDeadlineMillis;
  private double stepCount;

  CascadeSizeEstimator(Gateway gateway, Schema schema) {
    this.gateway = gateway;
    this.schema = schema;
    electionDeadlineMillis = gateway.loop().getMonotonicMillis() + ELECTION_WAIT_MILLIS;
  }

  /**
   * Assumes similar {@code tombstones} in {@code partitionCount} partitions. A range that cannot be
   * read counts as empty, so that an outage does not make a small delete wait for a permit.
   */
  Promise<Boolean> isCascadeLarge(List<Tombstone> tombstones, int partitionCount) {
    for (Tombstone tombstone : tombstones) {
      for (Tombstone.ChildRange range : tombstone.childRanges()) {
        addRange(
            requireNonNull(schema.findEdge(range.foreignKeyId())), range.prefix(), partitionCount);
      }
    }
    return countLevel(1);
  }

  private void addRange(Edge edge, byte[] prefix, double weight) {
    nextRangesByForeignKeyId
        .computeIfAbsent(edge.getForeignKey().id(), _ -> new ArrayList<>())
        .add(new Range(edge, prefix, weight));
  }

  private Promise<Boolean> countLevel(int depth) {
    if (isLarge() || nextRangesByForeignKeyId.isEmpty() || depth > MAX_DEPTH) {
      return Promise.of(isLarge());
    }
    var levelSample = new ArrayList<Range>();
    for (List<Range> ranges : nextRangesByForeignKeyId.values()) {
      List<Range> sample = selectSample(ranges);
      for (Range range : sample) {
        levelSample.add(
            new Range(range.edge, range.prefix, range.weight * ranges.size() / sample.size()));
      }
    }
    nextRangesByForeignKeyId.clear();
    return Promise.all(levelSample.stream().map(range -> countRange(range, range.prefix)).toList())
        .then(_ -> countLevel(depth + 1));
  }

  private Promise<Unit> countRange(Range range, byte[] startKey) {
    int partitionId = Keys.getPartitionId(startKey);
    if (gateway.router().isLeaderMissing(partitionId)) {
      return Promise.done();
    }
    var request =
        new PartitionRequest.ScanEntries(
            new FenceTag(schema.getVersion(), true),
            ReadTime.LATEST,
            startKey,
            Bytes.computePrefixEnd(range.prefix),
            false,
            PAGE_SIZE,
            0);
    return gateway
        .router()
        .interruptOnCancel(
            gateway.router().send(partitionId, request), () -> checkElectionDeadline(partitionId))
        .then(
            response -> {
              if (!(response instanceof PartitionResponse.Page page)) {
                return Promise.done();
              }
              addEntries(range, page.keys());
              return page.hasMore() && !page.keys().isEmpty() && !isLarge()
                  ? countRange(range, Bytes.computeSuccessor(page.keys().getLast()))
                  : Promise.done();
            })
        .reportDefect(gateway.loop(), "the size estimate of a cascade")
        .recover(_ -> Promise.done());
  }

  private void checkElectionDeadline(int partitionId) {
    if (gateway.loop().getMonotonicMillis() >= electionDeadlineMillis
        && gateway.router().isLeaderMissing(partitionId)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "partition %d has no reachable leader".formatted(partitionId));
    }
  }

  private void addEntries(Range range, List<byte[]> entryKeys) {
    stepCount += range.weight * entryKeys.size();
    if (!Step.mayCreateTombstone(range.edge)) {
      return;
    }
    List<byte[]> sample = selectSample(entryKeys);
    for (Edge edge : range.edge.getChild().getChildEdges()) {
      if (edge.getDeleteBehavior().changesChildren()
          && edge.getForeignKey().referencesPrimaryKey()) {
        for (byte[] entryKey : sample) {
          byte[] rowKey = Keys.getRowKey(entryKey, edge.getParent().getId());
          addRange(
              edge,
              Keys.replaceRelation(rowKey, edge.getForeignKey().reverseIndexId()),
              range.weight * entryKeys.size() / sample.size());
        }
      }
    }
  }

  private boolean isLarge() {
    return stepCount >= MIN_LARGE_STEP_COUNT;
  }

  /** Returns evenly spaced elements of {@code items}. */
  private static <T> List<T> selectSample(List<T> items) {
    int sampleSize = Math.min(SAMPLE_SIZE, items.size());
    var sample = new ArrayList<T>(sampleSize);
    for (int index = 0; index < sampleSize; index++) {
      sample.add(items.get(index * items.size() / sampleSize));
    }
    return sample;
  }
}
