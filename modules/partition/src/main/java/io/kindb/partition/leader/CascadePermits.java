package io.kindb.partition.leader;

import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * One leader's part in the permits of the {@link CascadePermitTable}: it decides whether a delete
 * needs one, and renews those of its votes and roots. A root names its permit in the replicated
 * state, so the next leader continues the renewals.
 */
final class CascadePermits {

  private static final long RENEWAL_INTERVAL_MILLIS = 500;

  /** The further attempts of a transaction reuse its admissionResult for this long. */
  private static final long RESULT_LIFETIME_MILLIS = 3_000;

  /** A delete's size estimate, and whether it holds a permit. */
  record AdmissionResult(CascadeExecutor.Estimate estimate, boolean hasPermit) {}

  private record CheckId(TransactionId age, int estimateFactor) {}

  private static final class SizeCheck {
    final Promise<AdmissionResult> admissionResult = new Promise<>();
    final Promise<Unit> ended = new Promise<>();
    long expiryMillis = Long.MAX_VALUE;
  }

  private final EventLoop loop;
  private final CascadeExecutor executor;
  private final int partitionId;
  private final Map<CheckId, SizeCheck> checksById = new LinkedHashMap<>();
  private final Map<TransactionId, Integer> referenceCountsByAge = new LinkedHashMap<>();
  private long nextRenewalMillis = Long.MIN_VALUE;

  CascadePermits(EventLoop loop, CascadeExecutor executor, int partitionId) {
    this.loop = loop;
    this.executor = executor;
    this.partitionId = partitionId;
  }

  /**
   * Yields the admissionResult for the transaction {@code age}. A large cascade takes a free permit
   * at once, so that its commit is not sent again.
   */
  Promise<AdmissionResult> requestAdmission(
      TransactionId age,
      int estimateFactor,
      Supplier<Promise<CascadeExecutor.Estimate>> estimator) {
    var checkId = new CheckId(age, estimateFactor);
    SizeCheck earlier = checksById.get(checkId);
    if (earlier != null) {
      return earlier.admissionResult;
    }
    var check = new SizeCheck();
    Promise<CascadeExecutor.Estimate> estimate = estimator.get();
    checksById.put(checkId, check);
    estimate
        .then(result -> decideAdmission(age, result, check.ended))
        .forwardTo(check.admissionResult);
    check.admissionResult.onValue(
        _ -> check.expiryMillis = loop.getMonotonicMillis() + RESULT_LIFETIME_MILLIS);
    return check.admissionResult;
  }

  /** Keeps the permit of {@code age} at least until {@code ended}, or the end of the leadership. */
  void holdPermit(TransactionId age, Promise<Unit> ended) {
    addReference(age, ended);
    endChecks((checkId, _) -> checkId.age.equals(age));
  }

  /**
   * Returns whether a admissionResult, vote or root of this leader holds the permit of {@code age}.
   */
  boolean holdsPermit(TransactionId age) {
    return referenceCountsByAge.containsKey(age);
  }

  void handleTick() {
    long nowMillis = loop.getMonotonicMillis();
    endChecks((_, check) -> check.expiryMillis <= nowMillis);
    if (nowMillis >= nextRenewalMillis) {
      nextRenewalMillis = nowMillis + RENEWAL_INTERVAL_MILLIS;
      for (TransactionId age : List.copyOf(referenceCountsByAge.keySet())) {
        executor.updatePermit(age, partitionId, Action.RENEW);
      }
    }
  }

  /** Releases the permits that no vote has used. The others pass to the next leader. */
  void close() {
    endChecks((_, _) -> true);
  }

  private void endChecks(BiPredicate<CheckId, SizeCheck> condition) {
    checksById
        .entrySet()
        .removeIf(
            entry -> {
              SizeCheck check = entry.getValue();
              if (condition.test(entry.getKey(), check)) {
                check.ended.complete(Unit.VALUE);
              }
              return check.ended.isDone();
            });
  }

  private Promise<AdmissionResult> decideAdmission(
      TransactionId age, CascadeExecutor.Estimate estimate, Promise<Unit> ended) {
    if (!estimate.needsPermit()) {
      return Promise.of(new AdmissionResult(estimate, /* hasPermit= */ false));
    }
    return executor
        .updatePermit(age, partitionId, Action.ACQUIRE)
        .map(
            granted -> {
              if (granted) {
                addReference(age, ended);
              } else {
                releaseIfUnreferenced(age);
              }
              return new AdmissionResult(estimate, granted);
            });
  }

  private void addReference(TransactionId age, Promise<Unit> ended) {
    if (referenceCountsByAge.merge(age, 1, Integer::sum) == 1) {
      executor.updatePermit(age, partitionId, Action.RENEW);
    }
    ended.onValue(
        _ -> {
          referenceCountsByAge.computeIfPresent(age, (_, count) -> count == 1 ? null : count - 1);
          releaseIfUnreferenced(age);
        });
  }

  private void releaseIfUnreferenced(TransactionId age) {
    if (!holdsPermit(age)) {
      executor.updatePermit(age, partitionId, Action.RELEASE);
    }
  }
}
