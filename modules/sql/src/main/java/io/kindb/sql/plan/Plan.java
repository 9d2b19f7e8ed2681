package io.kindb.sql.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Grant;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.bind.OutputColumn;
import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.execution.CombinedWrites;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.ExplainAnalyze;
import io.kindb.sql.execution.LockRows;
import io.kindb.sql.execution.Modifications;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Project;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.RoutineUse;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.Values;
import io.kindb.sql.logical.Command;
import io.kindb.sql.statistics.StatisticsView;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.UnlockedReads;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable plan that sessions share. The number of rows that {@code root} emits is the count in
 * the command tag.
 *
 * @param schema the one that the plan is valid for, or null if it is valid for all
 * @param columns null if the rows are only counted
 * @param copyFormat non-null for COPY TO
 * @param subplans those of the subqueries in {@code slots}
 * @param soleReader the result of {@link LockRows#findSoleReader} for {@code root}
 * @param prefersLiterals whether a parameter may keep the plan from using a partial or expression
 *     index
 * @param usesTables whether the statement names a stored table
 * @param changesSettings whether the statement calls {@code set_config}
 * @param tables the stored tables that are no system relations
 * @param routines null if the statement calls no stored function and fires no trigger
 * @param statistics null if other statistics would give the same plan
 * @param variants null unless this is the generic plan of a statement with guards
 */
public record Plan(
    Command command,
    @Nullable Schema schema,
    List<SqlType> parameterTypes,
    @Nullable List<OutputColumn> columns,
    @Nullable CopyFormat copyFormat,
    Operator root,
    List<Operator> subplans,
    @Nullable LockRows soleReader,
    List<Slot> slots,
    boolean prefersLiterals,
    boolean usesTables,
    boolean changesSettings,
    List<TableSchema> tables,
    List<Grant> requiredGrants,
    int lockingClauseCount,
    UnlockedReads unlockedReads,
    @Nullable StatisticsView statistics,
    @Nullable RoutineUse routines,
    @Nullable PlanVariants variants) {
  /** Returns how many plans this one can retain, with itself. */
  public int getMaxVariantCount() {
    return variants == null ? 1 : 1 + PlanVariants.MAX_VARIANT_COUNT;
  }

  /** Returns the plan that runs the statement with {@code parameters}. */
  public Plan selectVariant(@Nullable Object[] parameters) {
    return variants == null ? this : variants.getPlan(parameters);
  }

  /**
   * Returns whether rows are locked, and only by subqueries that can wait for a client's demand.
   */
  public boolean canLockSubqueriesOnDemand() {
    return lockingClauseCount > 0
        && !(root instanceof CombinedWrites)
        && Effects.countClausesOnDemand(slots, root) == lockingClauseCount;
  }

  /**
   * Returns whether this is a query without row locks that can have an effect for each of several
   * rows.
   */
  public boolean hasEffectsByRow() {
    Operator input = root instanceof Project project ? project.input() : root;
    return command == Command.SELECT
        && copyFormat == null
        && !needsBlock()
        && !(input instanceof Values values && values.rows().size() == 1)
        && (hasSideEffects() || changesSettings);
  }

  /** Returns whether a run calls a sequence, advisory lock or signal function. */
  public boolean hasSideEffects() {
    return !slots.isEmpty() && slots.stream().anyMatch(Slot::hasSideEffects);
  }

  public boolean hasIrreversibleEffects() {
    return !slots.isEmpty() && slots.stream().anyMatch(Slot::isIrreversible);
  }

  /** Returns whether the statement or one of its WITH items is an UPDATE or a DELETE. */
  public boolean updatesOrDeletes() {
    return command == Command.UPDATE
        || command == Command.DELETE
        || (root instanceof CombinedWrites writes && writes.updatesOrDeletes());
  }

  /** See {@link RoutineUse#needsBlock}. */
  public boolean needsBlock() {
    return routines != null && routines.needsBlock();
  }

  public TableAccess describeAccess() {
    if (routines == null) {
      return describeOwnAccess();
    }
    TableAccess.Modification update =
        routines.needsBlock()
                || routines.ordersRows()
                || slots.stream().anyMatch(RoutineCall.class::isInstance)
            ? null
            : Modifications.findTimestampedUpdate(root);
    TableAccess access = update == null ? describeNestedAccess() : describeOwnAccess();
    return update == null || access.modification() == null
        ? access
        : new TableAccess(access.tables(), update, access.reads());
  }

  /**
   * As {@link #describeAccess}, for a statement whose writes must be buffered, so that it is no
   * backfill.
   */
  public TableAccess describeNestedAccess() {
    TableAccess access = describeOwnAccess();
    TableAccess.Modification change = access.modification();
    return change == null
        ? access
        : new TableAccess(
            access.listReachableTableIds().stream().map(requireNonNull(schema)::getTable).toList(),
            new TableAccess.Modification(
                TableAccess.Kind.COMBINED, change.table(), change.isAssigned()),
            access.reads());
  }

  private TableAccess describeOwnAccess() {
    boolean accessesRows =
        switch (command) {
          case EXPLAIN, EXPLAIN_WRITE_PLAN, VACUUM, ANALYZE -> root instanceof ExplainAnalyze;
          default -> true;
        };
    if (!accessesRows) {
      return TableAccess.NONE;
    }
    TableAccess access =
        (root instanceof ExplainAnalyze explain ? explain.root() : root)
                instanceof CombinedWrites writes
            ? CombinedWritesPlanner.describeAccess(writes, tables, requireNonNull(schema))
            : new TableAccess(tables, Modifications.findModification(root));
    return new TableAccess(access.tables(), access.modification(), describeReads());
  }

  private TableAccess.Reads describeReads() {
    if (routines != null && (routines.access() != Routine.Access.NONE || routines.needsBlock())) {
      return TableAccess.Reads.ANY_TABLE;
    }
    return subplans.isEmpty() && Modifications.insertsValues(root)
        ? TableAccess.Reads.NONE
        : TableAccess.Reads.NAMED_TABLES;
  }

  /**
   * Returns whether this plan applies to the current statistics and to the supplied schema, which
   * is requested only if needed.
   */
  public boolean isValid(Supplier<Schema> schemaSupplier) {
    return (schema == null || schema.equals(schemaSupplier.get()))
        && (statistics == null || statistics.validateStatistics());
  }
}
