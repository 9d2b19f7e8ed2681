package io.kindb.partition.leader.log;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.RowCodec;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.LogBlocks;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.PartitionFormat;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.ClusterVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns entries of a change log into one page of row changes in commit order. Outcomes are logged
 * in any order, so the page is complete only when every vote up to its end has one.
 */
final class ChangeCollector {
  private final ClusterVersion version;
  private final long afterTimestamp;
  private final int maxBytes;
  private final int maxEntryBytes;
  private final Map<TransactionId, Effect.Prepare> preparedById = new HashMap<>();
  private final List<CommittedChange> changes = new ArrayList<>();
  private long endTimestamp;
  private long sizeBytes;
  private boolean hasMore;

  /** Describes the current entry. */
  private boolean followsUpgrade;

  /** The log must have every change up to {@code resolvedTimestamp}. */
  ChangeCollector(
      ClusterVersion version,
      long afterTimestamp,
      long resolvedTimestamp,
      int maxBytes,
      int maxEntryBytes) {
    this.version = version;
    this.afterTimestamp = afterTimestamp;
    this.maxBytes = maxBytes;
    this.maxEntryBytes = maxEntryBytes;
    endTimestamp = Math.max(afterTimestamp, resolvedTimestamp);
  }

  /** Returns whether a later entry may have a change for the page. */
  boolean addEntry(LogBlocks.Entry entry) {
    if (endTimestamp == afterTimestamp || entry.oldestVoteTimestamp() > endTimestamp) {
      return false;
    }
    if (maxEntryBytes > 0 && entry.commandLength() > maxEntryBytes) {
      endTimestamp = Math.max(afterTimestamp, entry.oldestVoteTimestamp() - 1);
      changes.removeIf(change -> !isInPage(change.timestamp()));
      hasMore = true;
      return false;
    }
    followsUpgrade = ClusterFeature.ROW_EVENTS.isActiveIn(entry.openCommand().readFormatVersion());
    PartitionFormat.decodeEffects(
        version, entry.openCommand(), effect -> addEffect(entry.timestamp(), effect));
    // Every change up to this timestamp has its rows in this entry or an earlier one.
    if (entry.timestamp() > afterTimestamp && entry.timestamp() < endTimestamp) {
      sizeBytes += entry.commandLength();
      if (sizeBytes >= maxBytes) {
        endTimestamp = entry.timestamp();
        hasMore = true;
      }
    }
    return true;
  }

  PartitionResponse.Changes finishPage() {
    changes.sort(
        Comparator.comparingLong(CommittedChange::timestamp)
            .thenComparing(CommittedChange::transactionId));
    return new PartitionResponse.Changes(changes, endTimestamp, hasMore);
  }

  private void addEffect(long entryTimestamp, Effect effect) {
    switch (effect) {
      case Effect.Commit commit ->
          addChange(commit.timestamp(), commit.id(), null, commit.mutation());
      case Effect.Mutate(long timestamp, Mutation mutation, TransactionId cascadeId, _)
          when cascadeId != null ->
          addChange(timestamp, cascadeId, cascadeId, mutation);
      case Effect.Prepare prepare when prepare.voteTimestamp() <= endTimestamp ->
          preparedById.put(prepare.id(), prepare);
      case Effect.Resolve(TransactionId id, long commitTimestamp) -> {
        Effect.Prepare prepare = preparedById.remove(id);
        if (isInPage(commitTimestamp)) {
          addChange(
              commitTimestamp,
              id,
              null,
              requireNonNull(prepare, "the log lacks the vote of an outcome")
                  .content()
                  .readMutation());
        }
      }
      case Effect.Cleanup cleanup -> addTombstoneEnd(entryTimestamp, cleanup.tombstoneKeys());
      case Effect.DequeueTombstones dequeue ->
          addTombstoneEnd(entryTimestamp, dequeue.removedRowKeys());
      default -> {}
    }
  }

  private void addTombstoneEnd(long timestamp, List<byte[]> rowKeys) {
    if (isInPage(timestamp) && !rowKeys.isEmpty()) {
      changes.add(CommittedChange.createTombstoneEnd(timestamp, rowKeys));
    }
  }

  private boolean isInPage(long timestamp) {
    return afterTimestamp < timestamp && timestamp <= endTimestamp;
  }

  private void addChange(
      long timestamp, TransactionId id, @Nullable TransactionId cascadeId, Mutation mutation) {
    if (!isInPage(timestamp)) {
      return;
    }
    Mutation.Details details = requireNonNull(mutation.details(), "a held mutation has no details");
    Map<byte[], Mutation.BeforeImage> imagesByKey = KeyMap.createLookupMap();
    details.beforeImages().forEach(image -> imagesByKey.put(image.key(), image));
    var rows = new ArrayList<CommittedChange.Row>();
    for (Write write : mutation.writes()) {
      Mutation.BeforeImage image = imagesByKey.get(write.key());
      if (write instanceof Write.PutRow(byte[] key, byte[] payload)) {
        rows.add(
            new CommittedChange.Row(
                key,
                image == null ? null : image.storedValue(),
                RowCodec.createStoredValue(timestamp, payload),
                /* hasTombstone= */ false));
      } else if (image != null) {
        rows.add(
            new CommittedChange.Row(write.key(), image.storedValue(), null, image.hasTombstone()));
      }
    }
    if (!rows.isEmpty() || !details.events().isEmpty()) {
      changes.add(
          new CommittedChange(
              timestamp,
              id,
              details.catalogVersion(),
              cascadeId,
              rows,
              List.of(),
              details.events(),
              followsUpgrade));
    }
  }
}
