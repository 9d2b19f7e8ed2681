package io.kindb.sql.plan;

import io.kindb.catalog.Schema;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.system.SystemRelations;
import java.util.function.Supplier;

/** Plans the statements that read or write rows. It holds no state of any statement. */
public final class Planner {
  private final FunctionRegistry functions;
  private final SystemRelations systemRelations;

  public Planner(FunctionRegistry functions, SystemRelations systemRelations) {
    this.functions = functions;
    this.systemRelations = systemRelations;
  }

  /** Returns whether {@code statement} runs through a plan. */
  public static boolean isPlanned(Statement statement) {
    return !(statement instanceof SessionStatement || statement instanceof DdlStatement);
  }

  /**
   * Plans {@code statement}. The schema is requested only if the statement names something in it.
   */
  public Plan planStatement(
      Statement statement, ParameterTypes parameterTypes, Supplier<Schema> schemaSupplier) {
    return new StatementPlanner(
            new PlanContext(functions, systemRelations, parameterTypes, schemaSupplier))
        .planStatement(statement);
  }
}
