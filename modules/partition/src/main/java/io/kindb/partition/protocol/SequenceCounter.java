package io.kindb.partition.protocol;

import io.kindb.catalog.Sequence;
import java.math.BigInteger;

/**
 * The state of a sequence.
 *
 * @param isCalled whether {@code value} has been allocated already
 * @param generation the number of times that {@code setval} has taken effect
 */
public record SequenceCounter(long value, boolean isCalled, long generation) {
  /** Returns the next value. It is in bounds only if {@link #countRemaining} is positive. */
  public long getNextValue(Sequence sequence) {
    return isCalled ? value + sequence.increment() : value;
  }

  /** Returns how many values remain, up to {@code maxCount}. */
  public long countRemaining(Sequence sequence, long maxCount) {
    return countWithin(sequence, sequence.minimum(), sequence.maximum(), maxCount);
  }

  /** As {@link #countRemaining}, for the next values that the pending bounds also allow. */
  public long countAllowed(Sequence sequence, long maxCount) {
    long count =
        sequence.allowsValue(getNextValue(sequence)) ? countRemaining(sequence, maxCount) : 0;
    Sequence.Bounds pending = sequence.pendingBounds();
    return pending == null
        ? count
        : countWithin(sequence, pending.minimum(), pending.maximum(), count);
  }

  private long countWithin(Sequence sequence, long minimum, long maximum, long maxCount) {
    long limit = sequence.increment() > 0 ? maximum : minimum;
    if (sequence.increment() > 0 ? value > limit : value < limit) {
      return 0; // A narrower type has moved the limit past the counter.
    }
    BigInteger stepCount =
        BigInteger.valueOf(limit)
            .subtract(BigInteger.valueOf(value))
            .divide(BigInteger.valueOf(sequence.increment()));
    BigInteger count = isCalled ? stepCount : stepCount.add(BigInteger.ONE);
    return count.min(BigInteger.valueOf(maxCount)).max(BigInteger.ZERO).longValue();
  }

  /** Returns the state after the next {@code count} values, which must remain. */
  public SequenceCounter advance(Sequence sequence, long count) {
    return count == 0
        ? this
        : new SequenceCounter(
            getNextValue(sequence) + (count - 1) * sequence.increment(), true, generation);
  }
}
