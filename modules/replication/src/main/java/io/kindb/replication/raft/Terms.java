package io.kindb.replication.raft;

import io.kindb.replication.Replica;
import java.util.random.RandomGenerator;

/**
 * The layout of a term, from its high bits down: an epoch, the number of the election within that
 * epoch, and random bits. Election 0 of an epoch is a {@link RecoveryElection}.
 *
 * <p>The random bits keep a store that has lost a vote from voting in that term again, so {@link
 * DivergenceGuard} can distinguish the two histories.
 */
final class Terms {
  private static final int NUMBER_BITS = 18;
  private static final int EPOCH_SHIFT = NUMBER_BITS + Replica.RANDOM_TERM_BITS;

  static final long MAX_EPOCH = (Long.MAX_VALUE >>> EPOCH_SHIFT) - 1;

  private Terms() {}

  static long getEpoch(long term) {
    return term >>> EPOCH_SHIFT;
  }

  /** Returns a term for the ordinary election after {@code term}. Its number may carry. */
  static long drawNextTerm(long term, RandomGenerator random) {
    return term < Replica.FIRST_ELECTED_TERM
        ? term + 1
        : appendRandomBits((term >>> Replica.RANDOM_TERM_BITS) + 1, random);
  }

  static long drawRecoveryTerm(long epoch, RandomGenerator random) {
    return appendRandomBits(epoch << NUMBER_BITS, random);
  }

  private static long appendRandomBits(long highBits, RandomGenerator random) {
    return highBits << Replica.RANDOM_TERM_BITS | random.nextInt(1 << Replica.RANDOM_TERM_BITS);
  }
}
