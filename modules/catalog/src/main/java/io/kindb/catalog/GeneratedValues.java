package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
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

  public boolean isEmpty() {
    return generators.length == 0;
  }

  /**
   * Computes each generated column that is null in {@code values}. Throws if an expression fails.
   */
  public void fillValues(@Nullable Object[] values) {
    fillValues(values, function -> requireNonNull(function.computeKeyValues(values))[0]);
  }

  /** Leaves the evaluation of each expression for {@code values} to {@code evaluator}. */
  public void fillValues(
      @Nullable Object[] values,
      Function<IndexExpressions.KeyFunction, @Nullable Object> evaluator) {
    for (Generator generator : generators) {
      if (values[generator.columnId] == null) {
        values[generator.columnId] = evaluator.apply(generator.function.getFunction());
      }
    }
  }

  /** Returns a copy of {@code values} in which every generated column is computed. */
  public @Nullable Object[] recomputeValues(@Nullable Object[] values) {
    @Nullable Object[] copy = clearValues(values);
    fillValues(copy);
    return copy;
  }

  /** Returns a copy of {@code values} in which every generated column is null. */
  public @Nullable Object[] clearValues(@Nullable Object[] values) {
    @Nullable Object[] copy = values.clone();
    for (Generator generator : generators) {
      copy[generator.columnId] = null;
    }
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
