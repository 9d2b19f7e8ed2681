package io.kindb.sql.routine;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.bind.Variables;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.parser.ProcedureParser;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.plan.Planner;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement of a function, with its plans. It belongs to one event loop. */
public final class EmbeddedStatement {
  private static final int PLAN_BYTES = 2048;
  private static final int PLAN_BYTES_PER_CHARACTER = 16;

  /**
   * A name that the binder has looked up, with the type that it had, or null if it was no variable.
   *
   * @param parameterIndex the index of the first lookup of the same variable, under any name
   */
  record Lookup(@Nullable String label, String name, @Nullable SqlType type, int parameterIndex) {
    @Nullable Variable findVariable(VariableScope variables) {
      return variables.findVariable(label, name);
    }
  }

  record Variant(NameScope scope, Plan plan, List<Lookup> lookups) {}

  /** A plan with the values of its parameters. */
  public record BoundPlan(Plan plan, @Nullable Object[] parameters) {}

  private final Statement statement;
  private final long planBytes;
  private final PlanCache plans;

  private EmbeddedStatement(Statement statement, int textLength, PlanCache plans) {
    this.statement = statement;
    this.plans = plans;
    planBytes = PLAN_BYTES + (long) PLAN_BYTES_PER_CHARACTER * textLength;
  }

  static List<EmbeddedStatement> parseStatements(String sql, PlanCache plans) {
    return ProcedureParser.parseStatements(sql).stream()
        .map(tree -> new EmbeddedStatement(tree, sql.length(), plans))
        .toList();
  }

  public Statement getStatement() {
    return statement;
  }

  public BoundPlan bindPlan(
      Planner planner, NameScope scope, Supplier<Schema> schemaSupplier, VariableScope variables) {
    for (Variant variant : plans.listVariants(this)) {
      @Nullable Object[] parameters =
          variant.scope.equals(scope) ? readParameters(variant, variables) : null;
      if (parameters != null && variant.plan.isValid(schemaSupplier)) {
        return new BoundPlan(variant.plan.selectVariant(parameters), parameters);
      }
    }

    var lookups = new ArrayList<Lookup>();
    var source = new AtomicReference<@Nullable VariableScope>(variables);
    var variant =
        new Variant(
            scope,
            planner.planStatement(
                statement,
                recordLookups(() -> requireNonNull(source.get()), lookups),
                scope,
                schemaSupplier),
            lookups);
    // A plan with guards retains its binder, which must not retain the values of this call.
    source.set(null);
    plans.addVariant(this, variant, planBytes * variant.plan.getMaxVariantCount());
    @Nullable Object[] parameters = requireNonNull(readParameters(variant, variables));
    return new BoundPlan(variant.plan.selectVariant(parameters), parameters);
  }

  /**
   * Returns whether {@code query}, which is part of a utility statement, reads one of {@code
   * variables}.
   */
  public static boolean readsVariable(
      Query query, Planner planner, NameScope scope, Schema schema, VariableScope variables) {
    var lookups = new ArrayList<Lookup>();
    planner.planStatement(query, recordLookups(() -> variables, lookups), scope, () -> schema);
    return lookups.stream().anyMatch(lookup -> lookup.type != null);
  }

  private static Variables recordLookups(Supplier<VariableScope> source, List<Lookup> lookups) {
    return new Variables() {
      @Override
      public @Nullable BoundExpression findVariable(@Nullable String label, String name) {
        VariableScope variables = source.get();
        Variable variable = variables.findVariable(label, name);
        SqlType type = variable == null ? null : variable.getType();
        int index = 0;
        while (index < lookups.size()
            && !Objects.equals(lookups.get(index).findVariable(variables), variable)) {
          index++;
        }
        var lookup = new Lookup(label, name, type, index);
        if (!lookups.contains(lookup)) {
          lookups.add(lookup);
        }
        return type == null ? null : new BoundParameter(index, type);
      }

      @Override
      public Procedure.Conflict getConflict() {
        return source.get().getConflict();
      }
    };
  }

  /** Returns null if the variables lack the types or aliases that {@code variant} assumes. */
  private static @Nullable Object @Nullable [] readParameters(
      Variant variant, VariableScope variables) {
    @Nullable Object[] parameters = new Object[variant.lookups.size()];
    for (int index = 0; index < parameters.length; index++) {
      Lookup lookup = variant.lookups.get(index);
      Variable variable = lookup.findVariable(variables);
      if ((variable == null ? null : variable.getType()) != lookup.type) {
        return null;
      }
      if (variable != null
          && lookup.parameterIndex != index
          && !Objects.equals(
              variant.lookups.get(lookup.parameterIndex).findVariable(variables), variable)) {
        return null;
      }
      parameters[index] = variable == null ? null : variable.getValue();
    }
    return parameters;
  }
}
