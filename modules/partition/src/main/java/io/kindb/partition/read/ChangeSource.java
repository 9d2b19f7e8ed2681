package io.kindb.partition.read;

import io.kindb.partition.state.Effect.KeySpan;
import java.util.List;
import java.util.NavigableMap;

/** What a {@link SnapshotView} needs to undo the changes that follow its timestamp. */
interface ChangeSource {
  /**
   * Returns the newest change of each key; the map may omit those at or before {@code timestamp}.
   */
  NavigableMap<byte[], Change> getChangesAfter(long timestamp);

  /** Returns the ranges whose changes after {@code timestamp} are not all known. */
  List<KeySpan> findUnreadableRanges(long timestamp);

  /** Returns the vote timestamp of an insert, or {@link InsertVotes#UNKNOWN}. */
  long findInsertVote(long commitTimestamp);
}
