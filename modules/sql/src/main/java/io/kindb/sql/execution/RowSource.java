package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A stream of rows. The consumer has at most one read outstanding. */
public interface RowSource {
  /** The number of rows in a batch that is produced from memory. */
  int BATCH_SIZE = 256;

  RowSource EMPTY = () -> Promise.of(List.of());

  /** Yields the next rows, or an empty list at the end and on every later call. */
  Promise<List<@Nullable Object[]>> readBatch();

  /** Returns a source of one batch. */
  static RowSource ofBatch(Promise<List<@Nullable Object[]>> batch) {
    return new SingleBatchSource(() -> batch);
  }

  /** Returns a source that reads from {@code source} once that is available. */
  static RowSource defer(Promise<RowSource> source) {
    return source.isDone() ? source.getValue() : () -> source.then(RowSource::readBatch);
  }

  /** Returns a source that yields {@code firstBatch}, and then the batches of this source. */
  default RowSource prependBatch(Promise<List<@Nullable Object[]>> firstBatch) {
    return new RowSource() {
      private boolean started;

      @Override
      public Promise<List<@Nullable Object[]>> readBatch() {
        if (started) {
          return RowSource.this.readBatch();
        }
        started = true;
        return firstBatch;
      }
    };
  }

  /** Starts reading the first batch now. */
  default RowSource prefetch() {
    return prependBatch(readBatch());
  }

  /** Replaces each row. */
  default RowSource mapRows(UnaryOperator<@Nullable Object[]> mapper) {
    return () -> readBatch().map(batch -> Batches.mapRows(batch, mapper));
  }

  /** Replaces each batch with any number of rows. */
  default RowSource mapBatches(
      Function<List<@Nullable Object[]>, Promise<List<@Nullable Object[]>>> mapper) {
    return flatMapBatches(batch -> ofBatch(mapper.apply(batch)));
  }

  /**
   * Joins consecutive batches, so that each but the last has at least {@code minRowCount} rows, or
   * fewer that are large. {@code frame} holds its memory.
   */
  default RowSource mergeBatches(Frame frame, int minRowCount) {
    return () -> {
      var rows = new ArrayList<@Nullable Object[]>();
      long[] byteCount = {0};
      return Promise.repeatWhile(
              () ->
                  readBatch()
                      .map(
                          batch -> {
                            byteCount[0] += HeapSizes.estimateBatchBytes(batch);
                            frame.holdBatch(this, null, byteCount[0]);
                            return rows.addAll(batch)
                                && rows.size() < minRowCount
                                && byteCount[0] < frame.getMaxMergedBytes();
                          }))
          .map(_ -> rows);
    };
  }

  /** Replaces each batch with a source. */
  default RowSource flatMapBatches(Function<List<@Nullable Object[]>, RowSource> mapper) {
    return new ConcatenatedSource(
        () ->
            readBatch()
                .map(
                    batch ->
                        batch.isEmpty() ? Optional.empty() : Optional.of(mapper.apply(batch))));
  }

  /** Reads to the end. Each batch is read after {@code consumer} has finished with the last. */
  default Promise<Unit> forEachBatch(Function<List<@Nullable Object[]>, Promise<Unit>> consumer) {
    return Promise.repeatWhile(
        () ->
            readBatch()
                .then(
                    batch ->
                        batch.isEmpty()
                            ? Promise.of(false)
                            : consumer.apply(batch).map(_ -> true)));
  }

  default Promise<Unit> forEachRow(Consumer<@Nullable Object[]> consumer) {
    return forEachBatch(
        batch -> {
          batch.forEach(consumer);
          return Promise.done();
        });
  }

  /** As {@link #forEachRow(Consumer)}, but yields whenever the statement has used up a turn. */
  default Promise<Unit> forEachRow(Frame frame, Consumer<@Nullable Object[]> consumer) {
    return forEachBatch(
        batch -> frame.forEachIndex(batch.size(), index -> consumer.accept(batch.get(index))));
  }

  /** Reads all rows into memory that stays reserved until {@code frame} closes. */
  default Promise<List<@Nullable Object[]>> readAll(Frame frame) {
    var rows = new ArrayList<@Nullable Object[]>();
    return forEachRow(row -> rows.add(frame.reserveRow(row))).map(_ -> rows);
  }
}
