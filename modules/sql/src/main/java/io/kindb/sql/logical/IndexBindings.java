package io.kindb.sql.logical;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Index;
import io.kindb.sql.ddl.BoundIndex;
import io.kindb.sql.expression.FunctionRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The partial and expression indexes that one statement considers. */
public final class IndexBindings {
  private final FunctionRegistry functions;
  private final Map<List<Integer>, BoundIndex> boundIndexes = new HashMap<>();
  private boolean prefersLiterals;

  public IndexBindings(FunctionRegistry functions) {
    this.functions = functions;
  }

  /** Binds a partial or expression index over rows that hold its table from {@code offset} on. */
  public BoundIndex bindIndex(Index index, int offset) {
    return boundIndexes.computeIfAbsent(
        List.of(index.id(), offset),
        _ -> BoundIndex.bind(functions, requireNonNull(index.expressions()), offset));
  }

  /** Records that an index could apply if the statement had literals in place of its parameters. */
  public void recordLiteralPreference() {
    prefersLiterals = true;
  }

  public boolean prefersLiterals() {
    return prefersLiterals;
  }
}
