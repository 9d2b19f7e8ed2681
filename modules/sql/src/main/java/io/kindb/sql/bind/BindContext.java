package io.kindb.sql.bind;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.Grant;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.View;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.CallResolver;
import io.kindb.sql.expression.ComparisonBinder;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.logical.IndexBindings;
import io.kindb.sql.logical.SlotTable;
import io.kindb.sql.system.ClusterFunction;
import io.kindb.sql.system.SystemRelations;
import io.kindb.sql.system.VirtualTable;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.UnlockedReads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the binding of one statement reads, and the slots that it defines. */
public final class BindContext {
  /** Bounds the height of the operator tree, and with it the stack depth of its execution. */
  private static final int MAX_STACKED_OPERATOR_COUNT = 200;

  private static final int MAX_REBINDING_COUNT = 5000;

  private final FunctionRegistry functions;
  private final SystemRelations systemRelations;
  private final ParameterTypes parameterTypes;
  private final NameScope nameScope;
  private Supplier<Schema> schemaSupplier;
  private final ExpressionBinder binder;
  private final IndexBindings indexes;
  private final SlotTable slots = new SlotTable();

  private @Nullable Schema schema;
  private final List<WithItem> withItems = new ArrayList<>();
  private final Set<Query.CommonTable> inlinedItems =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Query.CommonTable> writeItems =
      Collections.newSetFromMap(new IdentityHashMap<>(0));
  private final RecursionState recursion = new RecursionState();

  private final SemiJoinKeys semiJoinKeys = new SemiJoinKeys(slots);
  private final IdentityHashMap<BoundExpression, UnlockedReads.TableColumnId>
      unlockedColumnsByValue = new IdentityHashMap<>();
  private final Set<UnlockedReads.TableColumnId> usedUnlockedColumns = new HashSet<>();
  private boolean readsUnlockedRows;
  private int effectCount;
  private boolean changesSettings;

  private final Set<TableSchema> resolvedTables = new LinkedHashSet<>();
  private final Set<Grant> requiredGrants = new LinkedHashSet<>();
  private int lockingClauseCount;

  private boolean usesTables;
  private int stackedOperatorCount;
  private int rebindingCount;
  private final RoutineBindings routines = new RoutineBindings(this);
  private ViewExpansion views = new ViewExpansion(new HashMap<>(0));
  private @Nullable ResolvedNames resolvedNames;
  private boolean isStoredView;

  public BindContext(
      FunctionRegistry functions,
      SystemRelations systemRelations,
      ParameterTypes parameterTypes,
      NameScope nameScope,
      Supplier<Schema> schemaSupplier) {
    this.nameScope = nameScope;
    this.functions = functions;
    indexes = new IndexBindings(functions);
    this.systemRelations = systemRelations;
    this.parameterTypes = parameterTypes;
    this.schemaSupplier = schemaSupplier;
    binder = createBinder(BindingScope.EMPTY);
  }

  ExpressionBinder createBinder(BindingScope scope) {
    return new ExpressionBinder(functions, parameterTypes, scope);
  }

  List<EnumType> getEnumTypes() {
    return getCatalog().listEnumTypes();
  }

  /** Returns the scope of the type names in the query that is being bound. */
  NameScope getTypeScope() {
    return isBindingStoredView() ? nameScope.getStoredScope() : nameScope;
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

  /** Returns null unless the first relation of that name on the search path is a view. */
  @Nullable View findView(QualifiedName name) {
    Object relation =
        nameScope.findObject(
            name.schema(),
            namespace -> {
              TableSchema table = getSchema().findTable(namespace, name.name());
              return table != null
                  ? table
                  : getCatalog()
                      .streamObjects(View.class)
                      .filter(
                          view ->
                              view.name().equals(name.name()) && view.namespace().equals(namespace))
                      .findFirst()
                      .orElse(null);
            });
    return relation instanceof View view ? view : null;
  }

  BoundQuery planView(View view) {
    usesTables = true;
    requireGrant(new Grant(view.namespace(), view.name(), Grant.Kind.SELECT));
    return views.planReference(this, view);
  }

  /** Declares that the statement's own text is the stored definition of a view. */
  void markAsStoredView() {
    isStoredView = true;
  }

  /** A view's stored text may have forms that only release 0.4.0 wrote. */
  boolean isBindingStoredView() {
    return isStoredView || views.isExpanding();
  }

  /** Drops the reference to the caller's transaction, since a plan retains this. */
  public void releaseCaller() {
    Schema usedSchema = getSchema();
    schemaSupplier = () -> usedSchema;
  }

  /** Makes the binding record what the names of the statement's own text resolve to. */
  ResolvedNames recordNames() {
    resolvedNames = new ResolvedNames();
    return resolvedNames;
  }

  void updateResolvedNames(Consumer<ResolvedNames> update) {
    if (resolvedNames != null && !views.isExpanding()) {
      update.accept(resolvedNames);
    }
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

  public ParameterTypes getParameterTypes() {
    return parameterTypes;
  }

  /** Returns the schema, and makes the plan depend on its version. */
  public Schema getSchema() {
    if (schema == null) {
      schema = schemaSupplier.get();
    }
    return schema;
  }

  /** Returns the schema if the plan depends on it. */
  public @Nullable Schema findUsedSchema() {
    return parameterTypes.hasEnumType() ? getSchema() : schema;
  }

  @Nullable VirtualTable findSystemFunction(Expression.FunctionCall call) {
    return systemRelations.findTableFunction(call);
  }

  @Nullable ClusterFunction findClusterFunction(String name) {
    return systemRelations.findClusterFunction(name);
  }

  @Nullable VirtualTable findSystemTable(QualifiedName name) {
    VirtualTable table = systemRelations.findTable(name);
    usesTables |= table != null && table.isStreamed();
    return table;
  }

  /** What a view reads needs no privilege of the user's. */
  void requireGrant(Grant grant) {
    if (!views.isExpanding()) {
      requiredGrants.add(grant);
    }
  }

  public List<Grant> listRequiredGrants() {
    return List.copyOf(requiredGrants);
  }

  TableSchema resolveTable(QualifiedName name) {
    TableSchema table = resolveTarget(name);
    requireGrant(Grant.of(table.getTable(), Grant.Kind.SELECT));
    return table;
  }

  /** As {@link #resolveTable}. The caller states which privileges it requires. */
  TableSchema resolveTarget(QualifiedName name) {
    usesTables = true;
    if (findSystemTable(name) != null) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"" + name + "\" is a system relation");
    }
    if (findView(name) != null) {
      throw SqlException.createUnsupported(
          "writing, copying or analyzing the view \"" + name + "\"");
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

  /** Omits the control tables of an import, which no client may access. */
  void resolveAllTables() {
    getCatalog().tables().stream()
        .filter(table -> !table.namespace().schemaName().equals(DatabaseLock.CONTROL_SCHEMA))
        .forEach(table -> resolvedTables.add(getSchema().getTable(table.id())));
    resolvedTables.forEach(table -> requireGrant(Grant.of(table.getTable(), Grant.Kind.SELECT)));
  }

  BoundSlot addSlot(Slot slot, SqlType type, int typeModifier) {

    effectCount += Effects.isCall(slot) ? 1 : 0;
    return slots.addSlot(slot, type, typeModifier);
  }

  public RoutineBindings getRoutines() {
    return routines;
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

  /** A statement with several targets cannot select them again at another snapshot either. */
  public UnlockedReads getUnlockedReads() {
    return new UnlockedReads(
        readsUnlockedRows || !writeItems.isEmpty(), Set.copyOf(usedUnlockedColumns));
  }

  public IndexBindings getIndexes() {
    return indexes;
  }

  public SlotTable getSlots() {
    return slots;
  }

  /** Returns the items of the statement's outermost WITH clause that insert, update or delete. */
  Set<Query.CommonTable> getWriteItems() {
    return writeItems;
  }

  void addWithItem(WithItem item) {
    withItems.add(item);
  }

  public List<WithItem> getWithItems() {
    return withItems;
  }

  /** Returns a context for planning the statement again, with {@code items} inlined. */
  public BindContext createInliningContext(List<WithItem> items) {
    var context =
        new BindContext(functions, systemRelations, parameterTypes, nameScope, schemaSupplier);
    context.views = views.copyForReplanning();
    context.routines.setVariables(routines.findVariables());
    items.forEach(item -> context.inlinedItems.add(item.getItem()));
    return context;
  }

  boolean isInlined(Query.CommonTable item) {
    return inlinedItems.contains(item);
  }

  RecursionState getRecursion() {
    return recursion;
  }

  /** Counts a call or a lock that must not be evaluated more or less often than the query says. */
  void countEffect() {
    effectCount++;
  }

  void recordSettingChange() {
    changesSettings = true;
  }

  public boolean changesSettings() {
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
  BoundQuery planSubquery(Environment environment, Query query) {
    int enclosingCount = stackedOperatorCount;
    BoundQuery plan =
        recursion.excludeWorkingTable(
            "within a subquery", () -> QueryBinder.planQuery(environment, query));
    stackedOperatorCount = enclosingCount;
    return plan;
  }

  /** Counts an expression that is bound twice. Such work doubles with each level of nesting. */
  void countRebinding() {
    if (++rebindingCount > MAX_REBINDING_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "the statement has too many nested aggregates");
    }
  }

  void recordRowLock() {
    lockingClauseCount++;
    effectCount++;
  }

  public boolean usesTables() {
    return usesTables;
  }

  public List<TableSchema> listTables() {
    return List.copyOf(resolvedTables);
  }

  boolean locksRows() {
    return lockingClauseCount > 0;
  }

  public int getLockingClauseCount() {
    return lockingClauseCount;
  }

  /** Returns a supplier of the effects of all that is planned between now and its call. */
  Supplier<Effects> recordEffects() {
    int firstSlotIndex = slots.listSlots().size();
    int firstClauseIndex = lockingClauseCount;
    return () ->
        new Effects(
            slots.listSlots().subList(firstSlotIndex, slots.listSlots().size()).stream()
                .filter(Effects::isCall)
                .toList(),
            IntStream.range(firstClauseIndex, lockingClauseCount).boxed().toList());
  }
}
