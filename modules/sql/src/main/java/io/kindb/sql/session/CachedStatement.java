package io.kindb.sql.session;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.plan.Planner;
import io.kindb.sql.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A parsed statement with its plan for the catalog version under which it last ran. */
final class CachedStatement {
  private static final int MAX_SCOPE_COUNT = 8;

  private final Planner planner;
  private final Statement statement;
  private final int @Nullable [] parameterTypeOids;
  private final boolean isTemplate;
  private @Nullable CachedPlan defaultPlan;

  /** The plans for other scopes than the default one, the least recently planned first. */
  private @Nullable SequencedMap<NameScope, CachedPlan> plansByScope;

  /** {@code parameterTypeOids} is null for a statement that cannot have parameters. */
  CachedStatement(Planner planner, Statement statement, int @Nullable [] parameterTypeOids) {
    this(planner, statement, parameterTypeOids, /* isTemplate= */ false);
  }

  private CachedStatement(
      Planner planner,
      Statement statement,
      int @Nullable [] parameterTypeOids,
      boolean isTemplate) {
    this.isTemplate = isTemplate;
    this.planner = planner;
    this.statement = statement;
    this.parameterTypeOids = parameterTypeOids;
  }

  /** Returns a statement whose parameters stand for the literals of {@code template}. */
  static CachedStatement createTemplate(
      Planner planner, Statement statement, StatementTemplate template) {
    return new CachedStatement(
        planner, statement, template.getParameterTypeOids(), /* isTemplate= */ true);
  }

  Statement getStatement() {
    return statement;
  }

  CachedStatement withParameterTypes(List<SqlType> types) {
    return new CachedStatement(
        planner, statement, types.stream().mapToInt(SqlType::getOid).toArray());
  }

  /** Returns the plan for the supplied schema, which is not requested if no name depends on it. */
  CachedPlan getPlan(NameScope scope, Supplier<Schema> schemaSupplier) {
    if (scope.equals(NameScope.DEFAULT)) {
      if (defaultPlan == null || !defaultPlan.plan().isValid(schemaSupplier)) {
        defaultPlan = createPlan(scope, schemaSupplier);
      }
      return defaultPlan;
    }
    if (plansByScope == null) {
      plansByScope = new LinkedHashMap<>();
    }
    CachedPlan cached = plansByScope.get(scope);
    if (cached == null || !cached.plan().isValid(schemaSupplier)) {
      cached = createPlan(scope, schemaSupplier);
      plansByScope.putLast(scope, cached);
      if (plansByScope.size() > MAX_SCOPE_COUNT) {
        plansByScope.pollFirstEntry();
      }
    }
    return cached;
  }

  private CachedPlan createPlan(NameScope scope, Supplier<Schema> schemaSupplier) {
    var parameterTypes =
        parameterTypeOids == null
            ? ParameterTypes.createEmpty()
            : isTemplate
                ? ParameterTypes.createForLiterals(parameterTypeOids)
                : new ParameterTypes(
                    parameterTypeOids,
                    () -> schemaSupplier.get().getCatalog(scope.databaseId()).listEnumTypes());
    return CachedPlan.of(planner.planStatement(statement, parameterTypes, scope, schemaSupplier));
  }
}
