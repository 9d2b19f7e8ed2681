package io.kindb.backup.archive;

import io.kindb.partition.protocol.LoggedEntry;
import java.util.List;

/** Entries of some partitions' change logs. */
public record LogChunk(List<Section> sections) {
  /** Consecutive entries of one partition. */
  public record Section(int partitionId, List<LoggedEntry> entries) {}
}
