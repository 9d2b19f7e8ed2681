package io.kindb.txn.sequence;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Sequence;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.txn.Gateway;
import io.kindb.txn.InternalRows;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of a sequence. The content is {@code value(8) called(1)}.
 *
 * @param isCalled whether {@code value} has been handed out already
 */
public record SequenceCounter(long value, boolean isCalled) {

  private static final int FORMAT = 1;

  /** Yields the newest state. No node has handed out a value beyond it. */
  public static Promise<SequenceCounter> readCounter(Gateway gateway, Sequence sequence) {
    return InternalRows.executeWithRetries(
        gateway,
        rows ->
            rows.readRow(createKey(sequence, rows.getPartitionCount()))
                .map(stored -> decode(sequence, stored.orElse(null))));
  }

  static byte[] createKey(Sequence sequence, int partitionCount) {
    return Keys.createRelationPrefix(1 + sequence.id() % partitionCount, sequence.id());
  }

  static SequenceCounter decode(Sequence sequence, byte @Nullable [] storedValue) {
    if (storedValue == null) {
      return new SequenceCounter(sequence.start(), false);
    }
    ByteReader reader = InternalRows.openContent(storedValue, FORMAT);
    return new SequenceCounter(reader.readLong(), reader.readBoolean());
  }

  byte[] encodePayload() {
    ByteWriter writer = InternalRows.startPayload(FORMAT);
    writer.writeLong(value);
    writer.writeBoolean(isCalled);
    return writer.toByteArray();
  }

  long getNextValue(Sequence sequence) {
    return isCalled ? value + sequence.increment() : value;
  }

  /** Returns how many values remain, up to {@code maxCount}. */
  long countRemaining(Sequence sequence, long maxCount) {
    long limit = sequence.increment() > 0 ? sequence.maximum() : sequence.minimum();
    BigInteger stepCount =
        BigInteger.valueOf(limit)
            .subtract(BigInteger.valueOf(value))
            .divide(BigInteger.valueOf(sequence.increment()));
    BigInteger count = isCalled ? stepCount : stepCount.add(BigInteger.ONE);
    return count.min(BigInteger.valueOf(maxCount)).max(BigInteger.ZERO).longValue();
  }
}
