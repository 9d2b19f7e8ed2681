package io.kindb.control.metadata;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Since;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The change log of the metadata group: its state at the oldest hold, and the commands since. It is
 * small, so it stays in memory and in the checkpoint (L1). Without a hold it is empty. If the
 * commands outgrow their limit, only a {@link CatalogHistory} remains of the oldest.
 */
public final class MetadataLog {
  record Entry(long timestamp, MetadataCommand command, int sizeBytes) {}

  record Image(
      MetadataState baseState,
      List<Entry> entries,
      SortedMap<Long, Long> timestampsByHolderId,
      @Since(6) CatalogHistory.@Nullable Image history) {}

  /** Above this size of its commands, the log drops the oldest. */
  private static final long MAX_SIZE_BYTES = 16 << 20;

  private final CatalogSegments segments;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final SortedMap<Long, Long> timestampsByHolderId = new TreeMap<>();
  private @Nullable MetadataState baseState;

  /** Ends at {@code baseState}. It is null unless a hold precedes that. */
  private @Nullable CatalogHistory history;

  private long sizeBytes;

  MetadataLog(CatalogSegments segments, @Nullable Image image) {
    this.segments = segments;
    if (image != null) {
      baseState = image.baseState;
      history =
          image.history == null
              ? null
              : new CatalogHistory(segments, image.history, image.baseState);
      image.entries.forEach(this::addEntry);
      timestampsByHolderId.putAll(image.timestampsByHolderId);
    }
  }

  /** Returns the state at {@code timestamp}, or null if the hold does not cover it (L4). */
  public @Nullable MetadataState findState(long holderId, long timestamp) {
    if (!hasCommandsAfter(holderId, timestamp)) {
      return null;
    }
    MetadataState state = requireNonNull(baseState);
    for (Entry entry : entries) {
      if (entry.timestamp <= timestamp) {
        state = state.withCommand(entry.command);
      }
    }
    return state;
  }

  /**
   * Returns the commands in {@code (afterTimestamp, endTimestamp]}, or null as {@link #findState}
   * does.
   */
  public @Nullable List<MetadataCommand.Stamped> findCommands(
      long holderId, long afterTimestamp, long endTimestamp) {
    if (!hasCommandsAfter(holderId, afterTimestamp)) {
      return null;
    }
    return entries.stream()
        .filter(entry -> afterTimestamp < entry.timestamp && entry.timestamp <= endTimestamp)
        .map(entry -> new MetadataCommand.Stamped(entry.timestamp, entry.command))
        .toList();
  }

  /** Returns the share of the log's limit that the commands after {@code timestamp} use. */
  public double computeUsageAfter(long timestamp) {
    long byteCount = 0;
    for (Entry entry : entries.reversed()) {
      if (entry.timestamp <= timestamp) {
        break;
      }
      byteCount += entry.sizeBytes;
    }
    return (double) byteCount / MAX_SIZE_BYTES;
  }

  /**
   * Yields the catalog that describes the held changes of {@code version}, or nothing without a
   * hold. Only a cascade outlives the successor of its version, and has the same steps under it
   * (I14).
   */
  public Promise<Optional<Catalog>> readCatalog(long holderId, long version) {
    if (!timestampsByHolderId.containsKey(holderId)) {
      return Promise.of(Optional.empty());
    }
    Promise<Catalog> earlier = history == null ? null : history.readCatalog(version);
    return earlier != null
        ? earlier.map(Optional::of)
        : Promise.of(Optional.ofNullable(replayCatalog(version)));
  }

  /** Returns the disk space of the history. */
  long sumStoredBytes() {
    return history == null ? 0 : history.sumStoredBytes();
  }

  /** Requires a hold. */
  long findOldestHolderId() {
    return Collections.min(timestampsByHolderId.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private @Nullable Catalog replayCatalog(long version) {
    MetadataState state = requireNonNull(baseState);
    for (Iterator<Entry> later = entries.iterator(); state.getCatalogVersion() < version; ) {
      if (!later.hasNext()) {
        return null;
      }
      state = state.withCommand(later.next().command);
    }
    Catalog previous = state.image().previousCatalog();
    return previous != null && version <= previous.version() ? previous : state.image().catalog();
  }

  @Nullable Image createImage() {
    return baseState == null
        ? null
        : new Image(
            baseState,
            List.copyOf(entries),
            new TreeMap<>(timestampsByHolderId),
            history == null ? null : history.createImage());
  }

  /** {@code state} is the result of the command. */
  void applyCommand(MetadataCommand.Stamped stamped, int commandBytes, MetadataState state) {
    if (stamped.command() instanceof MetadataCommand.UpdateLogHold(LogHoldUpdate update)) {
      switch (update.action()) {
        case ACQUIRE -> {
          timestampsByHolderId.putIfAbsent(update.holderId(), stamped.timestamp());
          baseState = baseState == null ? state : baseState;
        }
        case ADVANCE ->
            timestampsByHolderId.computeIfPresent(
                update.holderId(), (_, held) -> Math.max(held, update.timestamp()));
        case RELEASE -> timestampsByHolderId.remove(update.holderId());
      }
      trimEntries();
    } else if (baseState != null) {
      addEntry(new Entry(stamped.timestamp(), stamped.command(), commandBytes));
    }
    while (sizeBytes > MAX_SIZE_BYTES
        && ClusterFeature.CATALOG_HISTORY.isActiveIn(state.image().topology().clusterVersion())) {
      if (history == null) {
        history = new CatalogHistory(segments, requireNonNull(baseState));
      }
      long timestamp = entries.getFirst().timestamp;
      history.addState(timestamp, removeFirstEntry());
    }
    while (sizeBytes > MAX_SIZE_BYTES) {
      timestampsByHolderId.values().remove(Collections.min(timestampsByHolderId.values()));
      trimEntries();
    }
  }

  private boolean hasCommandsAfter(long holderId, long timestamp) {
    return timestamp >= timestampsByHolderId.getOrDefault(holderId, Long.MAX_VALUE)
        && (history == null || timestamp >= history.getEndTimestamp());
  }

  private void addEntry(Entry entry) {
    entries.add(entry);
    sizeBytes += entry.sizeBytes;
  }

  private void trimEntries() {
    if (timestampsByHolderId.isEmpty()) {
      baseState = null;
      deleteHistory();
      entries.clear();
      sizeBytes = 0;
      return;
    }
    long trimmedTimestamp = Collections.min(timestampsByHolderId.values());
    if (history != null && trimmedTimestamp < history.getEndTimestamp()) {
      history.trimRevisions(trimmedTimestamp);
      return;
    }
    deleteHistory();
    while (!entries.isEmpty() && entries.getFirst().timestamp <= trimmedTimestamp) {
      removeFirstEntry();
    }
  }

  private void deleteHistory() {
    if (history != null) {
      history.deleteSegments();
      history = null;
    }
  }

  /** Returns the new base state. */
  private MetadataState removeFirstEntry() {
    Entry entry = entries.remove();
    sizeBytes -= entry.sizeBytes;
    baseState = requireNonNull(baseState).withCommand(entry.command);
    return baseState;
  }
}
