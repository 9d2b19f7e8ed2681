package io.kindb.sql.plan;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.Delete;
import io.kindb.sql.execution.DeleteByKey;
import io.kindb.sql.execution.Distinct;
import io.kindb.sql.execution.KeyLookup;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RowLocker;
import io.kindb.sql.execution.TableSource;
import io.kindb.sql.execution.Update;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans UPDATE and DELETE. */
final class ModifyPlanner {
  private final TargetTable target;
  private final Scope scope;
  private final Operator matchingRows;
  private final RowLocker locker;
  private final @Nullable PatchPlanner patchPlanner;

  ModifyPlanner(
      Environment environment,
      DmlStatement statement,
      List<FromItem> otherItems,
      @Nullable Expression where) {
    target = new TargetTable(environment.context(), statement.table());
    var fromBinder = new FromBinder(environment, null);
    FromBinder.Items from =
        fromBinder.bindTarget(target.getSchema(), statement.alias(), otherItems);
    scope = from.scope();
    int firstReadColumn =
        environment.context().collectColumns(from.tree().listExpressions()).nextSetBit(0);
    if (firstReadColumn >= 0 && firstReadColumn < target.getSchema().getTable().columns().size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "invalid reference to FROM-clause entry for table \"%s\""
              .formatted(scope.relations().getFirst().name()));
    }
    patchPlanner =
        from.tree() instanceof JoinTree.Stored stored
            ? new PatchPlanner(environment.context(), stored)
            : null;
    List<BoundExpression> conjuncts = new ClauseBinder(scope, "WHERE").bindConjuncts(where);

    Operator joined =
        new JoinPlanner(
                environment.context(), fromBinder.getColumnCount(), from.tree().getColumns())
            .planTree(from.tree(), conjuncts, DesiredOrder.NONE)
            .operator();
    var source = new TableSource(target.getSchema(), true);
    var targetNode = new JoinTree.Stored(source, new ColumnRange(0, source.getColumnCount()));
    locker =
        new LockPlanner(environment.context(), from.tree(), List.of(targetNode), conjuncts)
            .getLocker();
    matchingRows =
        otherItems.isEmpty()
            ? joined
            : new Distinct(
                joined,
                listKeyColumns(target.getSchema().getTable()),
                TargetGrouping.startsWithTarget(joined)
                    || TargetGrouping.hasOneRowPerTarget(
                        environment.context(), from.tree(), conjuncts));
  }

  Scope getScope() {
    return scope;
  }

  private static List<BoundColumn> listKeyColumns(Table table) {
    return table.primaryKeyColumnIds().stream()
        .map(id -> OutputColumn.bindColumn(table.columns().get(id), 0))
        .toList();
  }

  WritePlan planUpdate(List<DmlStatement.Assignment> assignments, boolean returnsRows) {
    var update =
        new Update(
            matchingRows,
            locker,
            target.bindConstraints(),
            target.bindAssignments(assignments, scope));
    return new WritePlan(
        returnsRows || patchPlanner == null ? update : patchPlanner.planPatch(update), scope);
  }

  /** A delete of one key needs no read, unless it returns the row. */
  WritePlan planDelete(boolean returnsRows) {
    if (!returnsRows
        && matchingRows instanceof KeyLookup lookup
        && !lookup.key().hasMultipleValues()) {
      return new WritePlan(new DeleteByKey(lookup), scope);
    }
    return new WritePlan(new Delete(matchingRows, locker, target.getSchema()), scope);
  }
}
