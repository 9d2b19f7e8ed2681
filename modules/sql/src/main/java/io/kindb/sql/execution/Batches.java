package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Steps through lists in bounded or asynchronous pieces. */
public final class Batches {
  private Batches() {}

  static <T> List<List<T>> splitIntoChunks(List<T> items, int chunkSize) {
    var chunks = new ArrayList<List<T>>(items.size() / chunkSize + 1);
    for (int start = 0; start < items.size(); start += chunkSize) {
      chunks.add(items.subList(start, Math.min(items.size(), start + chunkSize)));
    }
    return chunks;
  }

  static List<@Nullable Object[]> mapRows(
      List<@Nullable Object[]> batch, UnaryOperator<@Nullable Object[]> mapper) {
    var mapped = new ArrayList<@Nullable Object[]>(batch.size());
    for (int index = 0; index < batch.size(); index++) {
      mapped.add(mapper.apply(batch.get(index)));
    }
    return mapped;
  }

  /** Runs {@code action} for each item once that of the previous item has completed. */
  public static <T> Promise<Unit> forEachInTurn(List<T> items, Function<T, Promise<Unit>> action) {
    Iterator<T> remaining = items.iterator();
    return Promise.repeatWhile(
        () ->
            remaining.hasNext()
                ? action.apply(remaining.next()).map(_ -> true)
                : Promise.of(false));
  }
}
