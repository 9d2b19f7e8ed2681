package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Routine;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.RoutineResolver;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.RoutineEffects;
import io.kindb.sql.execution.RoutineUse;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSetCall;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.SetFunction;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Binds the calls of stored functions in one statement, and records what they and its triggers may
 * do.
 */
public final class RoutineBindings {
  private final BindContext context;
  private final IdentityHashMap<Expression.FunctionCall, SqlType> recordTypesByCall =
      new IdentityHashMap<>(0);
  private @Nullable Variables variables;
  private boolean isUsed;
  private boolean firesLateTriggers;
  private boolean ordersRows;
  private @Nullable RoutineAnalyzer analyzer;
  private RoutineEffects effects = RoutineEffects.NONE;
  private final Map<Integer, RoutineEffects> effectsByRoutineId = new HashMap<>(0);

  RoutineBindings(BindContext context) {
    this.context = context;
  }

  public void setVariables(@Nullable Variables variables) {
    this.variables = variables;
  }

  @Nullable Variables findVariables() {
    return variables;
  }

  /** Returns null if the statement uses no function or trigger. */
  public @Nullable RoutineUse findUse(boolean isWrite) {
    return isUsed
        ? new RoutineUse(
            effects,
            Map.copyOf(effectsByRoutineId),
            firesLateTriggers
                || effects.volatileAccess() == Routine.Access.EFFECTS
                || (isWrite && effects.volatileAccess() == Routine.Access.READS),
            ordersRows)
        : null;
  }

  /** Gives {@code call} the type {@code rowType}, if its function returns {@code record}. */
  void declareRecordType(Expression.FunctionCall call, SqlType rowType) {
    recordTypesByCall.put(call, rowType);
  }

  boolean hasUnusedRecordType(Expression.FunctionCall call) {
    return recordTypesByCall.containsKey(call);
  }

  /** Binds {@code call}, or returns null if no stored function has its name. */
  @Nullable BoundExpression bindCall(
      Expression.FunctionCall call,
      ExpressionBinder binder,
      Function<BoundSetCall, BoundExpression> setCallConsumer) {
    var resolver =
        new RoutineResolver(context.getFunctions(), context::getCatalog, context.getNameScope());
    RoutineResolver.Match match = resolver.findCall(call, binder);
    if (match == null) {
      return null;
    }
    CallBinder.checkNoAggregateClause(call);
    Routine routine = match.routine();
    context.updateResolvedNames(
        names ->
            names.functionNamesByCall.put(
                call, new QualifiedName(routine.namespace().schemaName(), routine.name())));
    var arguments = new ArrayList<BoundExpression>();
    // A default names no column or variable of the caller.
    var defaults =
        new ClauseBinder(
            Scope.createEmpty(Environment.createRoot(context)),
            "DEFAULT expressions",
            context::getEnumTypes);
    for (Routine.Parameter parameter : routine.listInputs()) {
      BoundExpression argument = match.arguments().get(arguments.size());
      arguments.add(
          argument != null
              ? argument
              : context
                  .getCoercer()
                  .coerce(
                      defaults.bindExpression(
                          SqlParser.parseExpression(requireNonNull(parameter.defaultExpression()))),
                      RoutineTypes.getType(parameter.typeOid(), context::getCatalog),
                      CastContext.ASSIGNMENT));
    }
    RoutineEffects callEffects = recordRoutine(routine);
    ordersRows |= callEffects.dependsOnOrder();
    SqlType declaredType =
        RoutineTypes.returnsAnyRecord(routine) ? recordTypesByCall.remove(call) : null;
    SqlType type = declaredType != null ? declaredType : resolver.getResultType(routine);
    var slot = new RoutineCall(routine, callEffects, arguments, type);
    if (!routine.returnsSet()) {
      return context.addSlot(slot, type, -1);
    }
    var elements =
        new SetFunction(
            Signature.of(routine.name(), type),
            values -> ((List<?>) values.getValue(0)).iterator());
    return setCallConsumer.apply(
        new BoundSetCall(elements, List.of(context.addSlot(slot, SqlType.ANY_ARRAY, -1)), type));
  }

  /**
   * Records the triggers that {@code event} and its referential actions may fire, and returns
   * whether there can be any.
   */
  boolean recordTriggers(TableSchema table, Trigger.Event event, Set<Integer> assignedColumnIds) {
    if (!table.belongsToSchemaWithTriggers()) {
      return false;
    }
    List<Trigger> triggers = Trigger.selectTriggers(table.getTable(), event, assignedColumnIds);
    for (Trigger trigger : triggers) {
      Routine routine = Routine.getRoutine(context.getCatalog(), trigger.routineId());
      // The other triggers precede or follow all rows.
      ordersRows |=
          recordRoutine(routine).dependsOnOrder()
              && trigger.isBefore()
              && !trigger.isForStatement();

      firesLateTriggers |= !trigger.isBefore();
    }
    Set<Integer> columnIds = event == Trigger.Event.DELETE ? null : assignedColumnIds;
    Catalog catalog = context.getCatalog();
    boolean hasActions =
        !ActionTriggers.listTriggeredTableIds(catalog, table, columnIds, /* usesUtc= */ false)
            .isEmpty();
    // The other actions depend on the session's time zone, and ask for a block when they run.
    for (int tableId :
        hasActions
            ? ActionTriggers.listTriggeredTableIds(catalog, table, columnIds, /* usesUtc= */ true)
            : Set.<Integer>of()) {
      firesLateTriggers = true;
      context
          .getSchema()
          .getTable(tableId)
          .getTable()
          .triggers()
          .forEach(trigger -> analyzeRoutine(Routine.getRoutine(catalog, trigger.routineId())));
    }

    isUsed |= hasActions;
    return hasActions || !triggers.isEmpty();
  }

  /**
   * Returns whether {@code condition} calls a function that can observe or affect the writes of its
   * statement. As in PostgreSQL, one that is declared to be the same for all rows precedes them.
   */
  boolean observesWrites(BoundExpression condition) {

    return Effects.collectEffects(context.getSlots().listSlots(), List.of(condition))
        .calls()
        .stream()
        .anyMatch(
            slot ->
                slot instanceof RoutineCall call
                    && call.effects().dependsOnOrder()
                    && (call.routine().isVolatile()
                        || readsRow(call.operands())
                        || (call.effects().volatileAccess() != Routine.Access.NONE
                            && readsRow(List.of(condition)))));
  }

  private boolean readsRow(List<BoundExpression> expressions) {
    return !context.getSlots().collectColumns(expressions).isEmpty();
  }

  private RoutineAnalyzer getAnalyzer() {
    if (analyzer == null) {
      analyzer = new RoutineAnalyzer(context.getSchema(), context.getCatalog());
    }
    return analyzer;
  }

  private RoutineEffects analyzeRoutine(Routine routine) {
    RoutineEffects routineEffects =
        effectsByRoutineId.computeIfAbsent(
            routine.id(), _ -> getAnalyzer().computeEffects(routine));
    isUsed = true;
    effects = effects.combine(routineEffects);
    return routineEffects;
  }

  private RoutineEffects recordRoutine(Routine routine) {
    RoutineEffects routineEffects = analyzeRoutine(routine);
    if (!routine.isVolatile() && routineEffects.access() != Routine.Access.NONE) {
      context.recordUnlockedRead(List.of());
    }
    return routineEffects;
  }
}
