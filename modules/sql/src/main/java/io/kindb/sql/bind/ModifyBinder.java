package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.RowLocker;
import io.kindb.sql.execution.TableSource;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan.DeleteNode;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.sql.logical.LogicalPlan.UpdateNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plans UPDATE and DELETE. */
final class ModifyBinder {
  private final TargetTable target;
  private final Scope scope;
  private final JoinBlock matchingRows;
  private final RowLocker locker;

  ModifyBinder(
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
        environment
            .context()
            .getSlots()
            .collectColumns(from.tree().listExpressions())
            .nextSetBit(0);
    if (firstReadColumn >= 0 && firstReadColumn < target.getSchema().getTable().columns().size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "invalid reference to FROM-clause entry for table \"%s\""
              .formatted(scope.relations().getFirst().name()));
    }

    List<BoundExpression> conjuncts = new ClauseBinder(scope, "WHERE").bindConjuncts(where);

    Map<Boolean, List<BoundExpression>> conjunctsByLateness =
        conjuncts.stream()
            .collect(
                Collectors.partitioningBy(environment.context().getRoutines()::observesWrites));
    matchingRows =
        new JoinBlock(
            from.tree(),
            requireNonNull(conjunctsByLateness.get(false)),
            from.tree().getColumns(),
            DesiredOrder.NONE);
    var source = new TableSource(target.getSchema(), true);
    var targetNode = new JoinTree.Stored(source, new ColumnRange(0, source.getColumnCount()));
    locker =
        new LockBinder(environment.context(), from.tree(), List.of(targetNode), conjuncts)
            .getLocker()
            .withLateConjuncts(requireNonNull(conjunctsByLateness.get(true)));
  }

  Scope getScope() {
    return scope;
  }

  BoundWrite planUpdate(List<DmlStatement.Assignment> assignments, boolean returnsRows) {
    List<BoundExpression> newValues = target.bindAssignments(assignments, scope);
    var update =
        new UpdateNode(
            matchingRows,
            locker,
            target.bindConstraints(),
            newValues,
            target.recordWrite(Trigger.Event.UPDATE) || needsRows(returnsRows));
    return new BoundWrite(update, scope);
  }

  /** A write by key that reads no row would not test the late conjuncts. */
  private boolean needsRows(boolean returnsRows) {
    return returnsRows || !locker.lateConjuncts().isEmpty();
  }

  BoundWrite planDelete(boolean returnsRows) {

    return new BoundWrite(
        new DeleteNode(
            matchingRows,
            locker,
            target.recordWrite(Trigger.Event.DELETE) || needsRows(returnsRows)),
        scope);
  }
}
