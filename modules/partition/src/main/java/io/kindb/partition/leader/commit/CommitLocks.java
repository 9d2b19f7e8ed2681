package io.kindb.partition.leader.commit;

import io.kindb.partition.lock.RowLockHolder;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The locks of a prepare's conditions, followed by one for each row lock that they do not cover.
 * Those are replicated with the vote, so they exclude others under a later leader too (I17).
 */
final class CommitLocks {
  final List<RowLock> locks;

  private final PartitionRequest.Prepare request;

  /** By condition, the row lock that another transaction may block, or null. */
  private final @Nullable RowLockMode[] unheldModes;

  CommitLocks(PartitionRequest.Prepare request) {
    this.request = request;
    locks = new ArrayList<>(request.conditions().size());
    unheldModes = new RowLockMode[request.conditions().size()];
  }

  /** Fills {@link #locks}. It completes at once unless they are many. */
  Promise<Unit> collectLocks(EventLoop loop, @Nullable RowLockHolder holder) {
    if (holder == null) {
      return runPass(loop, request.conditions(), this::addCondition);
    }
    List<LockRequest> heldLocks = holder.listGrantedLocks();
    Map<byte[], Integer> indexesByKey = KeyMap.createLookupMap(unheldModes.length);
    return runPass(
            loop,
            request.conditions(),
            condition -> {
              indexesByKey.put(condition.key(), locks.size());
              addCondition(condition);
            })
        .then(
            _ -> runPass(loop, heldLocks, held -> addHeldLock(held, indexesByKey.get(held.key()))));
  }

  /** A prepare that fits one turn keeps its order among the requests that arrived with it. */
  private static <T> Promise<Unit> runPass(EventLoop loop, List<T> items, Consumer<T> action) {
    if (items.size() > EvaluationProgress.MAX_TURN_ITEM_COUNT) {
      return Slices.forEach(loop, items, action);
    }
    items.forEach(action);
    return Promise.done();
  }

  /** Returns null if the condition needs no row lock, or the transaction holds one that does. */
  @Nullable RowLockMode findUnheldMode(int conditionIndex) {
    return unheldModes[conditionIndex];
  }

  private void addCondition(Condition condition) {
    // No patch can build on one that may still abort.
    boolean mayAbort = condition.mode() == LockMode.PATCH && request.participantIds().length > 1;
    unheldModes[locks.size()] = condition.rowLockMode();
    locks.add(new RowLock(condition.key(), mayAbort ? LockMode.UPDATE : condition.mode()));
  }

  private void addHeldLock(LockRequest held, @Nullable Integer conditionIndex) {
    LockMode mode = held.mode().getCommitMode();
    LockMode taken = conditionIndex == null ? null : locks.get(conditionIndex).mode();
    if (taken == null
        || (taken != mode && taken != LockMode.EXCLUSIVE && mode != LockMode.KEY_SHARE)) {
      locks.add(new RowLock(held.key(), mode));
    }
    // No other transaction can have got a lock that blocks a granted delete.
    if (conditionIndex != null
        && held.mode() == RowLockMode.DELETE
        && unheldModes[conditionIndex] == RowLockMode.DELETE) {
      unheldModes[conditionIndex] = null;
    }
  }
}
