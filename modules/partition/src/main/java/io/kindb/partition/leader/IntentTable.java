package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The intents of one leader. They are not replicated: a token is valid only at the leader that
 * issued it, so a commit that presents one proves that the row was locked without a gap.
 */
final class IntentTable {
  private static final long TIMEOUT_MILLIS = 5_000;

  private static final class Intent {
    final TransactionId age;
    final RowLock lock;
    final LockOwner owner;
    final long token;
    final Promise<PartitionResponse> response = new Promise<>();
    long deadlineMillis;

    Intent(TransactionId age, RowLock lock, long token) {
      this.age = age;
      this.lock = lock;
      this.token = token;
      owner = LockOwner.createIntent(age, lock);
    }
  }

  private final Leadership leadership;
  private final FenceKeeper fence;

  /** Held and waiting intents, in arrival order. */
  private final Map<byte[], List<Intent>> intentsByKey = KeyMap.createMap();

  IntentTable(Leadership leadership, FenceKeeper fence) {
    this.leadership = leadership;
    this.fence = fence;
  }

  Promise<PartitionResponse> acquireIntent(PartitionRequest.AcquireIntent request) {
    PartitionResponse refusal = fence.findRefusal(request.tag());
    if (refusal != null) {
      return Promise.of(refusal);
    }
    Intent existing = findIntent(request.key(), request.owner());
    if (existing != null && existing.lock.mode().compareTo(request.mode()) >= 0) {
      existing.deadlineMillis = leadership.getMonotonicMillis() + TIMEOUT_MILLIS;
      return existing.response;
    }
    if (existing != null) {
      dropIntent(existing, AbortReason.INTENT_LOST);
    }
    var lock = new RowLock(request.key(), request.mode());
    List<LockOwner> blockers = leadership.locks.findConflicts(lock);
    if (request.holdsOtherIntents()
        && blockers.stream()
            .anyMatch(blocker -> blocker.isIntent() && !blocker.canBeAwaitedBy(request.owner()))) {
      return Promise.of(new PartitionResponse.Aborted(AbortReason.INTENT_CONFLICT, -1));
    }
    var intent =
        new Intent(request.owner(), lock, leadership.context.loop().getRandom().nextLong() | 1);
    intent.deadlineMillis = leadership.getMonotonicMillis() + TIMEOUT_MILLIS;
    intentsByKey.computeIfAbsent(request.key(), _ -> new ArrayList<>(2)).add(intent);
    leadership.locks.enqueue(intent.owner, blockers);
    // A task of its own keeps the stack flat when a queue of waiters finds the row deleted.
    intent
        .owner
        .awaitGrant()
        .onValue(_ -> leadership.context.loop().execute(() -> grantIntent(intent)));
    return intent.response;
  }

  void releaseIntent(PartitionRequest.ReleaseIntent request) {
    for (Intent intent : listIntents(request.key())) {
      if (intent.token == request.intentToken()) {
        dropIntent(intent, AbortReason.INTENT_LOST);
      }
    }
  }

  /** Drops all intents on a row, because a committed cascade waits for none. */
  void dropIntents(byte[] key) {
    listIntents(key).reversed().forEach(intent -> dropIntent(intent, AbortReason.INTENT_LOST));
  }

  void dropExpiredIntents() {
    if (!intentsByKey.isEmpty()) {
      intentsByKey.values().stream()
          .flatMap(List::stream)
          .filter(intent -> intent.deadlineMillis < leadership.getMonotonicMillis())
          .toList()
          .forEach(intent -> dropIntent(intent, AbortReason.LOCK_CONFLICT));
    }
  }

  /** Returns the token of the intent that the statement {@code age} holds on a row, or 0. */
  long getHeldToken(byte[] key, TransactionId age) {
    Intent intent = findIntent(key, age);
    return intent != null && intent.response.isDone() ? intent.token : 0;
  }

  /** Hands a held intent over to a prepare, which must release the returned owner. */
  LockOwner consumeIntent(byte[] key, TransactionId age) {
    Intent intent = requireNonNull(findIntent(key, age));
    removeFromTable(intent);
    intent.owner.convertIntentToLock();
    return intent.owner;
  }

  private void grantIntent(Intent intent) {
    if (!leadership.isActive() || intent.response.isDone()) {
      return;
    }
    byte[] key = intent.lock.key();
    byte[] storedValue = leadership.storage.get(key);
    if (storedValue == null) {
      dropIntent(
          intent,
          leadership.state.findTombstone(key) == null
              ? AbortReason.ROW_ABSENT
              : AbortReason.TOMBSTONE);
    } else {
      intent.deadlineMillis = leadership.getMonotonicMillis() + TIMEOUT_MILLIS;
      intent.response.complete(new PartitionResponse.IntentGranted(intent.token, storedValue));
    }
  }

  private void dropIntent(Intent intent, AbortReason reason) {
    removeFromTable(intent);
    intent.response.complete(new PartitionResponse.Aborted(reason, -1));
    leadership.locks.release(intent.owner);
  }

  private void removeFromTable(Intent intent) {
    List<Intent> intents = requireNonNull(intentsByKey.get(intent.lock.key()));
    intents.remove(intent);
    if (intents.isEmpty()) {
      intentsByKey.remove(intent.lock.key());
    }
  }

  private @Nullable Intent findIntent(byte[] key, TransactionId age) {
    for (Intent intent : listIntents(key)) {
      if (intent.age.equals(age)) {
        return intent;
      }
    }
    return null;
  }

  private List<Intent> listIntents(byte[] key) {
    return intentsByKey.isEmpty()
        ? List.of()
        : List.copyOf(intentsByKey.getOrDefault(key, List.of()));
  }
}
