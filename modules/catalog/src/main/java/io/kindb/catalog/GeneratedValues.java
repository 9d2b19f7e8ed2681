package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the stored generated columns of one table. Thread-safe. */
public final class GeneratedValues {
  private record Generator(int columnId, List<Integer> inputIds, ComputedKey function) {}

  private final Generator[] generators;

  GeneratedValues(Table table, IndexExpressions.Compiler compiler) {
    var found = new ArrayList<Generator>();
    for (Column column : table.columns()) {
      Generation generation = column.generation();
      if (generation != null) {
        found.add(
            new Generator(
                column.id(),
                generation.listInputIds(),
                new ComputedKey(generation.toKeyExpressions(column, table.columns()), compiler)));
      }
    }
    generators = found.toArray(Generator[]::new);
  }

  /**
   * Computes each generated column that is null in {@code values}. Throws if an expression fails.
   */
  public void fillValues(@Nullable Object[] values) {
    for (Generator generator : generators) {
      if (values[generator.columnId] == null) {
        values[generator.columnId] = requireNonNull(generator.function.computeValues(values))[0];
      }
    }
  }

  /** Returns a copy of {@code values} in which every generated column is computed. */
  public @Nullable Object[] recomputeValues(@Nullable Object[] values) {
    @Nullable Object[] copy = values.clone();
    for (Generator generator : generators) {
      copy[generator.columnId] = null;
    }
    fillValues(copy);
    return copy;
  }

  /**
   * As {@link #fillValues}, and also computes those with an input that differs from {@code
   * oldValues}.
   */
  public void updateValues(@Nullable Object[] oldValues, @Nullable Object[] values) {
    for (Generator generator : generators) {
      if (generator.inputIds.stream().anyMatch(id -> !Objects.equals(oldValues[id], values[id]))) {
        values[generator.columnId] = null;
      }
    }
    fillValues(values);
  }
}
