package io.kindb.sql.statistics;

import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.runtime.Promise;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Estimates the number of keys in a range of one partition, in a logarithmic number of small reads.
 *
 * <p>Each step counts one page from each end, halves the key space between them, and continues in a
 * random half, whose keys count twice as much. That is Knuth's estimator for the size of a tree. It
 * is unbiased for any distribution of keys, and it ends at a random position of the range.
 */
final class RangeSampler {
  private static final int PAGE_SIZE = 16;
  private static final int MAX_STEP_COUNT = 40;

  /** {@code items} are those of the last step that found any. */
  record Sample(double keyCount, List<KeyValue> items) {}

  private final KeyReader reader;
  private final RandomGenerator random;

  RangeSampler(KeyReader reader, RandomGenerator random) {
    this.reader = reader;
    this.random = random;
  }

  Promise<Sample> sampleRange(KeyRange range) {
    return sampleRange(range, MAX_STEP_COUNT);
  }

  /** Yields the mean of {@code walkCount} estimates, or the first one if that has read all keys. */
  Promise<Double> estimateKeyCount(KeyRange range, int walkCount) {
    return sampleRange(range)
        .then(
            sample ->
                walkCount == 1 || sample.keyCount < 2 * PAGE_SIZE
                    ? Promise.of(sample.keyCount)
                    : estimateKeyCount(range, walkCount - 1)
                        .map(mean -> mean + (sample.keyCount - mean) / walkCount));
  }

  private Promise<Sample> sampleRange(KeyRange range, int stepCount) {
    return reader
        .readPage(range, PAGE_SIZE)
        .then(
            first -> {
              var items = new ArrayList<>(KeyValue.listPage(first));
              KeyRange rest = range.getRemainder(first);
              if (rest == null || rest.isEmpty()) {
                return Promise.of(new Sample(items.size(), items));
              }
              var backward =
                  new KeyRange(
                      rest.startKey(), rest.endKey(), /* descending= */ true, range.rowTableId());
              return reader
                  .readPage(backward, PAGE_SIZE)
                  .then(
                      last -> {
                        items.addAll(KeyValue.listPage(last));
                        KeyRange middle = backward.getRemainder(last);
                        KeyRange half =
                            middle == null || stepCount == 0 ? null : selectHalf(middle);
                        return half == null || half.isEmpty()
                            ? Promise.of(new Sample(items.size(), items))
                            : sampleRange(half, stepCount - 1)
                                .map(
                                    inner ->
                                        new Sample(
                                            items.size() + 2 * inner.keyCount,
                                            inner.items.isEmpty() ? items : inner.items));
                      });
            });
  }

  /** Both ends of {@code range} have one header, and so has their mean. */
  private KeyRange selectHalf(KeyRange range) {
    int length = Math.max(range.startKey().length, range.endKey().length);
    byte[] mean =
        new BigInteger(1, Arrays.copyOf(range.startKey(), length))
            .add(new BigInteger(1, Arrays.copyOf(range.endKey(), length)))
            .shiftRight(1)
            .setBit(Byte.SIZE * length) // Retains the leading zeros.
            .toByteArray();
    byte[] middleKey = Arrays.copyOfRange(mean, 1, mean.length);
    return random.nextBoolean()
        ? new KeyRange(range.startKey(), middleKey, /* descending= */ false, range.rowTableId())
        : new KeyRange(middleKey, range.endKey(), /* descending= */ false, range.rowTableId());
  }
}
