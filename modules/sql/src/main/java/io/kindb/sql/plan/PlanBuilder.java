package io.kindb.sql.plan;

import io.kindb.sql.ast.Statement;
import io.kindb.sql.bind.BindContext;
import io.kindb.sql.bind.BoundStatement;
import io.kindb.sql.bind.OutputColumn;
import io.kindb.sql.bind.StatementBinder;
import io.kindb.sql.bind.WithItem;
import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.execution.Analyze;
import io.kindb.sql.execution.ExplainAnalyze;
import io.kindb.sql.execution.LockRows;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.PlanDescription;
import io.kindb.sql.execution.PlanFormatter;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.execution.Values;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.Command;
import io.kindb.sql.logical.Guards;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.SlotTable;
import io.kindb.sql.optimize.Optimizer;
import io.kindb.sql.optimize.OptimizerOptions;
import io.kindb.sql.statistics.StatisticsCollector;
import io.kindb.sql.statistics.StatisticsView;
import io.kindb.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Binds one statement, and then optimizes it. */
final class PlanBuilder {
  private final BindContext context;
  private final OptimizerOptions options;
  private final @Nullable ExplainOptions explainOptions;
  private final BoundStatement bound;

  private final StatisticsCollector collector;
  private final StatisticsView statistics;

  /** Without {@code options}, all rewrites apply, with the statistics of {@code collector}. */
  PlanBuilder(
      BindContext context,
      Statement statement,
      StatisticsCollector collector,
      @Nullable OptimizerOptions options) {
    this.collector = collector;
    statistics = new StatisticsView(collector);
    this.context = context;
    this.options =
        options != null
            ? options
            : new OptimizerOptions(
                EnumSet.allOf(OptimizerOptions.Rewrite.class), statistics::findStatistics);
    explainOptions =
        statement instanceof Statement.Explain explain
            ? ExplainOptions.parseOptions(explain.options())
            : null;
    bound =
        new StatementBinder(context)
            .planStatement(
                statement instanceof Statement.Explain explain ? explain.statement() : statement);
  }

  /** Returns the generic plan. */
  Plan buildPlan() {
    Plan plan = optimizePlan(new Guards(List.of(), List.of()));
    if (plan.variants() != null) {
      context.releaseCaller();
    }
    return plan;
  }

  private Plan optimizePlan(Guards guards) {
    var optimizer =
        new Optimizer(
            context.getIndexes(),
            context.getSlots().copyTable(),
            context::getSchema,
            options,
            guards);
    if (bound.command() == Command.ANALYZE || bound.command() == Command.VACUUM) {
      return createPlan(
          optimizer,
          bound.command(),
          new Analyze(collector, context.listTables()),
          List.of(),
          null,
          null);
    }
    var subplans = new ArrayList<Operator>(0);
    // Inner subqueries come first, so that planning an outer one does not deepen the stack.
    optimizer.addSubplanOperators(subplans);
    Operator root =
        CombinedWritesPlanner.addWriteItems(
            optimizer.createOperator(bound.root()), context.getWithItems(), optimizer);
    optimizer.addSubplanOperators(subplans);
    return explainOptions == null
        ? createPlan(
            optimizer, bound.command(), root, subplans, bound.columns(), bound.copyFormat())
        : planExplain(optimizer, explainOptions, root, subplans);
  }

  private Plan planExplain(
      Optimizer optimizer, ExplainOptions options, Operator root, List<Operator> subplans) {
    PlanDescription description = describePlan(optimizer, root, subplans);
    boolean isWrite = bound.command().isWrite();
    SqlType type = options.isJson() ? SqlType.JSON : SqlType.TEXT;
    var columns = List.of(OutputColumn.of("QUERY PLAN", new BoundColumn(0, type, -1)));
    var formatter =
        new PlanFormatter(
            description,
            options.isJson(),
            operator -> options.showsCosts() ? optimizer.findEstimate(operator) : null);
    if (options.analyzes()) {
      return createPlan(
          optimizer,
          isWrite ? Command.EXPLAIN_WRITE : Command.EXPLAIN,
          new ExplainAnalyze(root, formatter, options.showsTimes(), options.showsSummary()),
          subplans,
          columns,
          null);
    }
    List<List<BoundExpression>> rows =
        formatter.formatRows().stream()
            .map(line -> List.<BoundExpression>of(new BoundConstant(line, type)))
            .toList();
    return createPlan(
        optimizer,
        isWrite ? Command.EXPLAIN_WRITE_PLAN : Command.EXPLAIN,
        new Values(rows),
        subplans,
        columns,
        null);
  }

  private PlanDescription describePlan(
      Optimizer optimizer, Operator root, List<Operator> subplans) {
    PlanDescription description = root.describeMeasured();
    for (WithItem item : context.getWithItems()) {
      LogicalPlan definition = item.findDefinition();
      if (definition != null) {
        description =
            description.addChild(
                new PlanDescription(
                    "CTE " + item.getName(),
                    List.of(),
                    List.of(optimizer.createOperator(definition).describe())));
      }
    }
    for (Subquery subquery : listUsedSubqueries(optimizer, description, subplans)) {
      description =
          description.addChild(
              new PlanDescription(
                  subquery.operands().isEmpty() ? "InitPlan" : "SubPlan",
                  List.of(),
                  List.of(subplans.get(subquery.planIndex()).describeMeasured())));
    }
    return description;
  }

  /** Omits each form of a semi-join that no condition of a described operator uses. */
  private Collection<Subquery> listUsedSubqueries(
      Optimizer optimizer, PlanDescription root, List<Operator> subplans) {
    SlotTable slots = optimizer.getSlots();
    var pending =
        new ArrayDeque<>(root.collectConditions().flatMap(slots::findSubqueries).toList());
    for (Slot slot : slots.listSlots()) {
      if (slot instanceof Subquery subquery && !optimizer.hasOtherForm(subquery)) {
        pending.add(subquery);
      }
    }
    var subqueriesByIndex = new TreeMap<Integer, Subquery>();
    while (!pending.isEmpty()) {
      Subquery subquery = pending.remove();
      if (subqueriesByIndex.putIfAbsent(subquery.planIndex(), subquery) == null) {
        subplans
            .get(subquery.planIndex())
            .describe()
            .collectConditions()
            .flatMap(slots::findSubqueries)
            .forEach(pending::add);
      }
    }
    return subqueriesByIndex.values();
  }

  private Plan createPlan(
      Optimizer optimizer,
      Command command,
      Operator root,
      List<Operator> subplans,
      @Nullable List<OutputColumn> columns,
      @Nullable CopyFormat copyFormat) {
    List<BoundExpression> guards = context.usesTables() ? optimizer.listOpenGuards() : List.of();
    boolean needsStatistics =
        explainOptions != null || optimizer.hasComparedPlans() || !guards.isEmpty();
    if (needsStatistics) {
      statistics.validateStatistics();
    }
    return new Plan(
        command,
        context.findUsedSchema(),
        context.getParameterTypes().getResolvedTypes(),
        columns,
        copyFormat,
        root,
        subplans,
        LockRows.findSoleReader(root),
        List.copyOf(optimizer.getSlots().listSlots()),
        context.getIndexes().prefersLiterals(),
        context.usesTables(),
        context.changesSettings(),
        context.listTables(),
        context.listRequiredGrants(),
        context.getLockingClauseCount(),
        context.getUnlockedReads(),
        needsStatistics ? statistics : null,
        command == Command.EXPLAIN_WRITE_PLAN
            ? null
            : context.getRoutines().findUse(bound.command().isWrite()),
        guards.isEmpty() ? null : new PlanVariants(guards, this::optimizePlan));
  }
}
