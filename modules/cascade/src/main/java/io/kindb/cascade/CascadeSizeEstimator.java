package io.kindb.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.KeySubtree;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.Parallel;
import io.kindb.partition.leader.CascadeExecutor.Estimate;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.PartitionRequest.SampleEntries;
import io.kindb.partition.protocol.PartitionResponse.EntrySample;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Estimates whether a delete that has not committed would start a large cascade. Level by level, it
 * counts the entries of a sample of the child ranges. It reads no row, so below the deleted rows it
 * follows only references to primary keys.
 */
final class CascadeSizeEstimator {
  private static final int MIN_LARGE_STEP_COUNT = 32_768;

  /** An estimate that times out after this many steps counts as large. */
  private static final int MIN_PRESUMED_LARGE_STEP_COUNT = 1_024;

  /** The most ranges that are read for each level and foreign key. */
  private static final int SAMPLE_SIZE = 128;

  /** The reads of a sample return this many entries for each range that it may have. */
  private static final int SAMPLED_ENTRIES_PER_RANGE = 8;

  /** The estimates of one loop, and those of one delete, share this many reads for a level. */
  private static final int SHARED_READ_COUNT = 2_048;

  private static final int PAGE_SIZE = 1_024;
  private static final int MAX_DEPTH = 64;

  /**
   * Once the estimate or the search for a leader has run this long, no read waits for the search.
   */
  private static final long ELECTION_WAIT_MILLIS = 1_500;

  /** The vote of the delete waits for the estimate, with its commit locks. */
  private static final long TIMEOUT_MILLIS = 4_000;

  private static final EntrySample EMPTY_SAMPLE = new EntrySample(0, List.of());

  /** A child range that represents {@code weight} ranges of its level. */
  private record Range(Edge edge, byte[] prefix, double weight) {}

  /** Counts the estimates of one event loop that have unfinished reads. */
  static final class RunningEstimates {
    private int count;
  }

  private final Gateway gateway;
  private final RunningEstimates runningEstimates;
  private final int partitionCount;
  private final Schema schema;
  private final boolean probesLeafPartitions;
  private final Map<Integer, Map<byte[], Range>> nextRangesByForeignKeyId = new TreeMap<>();

  /** A cycle of rows, or a second path to a row, does not count its ranges again. */
  private final Set<byte[]> readPrefixes = new TreeSet<>(Bytes.ORDER);

  private final Set<Integer> leafPartitionIds = new TreeSet<>();
  private final Promise<Estimate> result = new Promise<>();
  private final long electionDeadlineMillis;
  private double stepCount;
  private boolean hasOmittedRanges;
  private boolean reachesUnavailablePartition;

  CascadeSizeEstimator(
      Gateway gateway,
      RunningEstimates runningEstimates,
      Schema schema,
      int partitionCount,
      boolean probesLeafPartitions) {
    this.gateway = gateway;
    this.runningEstimates = runningEstimates;
    this.partitionCount = partitionCount;
    this.schema = schema;
    this.probesLeafPartitions = probesLeafPartitions;
    electionDeadlineMillis = gateway.loop().getMonotonicMillis() + ELECTION_WAIT_MILLIS;
  }

  /**
   * Assumes similar {@code tombstones} in {@code partitionCount} partitions. A range that cannot be
   * read counts as empty, so that an outage does not make a small delete wait for a permit.
   */
  Promise<Estimate> estimateCascade(List<Tombstone> tombstones) {
    Set<TableSchema> rangeDeletedTables = listRangeDeletedTables(tombstones);
    List<Tombstone> sample = SampleEntries.selectSample(tombstones, SAMPLE_SIZE);
    hasOmittedRanges = sample.size() < tombstones.size();
    double weight = (double) partitionCount * tombstones.size() / sample.size();
    for (Tombstone tombstone : sample) {
      for (Tombstone.ChildRange range : tombstone.childRanges()) {
        Edge edge = requireNonNull(schema.findEdge(range.foreignKeyId()));
        if (!rangeDeletedTables.contains(edge.getChild()) || !edge.isColocated()) {
          addRange(edge, range.prefix(), weight);
        } else {
          hasOmittedRanges = true;
        }
      }
    }
    EventLoop.Timer timer = gateway.loop().schedule(TIMEOUT_MILLIS, this::handleTimeout);
    runningEstimates.count++;
    Promise.start(() -> countLevel(1))
        .then(_ -> isLarge() ? Promise.done() : probeLeafPartitions())
        .reportDefect(gateway.loop(), "the size estimate of a cascade")
        .andFinally(() -> runningEstimates.count--)
        .onComplete((_, _) -> completeResult(isLarge()));
    return result.andFinally(timer::cancel);
  }

  private void handleTimeout() {
    hasOmittedRanges = true;
    reachesUnavailablePartition = true;
    completeResult(stepCount >= MIN_PRESUMED_LARGE_STEP_COUNT);
  }

  private void completeResult(boolean needsPermit) {
    boolean isKnownSmall =
        !hasOmittedRanges
            && nextRangesByForeignKeyId.isEmpty()
            && stepCount < CascadePriority.MIN_LARGE_WIDTH;
    result.complete(new Estimate(needsPermit, isKnownSmall, reachesUnavailablePartition));
  }

  /** Returns the tables whose rows the roots remove as key ranges, without steps. */
  private Set<TableSchema> listRangeDeletedTables(List<Tombstone> tombstones) {
    return tombstones.stream()
        .filter(tombstone -> tombstone.depth() == 0)
        .map(tombstone -> Keys.getRelationId(tombstone.rowKey()))
        .distinct()
        .flatMap(tableId -> new KeySubtree(schema.getTable(tableId)).getTables().stream())
        .collect(Collectors.toSet());
  }

  private void addRange(Edge edge, byte[] prefix, double weight) {
    if (!readPrefixes.contains(prefix)) {
      nextRangesByForeignKeyId
          .computeIfAbsent(edge.getForeignKey().id(), _ -> new TreeMap<>(Bytes.ORDER))
          .putIfAbsent(prefix, new Range(edge, prefix, weight));
    }
  }

  private Promise<Unit> countLevel(int depth) {
    if (isFinished() || nextRangesByForeignKeyId.isEmpty() || depth > MAX_DEPTH) {
      return Promise.done();
    }
    List<List<Range>> level =
        nextRangesByForeignKeyId.values().stream()
            .map(ranges -> List.copyOf(ranges.values()))
            .toList();
    nextRangesByForeignKeyId.clear();
    int maxRangeCount = computeMaxRangeCount(level);
    var counts = new ArrayList<Promise<Unit>>();
    for (List<Range> ranges : level) {
      List<Range> sample = SampleEntries.selectSample(ranges, maxRangeCount);
      hasOmittedRanges |= sample.size() < ranges.size();
      sample.forEach(range -> readPrefixes.add(range.prefix));
      int sampleSize =
          Math.min(SAMPLE_SIZE, SAMPLED_ENTRIES_PER_RANGE * maxRangeCount / sample.size());
      for (Range range : sample) {
        double weight = range.weight * ranges.size() / sample.size();
        counts.add(
            countRange(new Range(range.edge, range.prefix, weight), range.prefix, sampleSize));
      }
    }
    return Promise.all(counts).then(_ -> countLevel(depth + 1));
  }

  /**
   * Returns how many ranges of each foreign key of {@code level} to read. That bounds both the
   * concurrent reads and the ranges that they add to the next level.
   */
  private int computeMaxRangeCount(List<List<Range>> level) {
    int foreignKeyCount = 0;
    for (List<Range> ranges : level) {
      foreignKeyCount += Math.max(1, ranges.getFirst().edge.getChild().getChildEdges().size());
    }
    int readCount = SHARED_READ_COUNT / Math.max(runningEstimates.count, partitionCount);
    return Math.clamp(readCount / foreignKeyCount, 1, SAMPLE_SIZE);
  }

  private Promise<Unit> countRange(Range range, byte[] startKey, int sampleSize) {
    var request =
        new SampleEntries(startKey, Bytes.computePrefixEnd(range.prefix), PAGE_SIZE, sampleSize);
    return readSample(request)
        .then(
            sample -> {
              addEntries(range, sample);
              return sample.entryCount() == PAGE_SIZE && !isFinished()
                  ? countRange(
                      range, Bytes.computeSuccessor(sample.entryKeys().getLast()), sampleSize)
                  : Promise.done();
            });
  }

  /** Reads an empty range in each partition of a sampled row that has no child range. */
  private Promise<Unit> probeLeafPartitions() {
    return Parallel.forEach(
        leafPartitionIds.stream().map(id -> Keys.createRelationPrefix(id, 0)).toList(),
        key -> readSample(new SampleEntries(key, Bytes.computeSuccessor(key), 1, 1)));
  }

  private Promise<EntrySample> readSample(SampleEntries request) {
    int partitionId = Keys.getPartitionId(request.startKey());
    return gateway
        .router()
        .interruptOnCancel(
            gateway.router().send(partitionId, request), () -> checkElectionDeadline(partitionId))
        .map(EntrySample.class::cast)
        .reportDefect(gateway.loop(), "a read for the size estimate of a cascade")
        .recover(
            _ -> {
              reachesUnavailablePartition = true;
              return Promise.of(EMPTY_SAMPLE);
            });
  }

  private void checkElectionDeadline(int partitionId) {
    boolean isOverdue = gateway.loop().getMonotonicMillis() >= electionDeadlineMillis;
    if (gateway.router().isLeaderMissingFor(partitionId, isOverdue ? 0 : ELECTION_WAIT_MILLIS)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "partition %d has no reachable leader".formatted(partitionId));
    }
  }

  private void addEntries(Range range, EntrySample sample) {
    stepCount += range.weight * sample.entryCount();
    boolean isLeaf = true;
    for (Edge edge : range.edge.getChild().getChildEdges()) {
      if (!Step.mayCreateTombstone(range.edge) || !edge.getDeleteBehavior().changesChildren()) {
        continue;
      }
      boolean isFollowed = edge.getForeignKey().referencesPrimaryKey();
      hasOmittedRanges |= !isFollowed || sample.entryKeys().size() < sample.entryCount();
      if (isFollowed) {
        isLeaf = false;
        for (byte[] entryKey : sample.entryKeys()) {
          byte[] rowKey = Keys.getRowKey(entryKey, edge.getParent().getId());
          addRange(
              edge,
              Keys.replaceRelation(rowKey, edge.getForeignKey().reverseIndexId()),
              range.weight * sample.entryCount() / sample.entryKeys().size());
        }
      }
    }
    if (isLeaf && probesLeafPartitions) {
      sample.entryKeys().forEach(key -> leafPartitionIds.add(Keys.getRowPartitionId(key)));
    }
  }

  private boolean isLarge() {
    return stepCount >= MIN_LARGE_STEP_COUNT;
  }

  private boolean isFinished() {
    return isLarge() || result.isDone();
  }
}
