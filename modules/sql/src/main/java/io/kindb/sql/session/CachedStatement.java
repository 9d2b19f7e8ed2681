package io.kindb.sql.session;

import io.kindb.catalog.Schema;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.plan.Planner;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A parsed statement with its plan for the catalog version under which it last ran. */
final class CachedStatement {
  private final Planner planner;
  private final Statement statement;
  private final int @Nullable [] parameterTypeOids;
  private @Nullable CachedPlan cachedPlan;

  /** {@code parameterTypeOids} is null for a statement that cannot have parameters. */
  CachedStatement(Planner planner, Statement statement, int @Nullable [] parameterTypeOids) {
    this.planner = planner;
    this.statement = statement;
    this.parameterTypeOids = parameterTypeOids;
  }

  Statement getStatement() {
    return statement;
  }

  CachedStatement withParameterTypes(List<SqlType> types) {
    return new CachedStatement(
        planner, statement, types.stream().mapToInt(SqlType::getOid).toArray());
  }

  /** Returns the plan for the supplied schema, which is not requested if no name depends on it. */
  CachedPlan getPlan(Supplier<Schema> schemaSupplier) {
    if (cachedPlan == null || !cachedPlan.plan().isValid(schemaSupplier)) {
      var parameterTypes =
          parameterTypeOids == null
              ? ParameterTypes.createEmpty()
              : new ParameterTypes(
                  parameterTypeOids, () -> schemaSupplier.get().getCatalog().listEnumTypes());
      cachedPlan = CachedPlan.of(planner.planStatement(statement, parameterTypes, schemaSupplier));
    }
    return cachedPlan;
  }
}
