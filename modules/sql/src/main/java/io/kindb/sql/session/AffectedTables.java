package io.kindb.sql.session;

import io.kindb.catalog.Routine;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.execution.Modifications;
import io.kindb.sql.execution.RoutineEffects;
import io.kindb.sql.plan.Plan;
import io.kindb.transaction.TableAccess;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the tables that nested statements may write, lock or check. Their caller's writes of those
 * must be buffered first.
 */
final class AffectedTables {
  private AffectedTables() {}

  static Set<Integer> listTableIds(RoutineEffects effects, Schema schema) {
    return addParentTables(effects.listTableIds(schema), schema);
  }

  /** {@code accessedIds} has all tables that {@code plan} and its functions may access. */
  static Set<Integer> listTableIds(Plan plan, Set<Integer> accessedIds, Schema schema) {
    RoutineEffects called =
        plan.routines() == null ? RoutineEffects.NONE : plan.routines().effects();
    boolean hasOtherEffects =
        called.access() == Routine.Access.EFFECTS
            || plan.hasIrreversibleEffects()
            || plan.lockingClauseCount() > 0;
    if (!plan.command().isWrite()) {
      return hasOtherEffects ? addParentTables(accessedIds, schema) : Set.of();
    }

    TableAccess.Modification modification = Modifications.findModification(plan.root());
    TableSchema insertTarget = Modifications.findInsertTarget(plan.root());
    var tableIds = new HashSet<Integer>();
    if (modification != null) {
      tableIds.addAll(TableAccess.listAffectedTableIds(modification));
    } else if (insertTarget != null) {
      tableIds.add(insertTarget.getId());
    }
    if (tableIds.isEmpty() || hasOtherEffects || called.volatileAccess() != Routine.Access.NONE) {
      tableIds.addAll(accessedIds);
    } else if (plan.routines() == null
        && modification != null
        && modification.kind() == TableAccess.Kind.DELETE) {
      return tableIds;
    }
    return addParentTables(tableIds, schema);
  }

  private static Set<Integer> addParentTables(Set<Integer> tableIds, Schema schema) {
    var result = new HashSet<>(tableIds);
    for (int tableId : tableIds) {
      TableSchema table = schema.findTable(tableId);
      if (table != null) {
        table.getParentEdges().forEach(edge -> result.add(edge.getParent().getId()));
      }
    }
    return result;
  }
}
