package io.kindb.sql.session;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.sql.activity.SessionActivity;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.plan.Planner;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A parsed statement with its plan for the catalog version under which it last ran. */
final class CachedStatement {
  private static final int MAX_SCOPE_COUNT = 8;

  private static final int PLAN_OVERHEAD_BYTES = 1024;
  private static final int PLAN_BYTES_PER_COLUMN = 160;

  /**
   * What a plan depends on, beside its text and catalog.
   *
   * @param declaredTypeOids replaces the types of the text's Parse message, unless it is null
   * @param literalZone as {@link ParameterTypes#setLiteralZone}
   */
  private record PlanKey(
      NameScope scope, @Nullable List<Integer> declaredTypeOids, @Nullable ZoneId literalZone) {
    static final PlanKey DEFAULT = new PlanKey(NameScope.DEFAULT, null, null);
  }

  private final Planner planner;
  private final Statement statement;
  private final StatementCache.Key text;
  private final OperationMemory.TreeSize treeSize;
  private final Consumer<Plan> planListener;
  private @Nullable CachedPlan defaultPlan;
  private @Nullable String normalizedQuery;

  /**
   * The plans for other scopes and types than the default ones, the least recently planned first.
   */
  private final SequencedMap<PlanKey, CachedPlan> otherPlans = new LinkedHashMap<>();

  /** {@code planListener} receives each new plan once it is stored. */
  CachedStatement(
      Planner planner,
      Statement statement,
      StatementCache.Key text,
      OperationMemory.TreeSize treeSize,
      Consumer<Plan> planListener) {
    this.treeSize = treeSize;
    this.planner = planner;
    this.statement = statement;
    this.text = text;
    this.planListener = planListener;
  }

  OperationMemory.TreeSize getTreeSize() {
    return treeSize;
  }

  /** {@code sql} is any text of this statement alone. All differ only in their constants. */
  String getNormalizedQuery(String sql) {
    if (normalizedQuery == null) {
      normalizedQuery = SessionActivity.normalizeQuery(sql);
    }
    return normalizedQuery;
  }

  Statement getStatement() {
    return statement;
  }

  /** Returns the plan for the supplied schema, which is not requested if no name depends on it. */
  CachedPlan getPlan(NameScope scope, Supplier<Schema> schemaSupplier) {
    return getPlan(scope, null, null, schemaSupplier);
  }

  /** The same, with the other components of a {@link PlanKey}. */
  CachedPlan getPlan(
      NameScope scope,
      @Nullable List<Integer> declaredTypeOids,
      @Nullable ZoneId literalZone,
      Supplier<Schema> schemaSupplier) {
    PlanKey key =
        declaredTypeOids == null && literalZone == null && scope.equals(NameScope.DEFAULT)
            ? null
            : new PlanKey(scope, declaredTypeOids, literalZone);
    CachedPlan cached = key == null ? defaultPlan : otherPlans.get(key);
    if (cached != null && cached.plan().isValid(schemaSupplier)) {
      return cached;
    }
    cached = createPlan(key == null ? PlanKey.DEFAULT : key, schemaSupplier);
    if (key == null) {
      defaultPlan = cached;
    } else {
      otherPlans.putLast(key, cached);
      if (otherPlans.size() > MAX_SCOPE_COUNT) {
        otherPlans.pollFirstEntry();
      }
    }
    planListener.accept(cached.plan());
    return cached;
  }

  void removePlans(Predicate<Plan> condition) {
    if (defaultPlan != null && condition.test(defaultPlan.plan())) {
      defaultPlan = null;
    }
    otherPlans.values().removeIf(cached -> condition.test(cached.plan()));
  }

  /**
   * Estimates the heap of all plans. Each is about as large as the tree, which has {@code
   * treeBytes}.
   */
  long estimatePlanBytes(long treeBytes) {
    long byteCount = defaultPlan == null ? 0 : estimateBytes(defaultPlan, treeBytes);
    for (CachedPlan cached : otherPlans.values()) {
      byteCount += estimateBytes(cached, treeBytes);
    }
    return byteCount;
  }

  private static long estimateBytes(CachedPlan cached, long treeBytes) {
    List<ResultColumn> columns = cached.columns();
    return (PLAN_OVERHEAD_BYTES + treeBytes) * cached.plan().getMaxVariantCount()
        + cached.constantBytes()
        + (columns == null ? 0 : (long) PLAN_BYTES_PER_COLUMN * columns.size());
  }

  private CachedPlan createPlan(PlanKey key, Supplier<Schema> schemaSupplier) {
    List<Integer> typeOids =
        key.declaredTypeOids != null ? key.declaredTypeOids : text.parameterTypeOids();
    int[] parameterTypeOids =
        typeOids == null ? null : typeOids.stream().mapToInt(Integer::intValue).toArray();
    var parameterTypes =
        parameterTypeOids == null
            ? ParameterTypes.createEmpty()
            : text.isTemplate()
                ? ParameterTypes.createForLiterals(parameterTypeOids)
                : new ParameterTypes(
                    parameterTypeOids,
                    () -> schemaSupplier.get().getCatalog(key.scope.databaseId()).listEnumTypes());
    parameterTypes.setLiteralZone(key.literalZone);
    Plan plan = planner.planStatement(statement, parameterTypes, key.scope, schemaSupplier);
    return CachedPlan.of(plan, parameterTypes);
  }
}
