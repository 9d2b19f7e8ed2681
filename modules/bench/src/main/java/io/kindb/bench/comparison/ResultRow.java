package io.kindb.bench.comparison;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One row of a result, as text. */
public record ResultRow(List<@Nullable String> values) implements Comparable<ResultRow> {
  /** Returns the value at {@code index}, or an empty text for NULL. */
  public String getText(int index) {
    return Objects.toString(values.get(index), "");
  }

  @Override
  public int compareTo(ResultRow other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
