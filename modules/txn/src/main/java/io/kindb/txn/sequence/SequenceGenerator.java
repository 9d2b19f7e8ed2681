package io.kindb.txn.sequence;

import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.CommitOutcome;
import io.kindb.txn.CommitRequest;
import io.kindb.txn.Gateway;
import io.kindb.txn.RetryException;
import io.kindb.txn.RetrySchedule;
import io.kindb.txn.read.KeyReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
    var retries = new RetrySchedule(gateway);
    TransactionId age = gateway.committer().createTransactionId();
    return Promise.repeatWhile(
        () -> {
          Schema schema = gateway.getLatestSchema();
          return attemptUpdate(schema, sequence, update, age)
              .handle(
                  _ -> Promise.of(false),
                  failure ->
                      failure instanceof RetryException retry
                          ? retries.awaitRetry(retry, schema.getVersion()).map(_ -> true)
                          : Promise.failed(failure));
        });
  }

  private Promise<Unit> attemptUpdate(
      Schema schema,
      Sequence sequence,
      Function<SequenceCounter, Reservation> update,
      TransactionId age) {
    byte[] key = SequenceCounter.createKey(sequence, schema.getPartitionCount());
    return new KeyReader(gateway, schema, null, () -> {})
        .getRows(List.of(key))
        .then(
            rows -> {
              byte[] stored = rows.getFirst().value();
              Reservation reservation = update.apply(SequenceCounter.decode(sequence, stored));
              var request = new CommitRequest(FenceTag.forTransaction(schema.getVersion()));
              request.addCondition(createCondition(key, stored));
              request.addWrite(new Write.PutRow(key, reservation.counter.encodePayload()));
              return gateway
                  .committer()
                  .commit(request, age)
                  .map(outcome -> install(sequence, reservation, outcome));
            });
  }

  private static Condition createCondition(byte[] key, byte @Nullable [] stored) {
    return stored == null
        ? new Condition.RowAbsent(key, LockMode.EXCLUSIVE)
        : new Condition.RowLive(
            key, LockMode.UPDATE, RowCodec.getVersion(stored), Condition.ANY, Condition.ANY);
  }

  /** A block whose outcome is unknown is never used, which at worst leaves a gap. */
  private Unit install(Sequence sequence, Reservation reservation, CommitOutcome outcome) {
    switch (outcome) {
      case CommitOutcome.Committed committed ->
          cache.installBlock(
              sequence,
              reservation.firstValue,
              reservation.size,
              committed.timestamp(),
              gateway.loop().getMonotonicMillis());
      case CommitOutcome.Aborted aborted -> throw RetryException.forAbort(aborted.reason(), null);
      case CommitOutcome.Unknown _ ->
          throw new SqlException(
              reservation.size == 0
                  ? SqlState.STATEMENT_COMPLETION_UNKNOWN
                  : SqlState.SERIALIZATION_FAILURE,
              "the partition of sequence \"%s\" is unavailable".formatted(sequence.name()));
    }
    return Unit.VALUE;
  }
}
