package io.kindb.sql.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.Index;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ddl.BoundIndex;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.SequenceCall;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.CallResolver;
import io.kindb.sql.expression.ComparisonBinder;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.system.SystemRelations;
import io.kindb.sql.system.VirtualTable;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.UnlockedReads;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the planning of one statement reads, and the slots that it defines. */
final class PlanContext {
  /** Bounds the height of the operator tree, and with it the stack depth of its execution. */
  private static final int MAX_STACKED_OPERATOR_COUNT = 200;

  private static final int MAX_JOIN_STEP_COUNT = 5000;

  private final FunctionRegistry functions;
  private final SystemRelations systemRelations;
  private final ParameterTypes parameterTypes;
  private final NameScope nameScope;
  private final Supplier<Schema> schemaSupplier;
  private final ExpressionBinder binder;
  private final List<Slot> slots = new ArrayList<>();
  private @Nullable Schema schema;
  private final List<WithItem> withItems = new ArrayList<>();
  private final Set<Query.CommonTable> inlinedItems =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final RecursionState recursion = new RecursionState();
  private final IdentityHashMap<Operator, Function<List<BoundExpression>, Operator>>
      replannersBySource = new IdentityHashMap<>();
  private final SemiJoinKeys semiJoinKeys = new SemiJoinKeys(slots);
  private final IdentityHashMap<BoundExpression, UnlockedReads.TableColumnId>
      unlockedColumnsByValue = new IdentityHashMap<>();
  private final Set<UnlockedReads.TableColumnId> usedUnlockedColumns = new HashSet<>();
  private boolean readsUnlockedRows;
  private int effectCount;
  private boolean changesSettings;
  private final Map<List<Integer>, BoundIndex> boundIndexes = new HashMap<>();
  private final Set<TableSchema> resolvedTables = new LinkedHashSet<>();
  private int lockingClauseCount;
  private boolean prefersLiterals;
  private boolean usesTables;
  private int stackedOperatorCount;
  private int joinStepCount;

  PlanContext(
      FunctionRegistry functions,
      SystemRelations systemRelations,
      ParameterTypes parameterTypes,
      NameScope nameScope,
      Supplier<Schema> schemaSupplier) {
    this.nameScope = nameScope;
    this.functions = functions;
    this.systemRelations = systemRelations;
    this.parameterTypes = parameterTypes;
    this.schemaSupplier = schemaSupplier;
    binder = createBinder(functions, BindingScope.EMPTY);
  }

  ExpressionBinder createBinder(FunctionRegistry registry, BindingScope scope) {
    return new ExpressionBinder(registry, parameterTypes, scope);
  }

  List<EnumType> getEnumTypes() {
    return getCatalog().listEnumTypes();
  }

  NameScope getNameScope() {
    return nameScope;
  }

  /** Returns the catalog of the session's database. */
  Catalog getCatalog() {
    return getSchema().getCatalog(nameScope.databaseId());
  }

  @Nullable TableSchema findTable(QualifiedName name) {
    return nameScope.findObject(
        name.schema(), namespace -> getSchema().findTable(namespace, name.name()));
  }

  TypeCoercer getCoercer() {
    return binder.getCoercer();
  }

  ComparisonBinder getComparisons() {
    return binder.getComparisons();
  }

  CallResolver getCalls() {
    return binder.getCalls();
  }

  /** Returns {@code value} with a known type, or throws 42883 if that type has no equality. */
  BoundExpression requireComparable(BoundExpression value) {
    BoundExpression resolved = getCoercer().resolveUnknown(value);
    getComparisons().bindComparison(ComparisonOperator.EQUAL, resolved, resolved);
    return resolved;
  }

  FunctionRegistry getFunctions() {
    return functions;
  }

  ParameterTypes getParameterTypes() {
    return parameterTypes;
  }

  /** Returns the schema, and makes the plan depend on its version. */
  Schema getSchema() {
    if (schema == null) {
      schema = schemaSupplier.get();
    }
    return schema;
  }

  /** Returns the schema if the plan depends on it. */
  @Nullable Schema findUsedSchema() {
    return parameterTypes.hasEnumType() ? getSchema() : schema;
  }

  @Nullable VirtualTable findSystemFunction(Expression.FunctionCall call) {
    return systemRelations.findTableFunction(call);
  }

  @Nullable VirtualTable findSystemTable(QualifiedName name) {
    VirtualTable table = systemRelations.findTable(name);
    usesTables |= table != null && table.isStreamed();
    return table;
  }

  TableSchema resolveTable(QualifiedName name) {
    usesTables = true;
    if (findSystemTable(name) != null) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"" + name + "\" is a system relation");
    }
    TableSchema table = findTable(name);
    if (table == null && CatalogRelation.findRelation(getCatalog(), nameScope, name) != null) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table");
    }
    if (table == null) {
      throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    resolvedTables.add(table);
    return table;
  }

  /** Binds a partial or expression index over rows that hold its table from {@code offset} on. */
  BoundIndex bindIndex(Index index, int offset) {
    return boundIndexes.computeIfAbsent(
        List.of(index.id(), offset),
        _ -> BoundIndex.bind(functions, requireNonNull(index.expressions()), offset));
  }

  /** Records that an index could apply if the statement had literals in place of its parameters. */
  void recordLiteralPreference() {
    prefersLiterals = true;
  }

  boolean prefersLiterals() {
    return prefersLiterals;
  }

  BoundSlot addSlot(Slot slot, SqlType type, int typeModifier) {
    slots.add(slot);
    effectCount += Effects.isCall(slot) ? 1 : 0;
    return new BoundSlot(slots.size() - 1, type, typeModifier);
  }

  SemiJoinKeys getSemiJoinKeys() {
    return semiJoinKeys;
  }

  /** Records a relation that is neither the statement's target nor under a locking clause. */
  void recordUnlockedRead(List<OutputColumn> storedColumns) {
    readsUnlockedRows = true;
    for (OutputColumn column : storedColumns) {
      unlockedColumnsByValue.put(
          column.value(),
          new UnlockedReads.TableColumnId(column.tableId(), column.columnNumber() - 1));
    }
  }

  void recordColumnUse(OutputColumn column) {

    UnlockedReads.TableColumnId id = unlockedColumnsByValue.get(column.value());
    if (id != null) {
      usedUnlockedColumns.add(id);
    }
  }

  UnlockedReads getUnlockedReads() {
    return new UnlockedReads(readsUnlockedRows, Set.copyOf(usedUnlockedColumns));
  }

  Slot getSlot(BoundSlot reference) {
    return slots.get(reference.index());
  }

  List<Slot> getSlots() {
    return List.copyOf(slots);
  }

  void addWithItem(WithItem item) {
    withItems.add(item);
  }

  List<WithItem> getWithItems() {
    return withItems;
  }

  /** Returns a context for planning the statement again, with {@code items} inlined. */
  PlanContext createInliningContext(List<WithItem> items) {
    var context =
        new PlanContext(functions, systemRelations, parameterTypes, nameScope, schemaSupplier);
    items.forEach(item -> context.inlinedItems.add(item.getItem()));
    return context;
  }

  boolean isInlined(Query.CommonTable item) {
    return inlinedItems.contains(item);
  }

  RecursionState getRecursion() {
    return recursion;
  }

  /**
   * {@code replanner} gives the rows of the FROM clause {@code source} that satisfy further
   * conjuncts.
   */
  void addReplanner(Operator source, Function<List<BoundExpression>, Operator> replanner) {
    replannersBySource.put(source, replanner);
  }

  @Nullable Function<List<BoundExpression>, Operator> findReplanner(Operator source) {
    return replannersBySource.get(source);
  }

  /** Counts a call or a lock that must not be evaluated more or less often than the query says. */
  void countEffect() {
    effectCount++;
  }

  void recordSettingChange() {
    changesSettings = true;
  }

  boolean changesSettings() {
    return changesSettings;
  }

  int getEffectCount() {
    return effectCount;
  }

  /** Counts a FROM item, a set operation or a window call, each of which may nest the others. */
  void countStackedOperator() {
    if (++stackedOperatorCount > MAX_STACKED_OPERATOR_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a statement can have at most %d FROM items, set operations and window calls"
              .formatted(MAX_STACKED_OPERATOR_COUNT));
    }
  }

  /** Plans a subquery of an expression. Its operators do not stack with those of later ones. */
  QueryPlan planSubquery(Environment environment, Query query) {
    int enclosingCount = stackedOperatorCount;
    QueryPlan plan =
        recursion.excludeWorkingTable(
            "within a subquery", () -> QueryPlanner.planQuery(environment, query));
    stackedOperatorCount = enclosingCount;
    return plan;
  }

  /** Counts one join that is considered, which bounds the time spent on nested outer joins. */
  void countJoinStep() {
    if (++joinStepCount > MAX_JOIN_STEP_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "the statement has too many possible join orders");
    }
  }

  void recordRowLock() {
    lockingClauseCount++;
    effectCount++;
  }

  boolean usesTables() {
    return usesTables;
  }

  List<TableSchema> listTables() {
    return List.copyOf(resolvedTables);
  }

  boolean locksRows() {
    return lockingClauseCount > 0;
  }

  int getLockingClauseCount() {
    return lockingClauseCount;
  }

  /** Returns a supplier of the effects of all that is planned between now and its call. */
  Supplier<Effects> recordEffects() {
    int firstSlotIndex = slots.size();
    int firstClauseIndex = lockingClauseCount;
    return () ->
        new Effects(
            slots.subList(firstSlotIndex, slots.size()).stream().filter(Effects::isCall).toList(),
            IntStream.range(firstClauseIndex, lockingClauseCount).boxed().toList());
  }

  /**
   * Returns the columns of the current row that {@code expressions} read, also through subqueries.
   */
  BitSet collectColumns(List<BoundExpression> expressions) {
    var columns = new BitSet();
    for (BoundExpression expression : expressions) {
      switch (expression) {
        case BoundColumn column -> columns.set(column.index());
        case BoundSlot slot -> columns.or(collectColumns(getSlot(slot).operands()));
        default -> columns.or(collectColumns(expression.operands()));
      }
    }
    return columns;
  }

  /** Returns whether {@code expression} reads no column outside {@code columns}. */
  boolean readsOnly(BoundExpression expression, BitSet columns) {
    BitSet readColumns = collectColumns(List.of(expression));
    readColumns.andNot(columns);
    return readColumns.isEmpty();
  }

  /** Returns whether an additional or an omitted evaluation has no effect and reads no table. */
  boolean isRepeatable(BoundExpression expression) {
    return !expression.isVolatile()
        && !expression.containsMatch(
            node -> node instanceof BoundSlot slot && !(getSlot(slot) instanceof Slot.Argument));
  }

  boolean isVolatile(BoundExpression expression) {
    return expression.isVolatile()
        || expression.containsMatch(
            node ->
                node instanceof BoundSlot slot
                    && getSlot(slot) instanceof SequenceCall call
                    && call.kind() == SequenceCall.Kind.NEXTVAL);
  }
}
