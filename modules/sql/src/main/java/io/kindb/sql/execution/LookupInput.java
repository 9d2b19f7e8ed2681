package io.kindb.sql.execution;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The right side of a join that reads a table by keys from the left rows, many rows at a time. */
public record LookupInput(AccessPath path, ColumnRange columns) implements Join.Input {
  @Override
  public Join.Matcher open(Frame frame) {
    return openExpecting(frame, Operator.NO_LIMIT);
  }

  /** The consumer probably needs {@code expectedRowCount} candidates of each left row. */
  Join.Matcher openExpecting(Frame frame, long expectedRowCount) {
    if (isKeyLookup()) {
      var cache = new LookupCache(frame, (KeyLookup) path);
      return leftRows ->
          cache.openForRows(leftRows).map(sources -> mergeSources(leftRows, sources));
    }
    return leftRows ->
        path.openForRows(frame, leftRows, expectedRowCount)
            .map(sources -> mergeSources(leftRows, sources));
  }

  private List<RowSource> mergeSources(List<@Nullable Object[]> leftRows, List<RowSource> sources) {
    var merged = new ArrayList<RowSource>(sources.size());
    for (int index = 0; index < sources.size(); index++) {
      @Nullable Object[] leftRow = leftRows.get(index);
      merged.add(sources.get(index).mapRows(row -> columns.mergeRow(leftRow, row, 0)));
    }
    return merged;
  }

  @Override
  public boolean isKeyLookup() {
    return path instanceof KeyLookup lookup && !lookup.key().hasMultipleValues();
  }

  @Override
  public boolean isRangeLookup() {
    return path instanceof IndexScan scan
        && !scan.spansPartitions()
        && !scan.prefix().hasMultipleValues();
  }

  @Override
  public String getMethodName() {
    return "Batched Lookup";
  }

  @Override
  public PlanDescription describe() {
    return path.describeMeasured();
  }
}
