package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.system.VirtualTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a system relation, which may omit rows that fail {@code predicate}. */
public record VirtualScan(VirtualTable table, BoundExpression predicate) implements Operator {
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
      return RowSource.defer(rows.map(source -> frame.createSource(source.openScan())));
    }
    Promise<List<@Nullable Object[]>> rows =
        frame
            .getExecution()
            .computeOnce(table, root -> root.readClusterState(() -> table.readRows(root)));
    return RowSource.defer(rows.map(allRows -> frame.createSource(allRows.iterator())));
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
    return PlanDescription.of("System Scan on " + table.getName());
  }
}
