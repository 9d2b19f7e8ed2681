package io.kindb.partition.leader.log;

import static io.kindb.runtime.Invariants.checkLocalInvariant;

import io.kindb.partition.protocol.LoggedEntry;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.state.LogBlocks;
import java.util.ArrayList;
import java.util.List;

/** Builds one page of a change log that has at least one entry after the page's start. */
final class EntryCollector {
  private final long endTimestamp;
  private final int maxBytes;
  private final List<LoggedEntry> entries = new ArrayList<>();
  private long startOffset = -1;
  private long sizeBytes;
  private boolean hasMore;

  EntryCollector(long endTimestamp, int maxBytes) {
    this.endTimestamp = endTimestamp;
    this.maxBytes = maxBytes;
  }

  /** Returns whether the page may take another entry. */
  boolean addEntry(LogBlocks.Entry entry) {
    if (entries.isEmpty()) {
      startOffset = entry.offset();
    }
    checkLocalInvariant(
        entry.offset() == startOffset + sizeBytes,
        "the change log continues at offset=%d instead of %d",
        entry.offset(),
        startOffset + sizeBytes);
    if (entry.timestamp() > endTimestamp) {
      return false;
    }
    hasMore = !entries.isEmpty() && sizeBytes + entry.commandLength() > maxBytes;
    if (!hasMore) {
      entries.add(
          new LoggedEntry(entry.timestamp(), entry.openCommand().readRaw(entry.commandLength())));
      sizeBytes += entry.commandLength();
    }
    return !hasMore;
  }

  PartitionResponse.LogPage finishPage() {
    checkLocalInvariant(startOffset >= 0, "the change log lacks its last entry");
    return new PartitionResponse.LogPage(startOffset, entries, hasMore);
  }
}
