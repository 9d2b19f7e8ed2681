package io.kindb.transaction.constraint;

import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Promise;
import io.kindb.transaction.buffer.KeyMatches;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Collects the conditions that the checks rely on, and adds the buffered rows with their index
 * entries. Each row key has one condition: that of a written row is at least as strong as a
 * key-share lock, so the checks add none for such a row.
 */
final class CommitPlan {
  private final Map<byte[], Condition> keyShareConditions = KeyMap.createMap();
  private final List<Condition> rangeConditions = new ArrayList<>(0);
  private final List<byte[]> staleEntryKeys = new ArrayList<>(0);

  /**
   * Requires a live row.
   *
   * @param mode the row lock of a parent or of an ancestor
   */
  void requireLive(byte[] key, RowLockMode mode) {
    requireLive(RowConditions.createParentCondition(key, Condition.ANY, mode));
  }

  /** Merges {@code condition} with an earlier one on its key. */
  void requireLive(Condition.RowLive condition) {
    Condition existing = keyShareConditions.putIfAbsent(condition.key(), condition);
    if (existing == null) {
      return;
    }
    if (!(existing instanceof Condition.RowLive live)
        || (condition.keyStamp() != Condition.ANY
            && live.keyStamp() != Condition.ANY
            && condition.keyStamp() != live.keyStamp())) {
      throw new RetryException(RetryException.Reason.CHECK_CONFLICT);
    }

    Condition.RowLive stamped = condition.keyStamp() == Condition.ANY ? live : condition;
    Condition.RowLive stronger =
        live.rowLockMode().covers(condition.rowLockMode()) ? live : condition;
    keyShareConditions.put(
        live.key(),
        new Condition.RowLive(
            live.key(),
            stronger.mode(),
            Condition.ANY,
            stamped.keyStamp(),
            stronger.rowLockMode(),
            stamped.stampColumnIds(),
            null));
  }

  void requireAbsent(byte[] key) {
    if (keyShareConditions.put(key, new Condition.RowAbsent(key, LockMode.KEY_SHARE))
        instanceof Condition.RowLive) {
      throw new RetryException(RetryException.Reason.CHECK_CONFLICT);
    }
  }

  /**
   * Makes a new entry under {@code prefix} conflict with a {@code NoEntries} condition on it. The
   * entries that reference a UNIQUE key are not in the parent row's partition, so the lock on that
   * row does not cover them. No row is ever stored at a prefix, so the condition only locks.
   */
  void shareEntryPrefix(byte[] prefix) {
    requireAbsent(prefix);
  }

  void requireNoEntries(byte[] prefix, List<byte[]> ignoredEntryKeys) {
    rangeConditions.add(new Condition.NoEntries(prefix, ignoredEntryKeys));
  }

  /**
   * Requires that {@code prefix} has no entries but those that were read, and removes stale ones.
   */
  void requireNoOtherEntries(byte[] prefix, KeyMatches matches) {
    requireNoEntries(prefix, matches.getEntryKeys());
    staleEntryKeys.addAll(matches.getStaleEntryKeys());
  }

  Promise<CommitRequest> createRequest(WriteScope scope, List<RowDelta> deltas) {
    var request = new CommitRequest(scope.keys().getFence().getTag());
    // The conditions go first, so that an entry's removal finds all participants that they make.
    var conditions = new ArrayList<>(keyShareConditions.values());
    conditions.addAll(rangeConditions);
    WriteBuffer buffer = scope.buffer();
    return buffer
        .runPass(conditions, condition -> addCondition(scope, request, condition))
        .then(
            _ ->
                IndexWork.forEach(
                    buffer.getLoop(),
                    deltas,
                    RowConditions::estimateKeyWork,
                    RowConditions::computeEntryChanges,
                    (delta, entryChanges) -> {
                      RowConditions.addDelta(scope, request, delta, entryChanges);
                      buffer.checkCapacity(0, 0, request);
                    }))
        .map(
            _ -> {
              staleEntryKeys.forEach(key -> request.addWrite(new Write.RemoveEntry(key)));
              return request;
            });
  }

  private static void addCondition(WriteScope scope, CommitRequest request, Condition condition) {
    if (!(condition instanceof Condition.RowLive live
        && scope.locks().isHeldByBlock(live.key(), live.rowLockMode()))) {
      request.addCondition(condition);
    }
  }
}
