package io.kindb.sql.session;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans a simple-protocol statement through its {@link StatementTemplate}. If the template or one
 * of its literals is refused, the original text is planned, so errors are always those of that
 * text.
 */
record TemplateResolver(
    String sql,
    StatementTemplate template,
    CachedStatement statement,
    StatementCache cache,
    SessionState state)
    implements PlanRun.PlanResolver {
  @Override
  public PlanRun.ResolvedPlan resolvePlan(NameScope scope, Supplier<Schema> schemaSupplier) {
    try {
      CachedPlan cached = statement.getPlan(scope, schemaSupplier);
      return cached.plan().prefersLiterals()
          ? resolveOriginal(scope, schemaSupplier)
          : new PlanRun.ResolvedPlan(cached, convertLiterals(cached.plan().parameterTypes()));
    } catch (SqlException _) {
      return resolveOriginal(scope, schemaSupplier);
    }
  }

  private PlanRun.ResolvedPlan resolveOriginal(NameScope scope, Supplier<Schema> schemaSupplier) {
    CachedStatement original = cache.getQuery(sql).getFirst();
    state.getOperationMemory().reserveTree(original);
    return new PlanRun.ResolvedPlan(original.getPlan(scope, schemaSupplier), new Object[0]);
  }

  private @Nullable Object[] convertLiterals(List<SqlType> types) {
    @Nullable Object[] values = template.literals().toArray();
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof String text) {
        values[index] = TypeCodec.of(types.get(index)).parseText(text, state.getTimeZone());
      }
    }
    return values;
  }
}
