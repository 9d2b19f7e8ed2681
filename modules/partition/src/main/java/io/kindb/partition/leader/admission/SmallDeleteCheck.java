package io.kindb.partition.leader.admission;

import io.kindb.catalog.Schema;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.cascade.CascadeContext;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.CountChildren;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit;
import io.kindb.partition.protocol.PartitionResponse.ChildCount;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.Optional;

/**
 * Verifies that a delete without a permit is small, before its attempt takes any lock. It runs on
 * the leader of the roots, since the gateway would need one more round trip for every delete. The
 * result depends only on the delete's own descendants, and not on other cascades.
 */
public final class SmallDeleteCheck {
  /** What is known of the cascade that a prepare would start. */
  public enum Result {
    /** There is none, it is small, or it has a permit. */
    ADMITTED,
    /** It is small as far as it was counted, and will wait for an unavailable partition. */
    STALLED,
    /** The count is unfinished, so the gateway must count the whole delete. */
    NEEDS_PERMIT
  }

  /** Below the time for which an attempt may wait. */
  private static final long TIMEOUT_MILLIS = 4_000;

  private static final int MAX_DEPTH = 32;

  private final Leadership leadership;
  private final CascadeContext cascades;
  private final DescendantCounter counter;

  public SmallDeleteCheck(
      Leadership leadership, CascadeContext cascades, DescendantCounter counter) {
    this.leadership = leadership;
    this.cascades = cascades;
    this.counter = counter;
  }

  /** Returns false if the result for {@code request} is {@link Result#ADMITTED} without a count. */
  public static boolean isNeededFor(PartitionRequest.Prepare request) {
    return request.deletingPartitionCount() > 0 && !request.hasCascadePermit();
  }

  public Promise<Result> checkDelete(PartitionRequest.Prepare request) {
    int maxStepCount =
        Math.min(
            CascadePriority.MIN_LARGE_WIDTH,
            Math.ceilDiv(UpdateCascadePermit.MAX_STEP_COUNT, request.deletingPartitionCount()));
    Schema schema = leadership.context.schemas().findSchema(request.tag().version());
    if (schema == null) {
      return Promise.of(Result.NEEDS_PERMIT);
    }
    List<byte[]> rootKeys = DescendantCounter.listRootKeys(schema, request.writes(), maxStepCount);
    if (rootKeys.isEmpty()) {
      return Promise.of(Result.ADMITTED);
    }
    return hasBlockingEntry(request)
        ? Promise.of(Result.NEEDS_PERMIT)
        : countDescendants(rootKeys, maxStepCount);
  }

  /** The vote reports such an entry first, so a count would only delay the error. */
  private boolean hasBlockingEntry(PartitionRequest.Prepare request) {
    for (Condition condition : request.conditions()) {
      if (condition instanceof Condition.NoEntries noEntries
          && noEntries.isViolatedIn(leadership.storage.openReader())) {
        return true;
      }
    }
    return false;
  }

  private Promise<Result> countDescendants(List<byte[]> rootKeys, int maxStepCount) {
    DescendantCounter.Count count =
        counter.startCount(
            rootKeys,
            new DescendantCounter.Limits(maxStepCount, MAX_DEPTH),
            cascades.tombstoneBudget().isRootLimitReached(),
            this::countChildren);
    Promise<DescendantCounter.Result> size = count.awaitResult();
    if (!size.isDone()) {
      size.andFinally(leadership.context.loop().schedule(TIMEOUT_MILLIS, count::stop)::cancel);
    }
    return size.map(
        result -> {
          if (result.stepCount() >= maxStepCount) {
            return Result.NEEDS_PERMIT;
          }
          return result.reachesUnavailablePartition() ? Result.STALLED : Result.ADMITTED;
        });
  }

  private Promise<Optional<ChildCount>> countChildren(
      int partitionId, CountChildren request, boolean awaitsElection) {
    return partitionId == leadership.getPartitionId() && leadership.isActive()
        ? ChildCounter.countChildren(leadership, request).map(Optional::of)
        : cascades.executor().countChildren(partitionId, request, awaitsElection);
  }
}
