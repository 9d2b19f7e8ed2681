package io.kindb.integrity.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.integrity.buffer.KeyMatches;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.buffer.RowChange.Kind;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.txn.CommitRequest;
import io.kindb.txn.IntentSet;
import io.kindb.txn.RetryException;
import java.util.ArrayList;
import java.util.Arrays;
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
  private final List<Condition> patchConditions = new ArrayList<>(0);
  private final List<Write> patches = new ArrayList<>(0);

  /** Requires a live row, with {@code keyStamp} unless that is {@link Condition#ANY}. */
  void requireLive(byte[] key, long keyStamp) {
    Condition condition = createParentCondition(key, keyStamp);
    Condition existing = keyShareConditions.putIfAbsent(key, condition);
    if (existing instanceof Condition.RowLive live && live.keyStamp() == Condition.ANY) {
      keyShareConditions.put(key, condition);
    } else if (existing != null
        && !(existing instanceof Condition.RowLive live
            && (keyStamp == Condition.ANY || keyStamp == live.keyStamp()))) {
      throw new RetryException(RetryException.Reason.CHECK_CONFLICT);
    }
  }

  /**
   * Requires that a row which is not written has kept its keys and the intent {@code intentToken}.
   */
  void requireIntent(Row row, long intentToken) {
    requireLive(row.key(), row.keyStamp());
    keyShareConditions.put(
        row.key(),
        new Condition.RowLive(
            row.key(), LockMode.EXCLUSIVE, Condition.ANY, row.keyStamp(), intentToken));
  }

  static Condition createParentCondition(byte[] key, long keyStamp) {
    return new Condition.RowLive(key, LockMode.KEY_SHARE, Condition.ANY, keyStamp, Condition.ANY);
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

  /**
   * Updates a row of any version, which must have {@code keyStamp} unless that is {@link
   * Condition#ANY}.
   */
  void addPatch(Write.PatchRow patch, long keyStamp) {
    patchConditions.add(patch.createCondition(keyStamp));
    patches.add(patch);
  }

  CommitRequest createRequest(Schema schema, List<RowDelta> deltas, IntentSet intents) {
    var request = new CommitRequest(FenceTag.forTransaction(schema.getVersion()));
    for (RowDelta delta : deltas) {
      request.addCondition(createRowCondition(delta, intents.getToken(delta.change().key())));
    }
    patchConditions.forEach(request::addCondition);
    patches.forEach(request::addWrite);
    keyShareConditions.values().forEach(request::addCondition);
    rangeConditions.forEach(request::addCondition);
    deltas.forEach(delta -> addWrites(request, delta));
    staleEntryKeys.forEach(key -> request.addWrite(new Write.RemoveEntry(key)));
    return request;
  }

  private static Condition createRowCondition(RowDelta delta, long intentToken) {
    RowChange change = delta.change();
    Row base = change.base();
    if (base == null && change.kind() != Kind.BLIND_DELETE) {
      return new Condition.RowAbsent(change.key(), LockMode.EXCLUSIVE);
    }
    long version = base == null ? Condition.ANY : base.version();
    return new Condition.RowLive(
        change.key(), delta.getLockMode(), version, Condition.ANY, intentToken);
  }

  private static void addWrites(CommitRequest request, RowDelta delta) {
    RowChange change = delta.change();
    switch (change.kind()) {
      case LOCK -> {}
      case DELETE, BLIND_DELETE -> request.addWrite(new Write.DeleteRow(change.key()));
      case PUT -> {
        request.addWrite(new Write.PutRow(change.key(), requireNonNull(change.payload())));
        addEntryWrites(request, delta);
      }
      case REMOVE -> {
        if (change.base() != null) {
          request.addWrite(new Write.RemoveRow(change.key()));
          addEntryWrites(request, delta);
        }
      }
    }
  }

  /**
   * An index that is delete-only loses the old entry and gets no new one. A UNIQUE entry is removed
   * by the commit itself, since it would refuse the next writer of its key.
   */
  private static void addEntryWrites(CommitRequest request, RowDelta delta) {
    Row oldRow = delta.oldRow();
    Row newRow = delta.getNewRow();
    if (oldRow != null
        && newRow != null
        && oldRow.creationStamp() == newRow.creationStamp()
        && Arrays.equals(oldRow.columnStamps(), newRow.columnStamps())) {
      return;
    }
    for (IndexSchema index : delta.table().getIndexes()) {
      byte[] oldEntry = oldRow == null ? null : index.computeEntryKey(oldRow);
      byte[] newEntry = newRow == null ? null : index.computeEntryKey(newRow);
      if (!Arrays.equals(oldEntry, newEntry)) {
        if (oldEntry != null && index.isUnique()) {
          request.addWrite(new Write.RemoveEntry(oldEntry));
        } else if (oldEntry != null) {
          request.addLateEntryRemoval(oldEntry, delta.change().key());
        }
        if (newEntry != null && index.getIndex().state().isWritable()) {
          request.addWrite(new Write.PutEntry(newEntry));
        }
      }
    }
  }
}
