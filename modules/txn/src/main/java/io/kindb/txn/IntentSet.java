package io.kindb.txn;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.IntentGranted;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The intents of one attempt, which are renewed until they are released. Renewal is an
 * optimization: a commit names the token of the original acquisition, and is refused if that intent
 * was lost.
 */
public final class IntentSet {
  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** A row to lock. */
  public record Target(byte[] key, LockMode mode) {}

  private record Intent(Target target, IntentGranted grant) {}

  private final Gateway gateway;
  private final FenceTag tag;
  private final TransactionId owner;
  private final SortedMap<byte[], Intent> intents = new TreeMap<>(Bytes.ORDER);
  private EventLoop.@Nullable Timer renewalTimer;
  private boolean closed;

  public IntentSet(Gateway gateway, FenceTag tag, TransactionId owner) {
    this.gateway = gateway;
    this.tag = tag;
    this.owner = owner;
  }

  /**
   * Acquires intents on all {@code targets}, or fails with {@link RetryException}. The smallest key
   * is acquired first: a statement that holds nothing may wait for anyone, so statements on the
   * same rows form a queue there instead of being refused by age.
   */
  public Promise<Unit> acquireAll(List<Target> targets) {
    if (targets.isEmpty()) {
      return Promise.done();
    }
    List<Target> sorted =
        targets.stream().sorted(Comparator.comparing(Target::key, Bytes.ORDER)).toList();
    return acquire(sorted.getFirst(), !intents.isEmpty())
        .then(
            _ ->
                Parallel.forEach(
                    sorted.subList(1, sorted.size()), target -> acquire(target, true)));
  }

  /** Returns the token of the intent on {@code key}, or {@link Condition#ANY} if there is none. */
  public long getToken(byte[] key) {
    Intent intent = intents.get(key);
    return intent == null ? Condition.ANY : intent.grant.intentToken();
  }

  /** Returns the row as it was when the intent on {@code key} was granted. */
  public byte[] getStoredValue(byte[] key) {
    return requireNonNull(intents.get(key), "no intent").grant.storedValue();
  }

  /** Ends renewal and releases the intents that no {@code Prepare} has consumed. */
  public void release() {
    closed = true;
    if (renewalTimer != null) {
      renewalTimer.cancel();
    }
    intents.values().forEach(intent -> sendRelease(intent.target.key, intent.grant));
    intents.clear();
  }

  /** Records that a committed transaction has consumed the intent on {@code key}. */
  public void recordConsumed(byte[] key) {
    intents.remove(key);
  }

  private Promise<Unit> acquire(Target target, boolean holdsOthers) {
    return sendAcquire(target, holdsOthers)
        .map(
            response -> {
              RetryException.throwIfFenced(response);
              if (response instanceof PartitionResponse.Aborted aborted) {
                boolean deleted =
                    aborted.reason() == AbortReason.ROW_ABSENT
                        || aborted.reason() == AbortReason.TOMBSTONE;
                throw deleted
                    ? new RetryException(RetryException.Reason.WRITE_CONFLICT)
                    : RetryException.forAbort(aborted.reason(), target.key);
              }
              intents.put(target.key, new Intent(target, (IntentGranted) response));
              if (renewalTimer == null) {
                scheduleRenewal();
              }
              return Unit.VALUE;
            });
  }

  private void scheduleRenewal() {
    if (closed) {
      return;
    }
    renewalTimer =
        gateway
            .loop()
            .schedule(
                RENEWAL_INTERVAL_MILLIS,
                () ->
                    Parallel.forEach(List.copyOf(intents.values()), this::renew)
                        .andFinally(this::scheduleRenewal));
  }

  /** A renewal that arrives after the intent has ended acquires a new one, which is not needed. */
  private Promise<Unit> renew(Intent intent) {
    if (closed) {
      return Promise.done();
    }
    return sendAcquire(intent.target, true)
        .map(
            response -> {
              if (response instanceof IntentGranted grant
                  && grant.intentToken() != intent.grant.intentToken()) {
                sendRelease(intent.target.key, grant);
              }
              return Unit.VALUE;
            });
  }

  private Promise<PartitionResponse> sendAcquire(Target target, boolean holdsOthers) {
    var request =
        new PartitionRequest.AcquireIntent(tag, owner, target.key, target.mode, holdsOthers);
    return gateway.router().sendOrRefuse(Keys.getPartitionId(target.key), request);
  }

  private void sendRelease(byte[] key, IntentGranted grant) {
    gateway
        .router()
        .send(
            Keys.getPartitionId(key), new PartitionRequest.ReleaseIntent(key, grant.intentToken()));
  }
}
