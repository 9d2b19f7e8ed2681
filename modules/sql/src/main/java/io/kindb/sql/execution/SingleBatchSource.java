package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A source of at most one batch, such as the result of a read by key. The sources that are derived
 * from it have one batch too, so their consumer needs no loop and no second read to find the end.
 */
final class SingleBatchSource implements RowSource {
  /** Null once the batch has been requested. */
  private @Nullable Supplier<Promise<List<@Nullable Object[]>>> batchSupplier;

  SingleBatchSource(Supplier<Promise<List<@Nullable Object[]>>> batchSupplier) {
    this.batchSupplier = batchSupplier;
  }

  @Override
  public Promise<List<@Nullable Object[]>> readBatch() {
    Supplier<Promise<List<@Nullable Object[]>>> supplier = batchSupplier;
    batchSupplier = null;
    return supplier == null ? Promise.of(List.of()) : supplier.get();
  }

  @Override
  public RowSource mapRows(UnaryOperator<@Nullable Object[]> mapper) {
    return new SingleBatchSource(() -> readBatch().map(batch -> Batches.mapRows(batch, mapper)));
  }

  @Override
  public RowSource mapBatches(
      Function<List<@Nullable Object[]>, Promise<List<@Nullable Object[]>>> mapper) {
    return new SingleBatchSource(
        () -> readBatch().then(batch -> batch.isEmpty() ? Promise.of(batch) : mapper.apply(batch)));
  }

  @Override
  public Promise<Unit> forEachBatch(Function<List<@Nullable Object[]>, Promise<Unit>> consumer) {
    return Promise.start(this::readBatch)
        .then(batch -> batch.isEmpty() ? Promise.done() : consumer.apply(batch));
  }
}
