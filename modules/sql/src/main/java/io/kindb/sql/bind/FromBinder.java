package io.kindb.sql.bind;

import io.kindb.catalog.Grant;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.View;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.TableSource;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.ValuesNode;
import io.kindb.sql.logical.LogicalPlan.VirtualScanNode;
import io.kindb.sql.system.SystemRelations;
import io.kindb.sql.system.VirtualTable;
import io.kindb.sql.type.PostgresList;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the items of one FROM clause, and assigns each its columns in the block's rows. */
final class FromBinder {
  /** Some items of the clause, with the names that they provide. */
  record Items(JoinTree tree, Scope scope) {}

  static final String ORDINALITY_NAME = "ordinality";

  private final Environment environment;
  private final BindContext context;
  private final Query.@Nullable RowLock lock;
  private final Map<String, JoinTree.Stored> lockedTables = new LinkedHashMap<>();
  private int columnCount;
  private boolean readsWorkingTable;

  /** Whether the item that is being bound is on the nullable side of an outer join. */
  private boolean nullable;

  FromBinder(Environment environment, Query.@Nullable RowLock lock) {
    this.environment = environment;
    this.lock = lock;
    context = environment.context();
  }

  /** Binds the comma-separated {@code items}, of which there may be none. */
  Items bindClause(List<FromItem> items) {
    Scope empty = Scope.createEmpty(environment);
    if (items.isEmpty()) {
      return new Items(
          new JoinTree.Derived(ValuesNode.ONE_EMPTY_ROW, List.of(), allocateRange(0)), empty);
    }
    return addItems(bindItem(items.getFirst(), empty), items.subList(1, items.size()));
  }

  /** Binds the target of an UPDATE or DELETE, which comes first in the row, and the other items. */
  Items bindTarget(TableSchema table, @Nullable String alias, List<FromItem> items) {
    var source = new TableSource(table, true);
    var tree = new JoinTree.Stored(source, allocateRange(source.getColumnCount()));
    return addItems(
        new Items(tree, Scope.createForTarget(environment, table.getTable(), alias)), items);
  }

  boolean readsWorkingTable() {
    return readsWorkingTable;
  }

  int getColumnCount() {
    return columnCount;
  }

  /** Returns the tables that the locking clause applies to. */
  Collection<JoinTree.Stored> getLockedTables() {
    for (String name : lock == null ? List.<String>of() : lock.tableNames()) {
      if (!lockedTables.containsKey(name)) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE,
            "relation \"" + name + "\" in FOR UPDATE clause not found in FROM clause");
      }
    }
    return lockedTables.values();
  }

  private Items addItems(Items first, List<FromItem> items) {
    Items joined = first;
    for (FromItem item : items) {
      Items next = bindItem(item, joined.scope);
      joined =
          new Items(
              new JoinTree.Joined(FromItem.Join.Type.INNER, joined.tree, next.tree, List.of()),
              joined.scope.combine(next.scope));
    }
    return joined;
  }

  /** {@code lateralScope} holds the items before {@code item}. */
  private Items bindItem(FromItem item, Scope lateralScope) {
    Supplier<Effects> effects = context.recordEffects();
    int effectCount = context.getEffectCount();
    Items items = dispatchItem(item, lateralScope);
    if (!(item instanceof FromItem.Join)) {
      context.updateResolvedNames(
          names -> names.recordItem(item, items.scope.relations().getFirst()));
    }
    return items.tree instanceof JoinTree.Derived derived
        ? new Items(
            new JoinTree.Derived(
                derived.plan(),
                derived.arguments(),
                derived.range(),
                effects.get(),
                context.getEffectCount() == effectCount && environment.getArguments().isEmpty()),
            items.scope)
        : items;
  }

  private Items dispatchItem(FromItem item, Scope lateralScope) {
    return switch (item) {
      case FromItem.Relation relation -> bindRelation(relation);
      case FromItem.DerivedTable table -> {
        Environment nested = table.lateral() ? Environment.createNested(lateralScope) : environment;
        BoundQuery plan = QueryBinder.planQuery(nested, table.query()).resolveUnknownTypes(context);
        yield addDerived(plan, table.lateral() ? nested.getArguments() : List.of(), table.alias());
      }
      case FromItem.TableFunction function ->
          bindFunction(function, Environment.createNested(lateralScope));
      case FromItem.Join join -> bindJoin(join, lateralScope);
    };
  }

  private Items bindRelation(FromItem.Relation relation) {
    FromItem.Alias alias =
        relation.alias() != null
            ? relation.alias()
            : new FromItem.Alias(relation.name().name(), List.of());
    CommonTable commonTable = environment.findCommonTable(relation.name());
    if (commonTable != null) {
      readsWorkingTable |= commonTable instanceof RecursiveBinder;
      return addDerived(commonTable.planReference(environment), List.of(), alias);
    }
    VariableBinder variables = environment.variables();
    BoundQuery transitionTable =
        variables == null ? null : variables.findTransitionTable(relation.name());
    if (transitionTable != null) {
      return addDerived(transitionTable, List.of(), alias);
    }
    VirtualTable virtualTable = context.findSystemTable(relation.name());
    if (virtualTable != null) {
      return addDerived(
          planVirtualTable(virtualTable),
          List.of(),
          new Scope.Origin(
              null, relation.alias() == null ? virtualTable.getName().schema() : null, true),
          alias,
          Stream.concat(
                  PostgresList.RELATIONS.getValues(virtualTable.getName().toString()).stream(),
                  Stream.of("tableoid"))
              .toList());
    }
    View view = context.findView(relation.name());
    if (view != null) {
      return addDerived(
          context.planView(view),
          List.of(),
          Scope.Origin.of(view.namespace(), relation.alias() != null),
          alias,
          List.of());
    }
    if (context.findTable(relation.name()) == null) {
      SystemRelations.refuseUnsupportedRelation(relation.name());
      if (CatalogRelation.findRelation(
              context.getCatalog(), context.getNameScope(), relation.name())
          instanceof CatalogRelation.OfSequence) {
        throw SqlException.createUnsupported("a sequence in FROM")
            .withField(SqlException.Field.HINT, "Read kindb.sequences.");
      }
    }
    var source = new TableSource(context.resolveTable(relation.name()), isLocked(alias));
    var tree = new JoinTree.Stored(source, allocateRange(source.getColumnCount()));
    Table table = source.table().getTable();
    List<OutputColumn> columns = OutputColumn.listColumns(table, tree.range().start());
    if (source.includesHandle()) {
      context.requireGrant(Grant.of(table, Grant.Kind.UPDATE));
      lockedTables.put(alias.name(), tree);
    } else {
      context.recordUnlockedRead(columns);
    }
    return createItems(
        tree,
        Scope.Origin.of(table.namespace(), relation.alias() != null),
        alias,
        columns,
        TableColumn.SYSTEM_COLUMN_NAMES,
        BoundColumn.of(
            table.columns().get(table.primaryKeyColumnIds().getFirst()), tree.range().start()));
  }

  private BoundQuery planVirtualTable(VirtualTable table) {
    context.recordUnlockedRead(List.of());
    List<OutputColumn> columns =
        table.getColumns().stream()
            .map(column -> OutputColumn.of(column.name(), new BoundColumn(0, column.type(), -1)))
            .toList();
    return BoundQuery.of(new VirtualScanNode(table), columns);
  }

  private Items bindFunction(FromItem.TableFunction function, Environment nested) {
    String name =
        function.alias() != null ? function.alias().name() : function.call().name().name();
    FromItem.Alias alias =
        function.alias() != null ? function.alias() : new FromItem.Alias(name, List.of());
    VirtualTable virtualTable = context.findSystemFunction(function.call());
    if (virtualTable != null && !function.withOrdinality() && alias.columnTypes().isEmpty()) {
      return addDerived(planVirtualTable(virtualTable), List.of(), alias);
    }
    var calls = new CallCollector(0);
    var binder =
        new ClauseBinder(
            Scope.createEmpty(nested),
            "functions in FROM",
            calls,
            EnumSet.of(CallBinder.Kind.SET_RETURNING));
    TableFunctionColumns result =
        alias.columnTypes().isEmpty()
            ? TableFunctionColumns.bindColumns(binder, function.call(), name)
            : new ColumnDefinitionList(binder, alias).bindColumns(function.call());
    var outputs = new ArrayList<>(result.columns());
    if (function.withOrdinality()) {
      outputs.add(OutputColumn.of(ORDINALITY_NAME, calls.addOrdinality()));
    }
    BoundQuery plan =
        BoundQuery.project(calls.planSetCalls(ValuesNode.ONE_EMPTY_ROW, 0, List.of()), outputs)
            .resolveUnknownTypes(context);
    boolean hasRowType = outputs.stream().allMatch(column -> column.tableId() != 0);
    Items items =
        addDerived(
            plan,
            nested.getArguments(),
            new Scope.Origin(null, null, hasRowType),
            alias,
            List.of());
    // In a view of release 0.4.0, which lists all columns in the alias, one column is a scalar.
    // Later releases store no such list for a row of one column that is used whole.
    boolean isScalar =
        outputs.size() == 1
            && (result.isScalar()
                || (context.isBindingStoredView() && !alias.columnNames().isEmpty()));
    return isScalar ? new Items(items.tree, items.scope.withScalarRow()) : items;
  }

  private Items addDerived(BoundQuery plan, List<BoundExpression> arguments, FromItem.Alias alias) {
    return addDerived(plan, arguments, Scope.Origin.NONE, alias, List.of());
  }

  private Items addDerived(
      BoundQuery plan,
      List<BoundExpression> arguments,
      Scope.Origin origin,
      FromItem.Alias alias,
      List<String> unsupportedNames) {
    if (isLocked(alias)) {
      throw SqlException.createUnsupported("FOR UPDATE or FOR SHARE of anything but a table");
    }
    List<OutputColumn> columns = plan.columns();
    var values = new ArrayList<>(plan.getValues());
    if (nullable) {
      values.add(BoundConstant.TRUE);
    }
    ColumnRange range = allocateRange(values.size());
    return createItems(
        new JoinTree.Derived(
            nullable ? new ProjectNode(plan.root(), values) : plan.root(), arguments, range),
        origin,
        alias,
        IntStream.range(0, columns.size())
            .mapToObj(index -> columns.get(index).moveTo(range.start() + index))
            .toList(),
        unsupportedNames,
        new BoundColumn(range.end() - 1, SqlType.BOOLEAN, -1));
  }

  private Items createItems(
      JoinTree tree,
      Scope.Origin origin,
      FromItem.Alias alias,
      List<OutputColumn> columns,
      List<String> unsupportedNames,
      BoundExpression presence) {
    List<OutputColumn> renamed = Scope.renameColumns(alias.name(), columns, alias.columnNames());
    return new Items(
        tree,
        Scope.createForRelation(
            environment,
            new Scope.Relation(
                origin,
                alias.name(),
                renamed,
                OutputColumn.listNames(origin.hasRowType() ? columns : renamed),
                unsupportedNames,
                false,
                nullable ? presence : null)));
  }

  private boolean isLocked(FromItem.Alias alias) {
    return lock != null
        && (lock.tableNames().isEmpty() || lock.tableNames().contains(alias.name()));
  }

  private Items bindJoin(FromItem.Join join, Scope lateralScope) {
    boolean full = join.type() == FromItem.Join.Type.FULL;
    Items left =
        bindSide(join.left(), lateralScope, full || join.type() == FromItem.Join.Type.RIGHT);
    Items right =
        bindSide(
            join.right(),
            lateralScope.combine(left.scope),
            full || join.type() == FromItem.Join.Type.LEFT);
    var using = new UsingClause(join, left.scope, right.scope);
    Scope scope = using.getScope();
    List<BoundExpression> conditions =
        join.condition() == null
            ? using.getConditions()
            : new ClauseBinder(scope, "JOIN conditions").bindConjuncts(join.condition());
    JoinTree.Joined tree =
        join.type() == FromItem.Join.Type.RIGHT
            ? new JoinTree.Joined(FromItem.Join.Type.LEFT, right.tree, left.tree, conditions)
            : new JoinTree.Joined(join.type(), left.tree, right.tree, conditions);
    if (tree.type() != FromItem.Join.Type.INNER) {
      checkNotLocked(tree.type() == FromItem.Join.Type.FULL ? tree : tree.right());
    }
    return new Items(tree, scope);
  }

  private Items bindSide(FromItem item, Scope lateralScope, boolean nullableSide) {
    boolean enclosingNullable = nullable;
    nullable |= nullableSide;
    Items items =
        nullableSide
            ? context
                .getRecursion()
                .excludeWorkingTable("within an outer join", () -> bindItem(item, lateralScope))
            : bindItem(item, lateralScope);
    nullable = enclosingNullable;
    return items;
  }

  private void checkNotLocked(JoinTree nullableSide) {
    if (lockedTables.values().stream()
        .anyMatch(table -> nullableSide.range().contains(table.range().start()))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE cannot be applied to the nullable side of an outer join");
    }
  }

  private ColumnRange allocateRange(int count) {
    context.countStackedOperator();
    columnCount += count;
    return new ColumnRange(columnCount - count, columnCount);
  }
}
