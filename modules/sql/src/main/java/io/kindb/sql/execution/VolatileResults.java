package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The results of one row's volatile calls, which each repetition of its evaluation reuses. */
final class VolatileResults {
  private final List<@Nullable Object> results = new ArrayList<>(0);
  private int position;

  /** Starts a repetition, which makes the same calls in the same order. */
  void rewind() {
    position = 0;
  }

  long estimateBytes() {
    return results.isEmpty() ? 0 : HeapSizes.estimateValueBytes(results);
  }

  int getPosition() {
    return position;
  }

  /** Discards the results from {@code newPosition} on, whose calls no repetition makes. */
  void truncate(int newPosition) {
    while (results.size() > newPosition) {
      results.removeLast();
    }
    position = newPosition;
  }

  @Nullable Object getResult(Supplier<@Nullable Object> call) {
    if (position == results.size()) {
      results.add(call.get());
    }
    return results.get(position++);
  }
}
