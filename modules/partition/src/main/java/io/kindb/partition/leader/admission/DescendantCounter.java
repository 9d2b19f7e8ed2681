package io.kindb.partition.leader.admission;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.CountTarget;
import io.kindb.partition.protocol.PartitionRequest.CountChildren;
import io.kindb.partition.protocol.PartitionResponse.ChildCount;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Counts the steps of a cascade before its delete commits, up to a limit. The count takes no lock,
 * and no result depends on it. One event loop owns each instance, whose concurrent counts share a
 * limit on their open requests.
 */
public final class DescendantCounter {
  /** Where a count sends its requests. */
  public interface Source {
    /**
     * Yields nothing if the partition is unavailable. A failure leaves the count unfinished.
     *
     * @param awaitsElection false once the count has met an outage, so that its waits do not add up
     */
    Promise<Optional<ChildCount>> countChildren(
        int partitionId, CountChildren request, boolean awaitsElection);
  }

  /**
   * The size of a cascade.
   *
   * @param stepCount the roots and the steps below them, or the limit if the count is unfinished
   * @param reachesUnavailablePartition whether the children in some partition were skipped
   */
  public record Result(int stepCount, boolean reachesUnavailablePartition) {}

  /**
   * Where a count ends as unfinished.
   *
   * @param narrowRoundCount the rounds that may have fewer targets than fit. A chain takes one for
   *     each row
   */
  public record Limits(int stepCount, int narrowRoundCount) {}

  private static final int SHARED_TARGETS_PER_ROUND = 2_048;
  private static final int MIN_TARGETS_PER_ROUND = 16;
  private static final int MAX_TARGETS_PER_ROUND = 1_024;
  private static final int MIN_PAGE_SIZE = 16;
  private static final int MAX_PAGE_SIZE = 1_024;

  private final EventLoop loop;
  private int runningCount;

  public DescendantCounter(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the keys of up to {@code limit} deletes among {@code writes} that can cascade. */
  public static List<byte[]> listRootKeys(Schema schema, Iterable<Write> writes, int limit) {
    var rootKeys = new ArrayList<byte[]>(0);
    for (Write write : writes) {
      if (write instanceof Write.DeleteRow(byte[] key) && rootKeys.size() < limit) {
        TableSchema table = schema.findTable(Keys.getRelationId(key));
        if (table != null && table.hasCascadeSteps()) {
          rootKeys.add(key);
        }
      }
    }
    return rootKeys;
  }

  /**
   * Starts to count {@code rootKeys} and the steps below them.
   *
   * @param contactsLeaves whether to contact the partitions of childless rows too
   */
  public Count startCount(
      List<byte[]> rootKeys, Limits limits, boolean contactsLeaves, Source source) {
    var count = new Count(limits, contactsLeaves, source);
    count.start(rootKeys);
    return count;
  }

  /** One count. It takes its targets from a stack, so its memory grows mainly with the depth. */
  public final class Count {
    private final Promise<Result> result = new Promise<>();
    private final Limits limits;
    private final boolean contactsLeaves;
    private final Source source;
    private final ArrayDeque<CountTarget> targets = new ArrayDeque<>(2);

    /** A cycle of rows, or a second path to a row, does not count its children again. */
    private final LongSet parentKeyHashes = new LongOpenHashSet(2);

    private int stepCount;
    private int narrowRoundCount;
    private boolean reachesUnavailablePartition;

    private Count(Limits limits, boolean contactsLeaves, Source source) {
      this.limits = limits;
      this.contactsLeaves = contactsLeaves;
      this.source = source;
    }

    /** Never fails. */
    public Promise<Result> awaitResult() {
      return result;
    }

    /** Ends the count as unfinished, unless it has ended. */
    public void stop() {
      result.complete(new Result(limits.stepCount, reachesUnavailablePartition));
    }

    private void start(List<byte[]> rootKeys) {
      rootKeys.forEach(key -> addTarget(new CountTarget.Parent(key, /* isRoot= */ true)));
      stepCount = rootKeys.size();
      runningCount++;
      result.onValue(_ -> runningCount--);
      runRoundUnlessEnded();
    }

    private void runRoundUnlessEnded() {
      if (tryEnd()) {
        return;
      }
      Promise<List<Unit>> round =
          Promise.start(this::sendRequests).reportDefect(loop, "the count of a cascade's steps");
      boolean wasSynchronous = round.isDone();
      round.onComplete(
          (_, failure) -> {
            if (failure != null) {
              stop();
            } else if (!wasSynchronous) {
              runRoundUnlessEnded();
            } else if (!tryEnd()) {
              loop.execute(this::runRoundUnlessEnded);
            }
          });
    }

    private boolean tryEnd() {
      if (stepCount >= limits.stepCount || narrowRoundCount > limits.narrowRoundCount) {
        stop();
      } else if (targets.isEmpty()) {
        result.complete(new Result(stepCount, reachesUnavailablePartition));
      }
      return result.isDone();
    }

    private Promise<List<Unit>> sendRequests() {
      int width =
          Math.clamp(
              SHARED_TARGETS_PER_ROUND / runningCount,
              MIN_TARGETS_PER_ROUND,
              MAX_TARGETS_PER_ROUND);
      narrowRoundCount += targets.size() < width ? 1 : 0;
      var batchesByPartitionId = new TreeMap<Integer, List<CountTarget>>();
      for (int index = 0; index < width && !targets.isEmpty(); index++) {
        CountTarget target = targets.pop();
        batchesByPartitionId
            .computeIfAbsent(Keys.getPartitionId(target.key()), _ -> new ArrayList<>(1))
            .add(target);
      }
      int entryCount = Math.min(limits.stepCount - stepCount, MIN_PAGE_SIZE * width);
      int limit =
          Math.clamp(entryCount / batchesByPartitionId.size(), MIN_PAGE_SIZE, MAX_PAGE_SIZE);
      var responses = new ArrayList<Promise<Unit>>(batchesByPartitionId.size());
      batchesByPartitionId.forEach(
          (partitionId, batch) ->
              responses.add(
                  source
                      .countChildren(
                          partitionId,
                          new CountChildren(batch, limit, contactsLeaves),
                          !reachesUnavailablePartition)
                      .map(response -> addResponse(batch, response))));
      return Promise.all(responses);
    }

    private Unit addResponse(List<CountTarget> batch, Optional<ChildCount> response) {
      if (response.isEmpty()) {
        reachesUnavailablePartition = true;
        return Unit.VALUE;
      }
      ChildCount count = response.get();
      stepCount += count.stepCount();
      batch.subList(count.targetCount(), batch.size()).forEach(targets::push);
      // The rest of a range follows its rows in the response, and is to be counted after them.
      count.nextTargets().reversed().forEach(this::addTarget);
      return Unit.VALUE;
    }

    private void addTarget(CountTarget target) {
      if (target instanceof CountTarget.Range
          || parentKeyHashes.add(Keys.computeHash(target.key()))) {
        targets.push(target);
      }
    }
  }
}
