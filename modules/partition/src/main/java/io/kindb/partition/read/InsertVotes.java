package io.kindb.partition.read;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The vote timestamps of a partition's recent inserts, by commit timestamp. A row's version shows
 * that it was inserted after a read's timestamp, but only the vote shows whether that makes the
 * read uncertain. A transaction takes one slot however many rows it inserts.
 */
final class InsertVotes {
  /** The result for a transaction that is no longer remembered. */
  static final long UNKNOWN = 0;

  private Long2LongOpenHashMap currentVotes = new Long2LongOpenHashMap(0);
  private Long2LongOpenHashMap previousVotes = new Long2LongOpenHashMap(0);

  /** Of two transactions with one commit timestamp, the earlier vote counts for both. */
  void addVote(long commitTimestamp, long voteTimestamp) {
    long earlierVote = findVote(commitTimestamp);
    currentVotes.put(
        commitTimestamp,
        earlierVote == UNKNOWN ? voteTimestamp : Math.min(earlierVote, voteTimestamp));
  }

  long findVote(long commitTimestamp) {
    long voteTimestamp = currentVotes.get(commitTimestamp);
    return voteTimestamp != UNKNOWN ? voteTimestamp : previousVotes.get(commitTimestamp);
  }

  /** Forgets the votes that were added before the previous call. */
  void forgetOldVotes() {
    if (!currentVotes.isEmpty() || !previousVotes.isEmpty()) {
      previousVotes = currentVotes;
      currentVotes = new Long2LongOpenHashMap(previousVotes.size());
    }
  }
}
