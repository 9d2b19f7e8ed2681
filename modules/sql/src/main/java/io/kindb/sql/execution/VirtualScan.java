package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.system.VirtualTable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads a system relation, which may omit rows that fail {@code predicate}.
 *
 * @param keyConditions those of {@code predicate} that an index can apply
 */
public record VirtualScan(
    VirtualTable table, BoundExpression predicate, List<CatalogKeys> keyConditions)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    if (table.isStreamed()) {
      return table.streamRows(frame.getRowAccess(), frame, computeLowerBounds(frame))::get;
    }
    if (table.isDerivedFromCatalog()) {
      Promise<CatalogRows> rows =
          frame
              .getExecution()
              .computeOnce(
                  table,
                  root -> root.readClusterState(() -> Promise.of(new CatalogRows(table, root))));
      return RowSource.defer(rows.then(source -> openRows(frame, source)).map(frame::createSource));
    }
    Promise<List<@Nullable Object[]>> rows =
        frame
            .getExecution()
            .computeOnce(table, root -> root.readClusterState(() -> table.readRows(root)));
    return RowSource.defer(rows.map(allRows -> frame.createSource(allRows.iterator())));
  }

  /** A key that cannot be evaluated leaves its error to a row that the other conditions accept. */
  private Promise<Iterator<@Nullable Object[]>> openRows(Frame frame, CatalogRows source) {
    if (keyConditions.isEmpty()) {
      return Promise.of(source.openScan());
    }
    return Promise.start(() -> frame.evaluateOnce(_ -> findFewestRows(frame).iterator()))
        .recover(
            failure ->
                Filter.isDataException(failure)
                    ? Promise.of(source.openScan())
                    : Promise.failed(failure));
  }

  private List<@Nullable Object[]> findFewestRows(Frame frame) {
    return keyConditions.stream()
        .map(keys -> table.findRows(frame, keys.columnIndex(), keys.evaluateKeys(frame)))
        .min(Comparator.comparingInt(List::size))
        .orElseThrow();
  }

  /** Returns, by column name, the integers below which a value fails the predicate. */
  private Map<String, Long> computeLowerBounds(Frame frame) {
    var boundsByName = new HashMap<String, Long>();
    for (BoundExpression conjunct : BoundAnd.splitConjuncts(predicate)) {
      if (conjunct instanceof BoundComparison(var operator, BoundColumn column, var value)
          && !operator.acceptsOrder(-1)
          && (value instanceof BoundConstant || value instanceof BoundParameter)
          && value.evaluate(Frame.EMPTY_ROW, frame) instanceof Long bound) {
        boundsByName.merge(table.getColumns().get(column.index()).name(), bound, Math::max);
      }
    }
    return boundsByName;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(
        (keyConditions.isEmpty() ? "System Scan on " : "System Lookup on ") + table.getName());
  }
}
