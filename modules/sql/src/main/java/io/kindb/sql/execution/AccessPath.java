package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A way to read a table. Its key expressions may read a row of the left side of a join. */
public sealed interface AccessPath extends Operator
    permits KeyLookup, IndexScan, IndexUnion, TermScan {
  /** Yields, for each of {@code outerRows}, a source whose first read is already in progress. */
  Promise<List<RowSource>> openForRows(
      Frame frame, List<@Nullable Object[]> outerRows, long expectedRowCount);
}
