package io.kindb.sql.plan;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.bind.BindContext;
import io.kindb.sql.bind.StatementBinder;
import io.kindb.sql.bind.Variables;
import io.kindb.sql.bind.WithItem;
import io.kindb.sql.execution.RowConstraints;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.optimize.OptimizerOptions;
import io.kindb.sql.statistics.StatisticsCollector;
import io.kindb.sql.system.SystemRelations;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans the statements that read or write rows. It holds no state of any statement. */
public final class Planner {
  private final FunctionRegistry functions;
  private final SystemRelations systemRelations;
  private final StatisticsCollector collector;
  private @Nullable OptimizerOptions options;

  public Planner(
      FunctionRegistry functions, SystemRelations systemRelations, StatisticsCollector collector) {
    this.collector = collector;
    this.functions = functions;
    this.systemRelations = systemRelations;
  }

  /** Replaces the options for later plans. Tests check that no result depends on them. */
  public void setOptions(OptimizerOptions options) {
    this.options = options;
  }

  /** Returns whether {@code statement} runs through a plan. */
  public static boolean isPlanned(Statement statement) {
    return !(statement instanceof SessionStatement || statement instanceof DdlStatement);
  }

  /**
   * Plans {@code statement}. The schema is requested only if the statement names something in it.
   */
  public Plan planStatement(
      Statement statement,
      ParameterTypes parameterTypes,
      NameScope scope,
      Supplier<Schema> schemaSupplier) {
    return planStatement(
        statement,
        new BindContext(functions, systemRelations, parameterTypes, scope, schemaSupplier));
  }

  /** Plans a statement of a function, which can name {@code variables}. */
  public Plan planStatement(
      Statement statement, Variables variables, NameScope scope, Supplier<Schema> schemaSupplier) {
    var context =
        new BindContext(
            functions, systemRelations, ParameterTypes.createEmpty(), scope, schemaSupplier);
    context.getRoutines().setVariables(variables);
    return planStatement(statement, context);
  }

  public RowConstraints bindConstraints(TableSchema table, NameScope scope, Schema schema) {
    return new StatementBinder(
            new BindContext(
                functions, systemRelations, ParameterTypes.createEmpty(), scope, () -> schema))
        .bindConstraints(table);
  }

  public FunctionRegistry getFunctions() {
    return functions;
  }

  private Plan planStatement(Statement statement, BindContext context) {
    var builder = new PlanBuilder(context, statement, collector, options);
    return context.getWithItems().isEmpty()
        ? builder.buildPlan()
        : inlineItems(statement, context, builder);
  }

  /**
   * Binds {@code statement} again if {@code context}, which {@code builder} has used, has a {@link
   * WithItem} to inline.
   */
  private Plan inlineItems(Statement statement, BindContext context, PlanBuilder builder) {
    List<WithItem> items = context.getWithItems();
    if (items.stream().anyMatch(item -> item.needsInlining() && !item.canInline())) {
      throw SqlException.createUnsupported(
          "a WITH item that refers to a column of an enclosing query and is not read just once, by its own query");
    }
    List<WithItem> inlined = items.stream().filter(WithItem::canInline).toList();
    try {
      return inlined.isEmpty()
          ? builder.buildPlan()
          : new PlanBuilder(context.createInliningContext(inlined), statement, collector, options)
              .buildPlan();
    } catch (SqlException error) {
      // Inlining nests the items, and can so exceed a limit that they meet one by one.
      if (error.getSqlState() != SqlState.STATEMENT_TOO_COMPLEX
          || items.stream().anyMatch(WithItem::needsInlining)) {
        throw error;
      }
      return builder.buildPlan();
    }
  }
}
