package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Steps through lists in bounded or asynchronous pieces. */
public final class Batches {
  /** Limits a batch of wide rows, such as those of a join, whose arrays are not reserved. */
  static final int MAX_VALUE_COUNT = 1 << 17;

  private Batches() {}

  /** Returns whether {@code batch} has reached {@link #MAX_VALUE_COUNT}. */
  static boolean isFull(List<@Nullable Object[]> batch) {
    return !batch.isEmpty() && (long) batch.size() * batch.getFirst().length >= MAX_VALUE_COUNT;
  }

  static <T> List<List<T>> splitIntoChunks(List<T> items, int chunkSize) {
    return new AbstractList<>() {
      @Override
      public List<T> get(int index) {
        int start = index * chunkSize;
        return items.subList(start, Math.min(items.size(), start + chunkSize));
      }

      @Override
      public int size() {
        return Math.ceilDiv(items.size(), chunkSize);
      }
    };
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
  public static <T> Promise<Unit> forEachSerially(
      List<T> items, Function<T, Promise<Unit>> action) {
    Iterator<T> remaining = items.iterator();
    return Promise.repeatWhile(
        () ->
            remaining.hasNext()
                ? action.apply(remaining.next()).map(_ -> true)
                : Promise.of(false));
  }
}
