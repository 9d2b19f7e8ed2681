package io.kindb.txn.sequence;

import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import io.kindb.txn.InternalRows;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** One event loop's access to sequences. It reserves at most one block per sequence at a time. */
public final class SequenceGenerator {
  /** A new counter, and the values that storing it reserves. */
  private record Reservation(SequenceCounter counter, long firstValue, long size) {}

  private final Gateway gateway;
  private final SequenceCache cache;
  private final Map<Integer, Promise<Unit>> refillsBySequenceId = new HashMap<>();

  public SequenceGenerator(Gateway gateway, SequenceCache cache) {
    this.gateway = gateway;
    this.cache = cache;
  }

  public Promise<Long> getNextValue(Sequence sequence) {
    Long value = cache.takeValue(sequence);
    if (value != null) {
      return Promise.of(value);
    }
    Promise<Unit> refill = refillsBySequenceId.get(sequence.id());
    if (refill == null || refill.isDone()) {
      refill = updateCounter(sequence, counter -> reserveBlock(sequence, counter));
      refillsBySequenceId.put(sequence.id(), refill);
    }
    return refill.then(_ -> getNextValue(sequence));
  }

  public Promise<Unit> setValue(Sequence sequence, long value, boolean isCalled) {
    if (value < sequence.minimum() || value > sequence.maximum()) {
      return Promise.failed(
          new SqlException(
              SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
              "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
                  .formatted(value, sequence.name(), sequence.minimum(), sequence.maximum())));
    }
    return updateCounter(
        sequence, _ -> new Reservation(new SequenceCounter(value, isCalled), value, 0));
  }

  private Reservation reserveBlock(Sequence sequence, SequenceCounter counter) {
    long maxSize = cache.selectBlockSize(sequence, gateway.loop().getMonotonicMillis());
    long size = counter.countRemaining(sequence, maxSize);
    if (size == 0) {
      boolean ascending = sequence.increment() > 0;
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  ascending ? "maximum" : "minimum",
                  sequence.name(),
                  ascending ? sequence.maximum() : sequence.minimum()));
    }
    long firstValue = counter.getNextValue(sequence);
    long lastValue = firstValue + (size - 1) * sequence.increment();
    return new Reservation(new SequenceCounter(lastValue, true), firstValue, size);
  }

  private Promise<Unit> updateCounter(
      Sequence sequence, Function<SequenceCounter, Reservation> update) {
    return InternalRows.executeWithRetries(gateway, rows -> attemptUpdate(rows, sequence, update));
  }

  private Promise<Unit> attemptUpdate(
      InternalRows rows, Sequence sequence, Function<SequenceCounter, Reservation> update) {
    byte[] key = SequenceCounter.createKey(sequence, rows.getPartitionCount());
    return rows.readRow(key)
        .then(
            stored -> {
              Reservation reservation =
                  update.apply(SequenceCounter.decode(sequence, stored.orElse(null)));
              return rows.replaceRow(key, stored.orElse(null), reservation.counter.encodePayload())
                  .map(timestamp -> install(sequence, reservation, timestamp));
            });
  }

  /** A block whose outcome is unknown is never used, which at worst leaves a gap. */
  private Unit install(Sequence sequence, Reservation reservation, Optional<Long> commitTimestamp) {
    if (commitTimestamp.isEmpty()) {
      throw new SqlException(
          reservation.size == 0
              ? SqlState.STATEMENT_COMPLETION_UNKNOWN
              : SqlState.SERIALIZATION_FAILURE,
          "the partition of sequence \"%s\" is unavailable".formatted(sequence.name()));
    }
    cache.installBlock(
        sequence,
        reservation.firstValue,
        reservation.size,
        commitTimestamp.get(),
        gateway.loop().getMonotonicMillis());
    return Unit.VALUE;
  }
}
