package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.TermFilter;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.IndexTerms;
import io.kindb.transaction.TermSearch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that may satisfy {@code conditions} through a GIN index. Its consumer must test
 * them.
 *
 * @param scope the values of {@link TermSearch#scopeValues}
 * @param fallback reads the table if the conditions' values prove to require no term, as {@code
 *     LIKE '%a%'} does
 */
public record TermScan(
    TableSource source,
    IndexSchema index,
    KeyPrefix scope,
    List<Condition> conditions,
    AccessPath fallback)
    implements AccessPath {
  /** Each term is a read. */
  private static final int MAX_TERM_COUNT = 512;

  /** {@code key operator operand}, for the part of the index's key that has {@code terms}. */
  public record Condition(IndexTerms terms, String operator, BoundExpression operand) {}

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.defer(
        frame.evaluateOnce(
            row ->
                openForRow(frame, row, rowLimit, () -> fallback.openExpecting(frame, rowLimit))));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public Promise<List<RowSource>> openForRows(
      Frame frame, List<@Nullable Object[]> outerRows, long expectedRowCount) {
    frame.releaseBatches(this);
    // A search holds its lists before it reports them, so they run one at a time.
    return Promise.of(
        outerRows.stream()
            .map(
                outerRow ->
                    frame.openOnDemand(
                        outerRow,
                        row ->
                            openForRow(
                                frame,
                                row,
                                expectedRowCount,
                                () ->
                                    RowSource.defer(
                                        fallback
                                            .openForRows(
                                                frame,
                                                Collections.singletonList(row),
                                                expectedRowCount)
                                            .map(List::getFirst)))))
            .toList());
  }

  private RowSource openForRow(
      Frame frame, @Nullable Object[] row, long rowLimit, Supplier<RowSource> fallbackOpener) {
    var parts = new ArrayList<TermFilter>();
    for (Condition condition : conditions) {
      Object operand = condition.operand.evaluate(row, frame);
      TermFilter part =
          operand == null
              ? TermFilter.AtLeast.NO_ROWS
              : condition.terms.createQuery(condition.operator, operand, frame);
      parts.add(part.countTerms() <= MAX_TERM_COUNT ? part : TermFilter.AtLeast.ALL_ROWS);
    }
    TermFilter query = TermFilter.requireAll(parts);
    if (query.countTerms() == 0) {
      return query.equals(TermFilter.AtLeast.NO_ROWS)
          ? RowSource.EMPTY
          : ConcatenatedSource.of(List.of(fallbackOpener), Supplier::get);
    }
    frame.getSession().getActivity().recordIndexScan(index.getIndex().id());
    RowSource rows =
        ConcatenatedSource.of(
            scope.evaluatePrefixes(frame, row),
            values ->
                source.readCursor(
                    frame,
                    this,
                    frame
                        .getRowReads()
                        .searchRows(
                            new TermSearch(
                                source.table(),
                                index,
                                values,
                                query,
                                frame.isStableOrderRequired(),
                                (int) Math.min(rowLimit, Integer.MAX_VALUE)))));
    return frame.holdUntilEnd(rows, this, frame.getOperandBytes());
  }

  /** Returns whether each search asks all partitions. */
  public boolean spansPartitions() {
    return scope.values().isEmpty() || (index.isLocal() && index.getKeyColumns().size() > 1);
  }

  @Override
  public PlanDescription describe() {
    List<String> descriptions = scope.describeConditions();
    List<IndexExpressions.Key> keys = requireNonNull(index.getIndex().expressions()).keys();
    conditions.forEach(
        condition ->
            descriptions.add(
                keys.get(condition.terms.keyIndex()).text() + " " + condition.operator + " ?"));
    String details = "Index Cond: " + String.join(" AND ", descriptions);
    return new PlanDescription(
            "GIN Scan using %s on %s"
                .formatted(index.getIndex().name(), source.table().getTable().name()),
            spansPartitions() ? List.of(details, "Partitions: all") : List.of(details),
            List.of())
        .withConditions(scope.listArrays());
  }
}
