package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a sequence of sources. Each is requested when the one before it has ended. */
final class ConcatenatedSource implements RowSource {
  private final Supplier<Promise<Optional<RowSource>>> sourceSupplier;
  private RowSource current = EMPTY;
  private List<@Nullable Object[]> batch = List.of();

  /** {@code sourceSupplier} yields the next source, or nothing after the last. */
  ConcatenatedSource(Supplier<Promise<Optional<RowSource>>> sourceSupplier) {
    this.sourceSupplier = sourceSupplier;
  }

  /** Concatenates the sources that {@code opener} opens for each of {@code items}. */
  static <T> RowSource of(List<T> items, Function<T, RowSource> opener) {
    Iterator<T> remaining = items.iterator();
    return new ConcatenatedSource(
        () ->
            Promise.of(
                remaining.hasNext()
                    ? Optional.of(opener.apply(remaining.next()))
                    : Optional.empty()));
  }

  @Override
  public Promise<List<@Nullable Object[]>> readBatch() {
    return Promise.repeatWhile(() -> current.readBatch().then(this::acceptBatch)).map(_ -> batch);
  }

  /** Yields true if reading must go on, with the next source. */
  private Promise<Boolean> acceptBatch(List<@Nullable Object[]> rows) {
    batch = rows;
    if (!rows.isEmpty()) {
      return Promise.of(false);
    }
    return sourceSupplier
        .get()
        .map(
            next -> {
              current = next.orElse(EMPTY);
              return next.isPresent();
            });
  }
}
