package io.kindb.sql.bind;

import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.ColumnNames;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SelectItem;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.ddl.UserTypes;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.RowValues;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Binds the expressions of one clause: it resolves columns, subqueries and calls that need a plan.
 */
final class ClauseBinder {
  private static final String ROW_SUBQUERY_COMPARISON = "comparing a row with a subquery";

  private final Scope scope;
  private final ExpressionBinder binder;
  private final CallBinder callBinder;
  private final KeyExpressions keys;
  private final NameScope typeScope;

  /** Creates the binder of a clause that allows no aggregate, window or set-returning call. */
  ClauseBinder(Scope scope, String clause) {
    this(scope, clause, new CallCollector(0), EnumSet.noneOf(CallBinder.Kind.class));
  }

  ClauseBinder(Scope scope, String clause, CallCollector calls, Set<CallBinder.Kind> allowedKinds) {
    this(scope, clause, calls, allowedKinds, new KeyExpressions(List.of(), /* grouped= */ false));
  }

  /** Creates a binder that adds the calls of {@code allowedKinds} to {@code calls}. */
  ClauseBinder(
      Scope scope,
      String clause,
      CallCollector calls,
      Set<CallBinder.Kind> allowedKinds,
      KeyExpressions keys) {
    this(
        scope,
        clause,
        calls,
        allowedKinds,
        keys,
        scope.environment().context()::getEnumTypes,
        scope.environment().context().getTypeScope());
  }

  /** Creates the binder of a stored expression, which can name only {@code enumTypes}. */
  ClauseBinder(Scope scope, String clause, Supplier<List<EnumType>> enumTypes) {
    this(
        scope,
        clause,
        new CallCollector(0),
        EnumSet.noneOf(CallBinder.Kind.class),
        new KeyExpressions(List.of(), /* grouped= */ false),
        enumTypes,
        scope.environment().context().getNameScope().getStoredScope());
  }

  private ClauseBinder(
      Scope scope,
      String clause,
      CallCollector calls,
      Set<CallBinder.Kind> allowedKinds,
      KeyExpressions keys,
      Supplier<List<EnumType>> enumTypes,
      NameScope typeScope) {
    this.keys = keys;
    this.typeScope = typeScope;
    this.scope = scope;
    BindingScope nodes = this::interceptNode;
    binder = getContext().createBinder(nodes.withEnumTypes(enumTypes));
    callBinder = new CallBinder(scope, clause, calls, allowedKinds);
  }

  BindContext getContext() {
    return scope.environment().context();
  }

  Scope getScope() {
    return scope;
  }

  BoundExpression bindExpression(Expression expression) {
    return binder.bind(expression);
  }

  /** Binds a key of GROUP BY, ORDER BY or DISTINCT ON. */
  BoundExpression bindKey(Expression key) {
    return keys.bindKey(scope, key, () -> binder.bind(key));
  }

  CallCollector getCalls() {
    return callBinder.calls();
  }

  /** Binds the argument of {@code construct}, which requires {@code type}. */
  BoundExpression bindArgument(Expression expression, SqlType type, String construct) {
    return binder.getCoercer().coerceArgument(binder.bind(expression), type, construct);
  }

  /** Returns the predicates whose conjunction is {@code condition}, or none if that is null. */
  List<BoundExpression> bindConjuncts(@Nullable Expression condition) {
    return condition == null
        ? List.of()
        : BoundAnd.splitConjuncts(binder.bindCondition(condition, callBinder.clause()));
  }

  /** Binds a select list or RETURNING list, and expands its stars. */
  List<OutputColumn> bindItems(List<SelectItem> items) {
    var columns = new ArrayList<OutputColumn>();
    for (SelectItem item : items) {
      switch (item.expression()) {
        case Expression.Star star -> {
          columns.addAll(scope.expandStar(star));
          getContext().updateResolvedNames(names -> names.recordStar(star, scope));
        }
        case Expression.ColumnReference reference ->
            columns.add(scope.resolveColumn(reference).withName(deriveName(item)));
        default -> {
          BoundExpression value =
              keys.recordItem(item.expression(), binder.bind(item.expression()));
          columns.add(
              new OutputColumn(
                  deriveName(item),
                  value,
                  0,
                  0,
                  0,
                  item.expression() instanceof Expression.Cast cast
                      && findDomain(cast.type()) == null
                      && ModifiedType.resolve(qualifyType(cast.type()), getContext()::getEnumTypes)
                              .modifier()
                          < 0,
                  null));
        }
      }
    }
    return columns;
  }

  /** Must follow the binding of {@code item}. */
  private String deriveName(SelectItem item) {
    String name = ColumnNames.deriveName(item, keys::getSubqueryName);
    getContext().updateResolvedNames(names -> names.namesByItem.put(item, name));
    return name;
  }

  private BoundExpression bindScalarSubquery(Query query) {
    var subquery = new SubqueryBinder(this, query);
    BoundExpression value = subquery.bindScalar();
    keys.recordSubqueryName(query, subquery.getColumnName());
    return value;
  }

  private @Nullable BoundExpression interceptNode(Expression node) {
    return switch (node) {
      case Expression.ColumnReference reference -> scope.resolveColumn(reference).value();
      case Expression.Star star when star.table() != null ->
          scope.resolveRow(star, star.table()).value();
      case Expression.Parameter(int number) when scope.environment().variables() != null ->
          scope.environment().variables().variables().findVariable(null, "$" + number);
      case Expression.FunctionCall call
          when call.arguments().stream().anyMatch(this::isVoidParameter) ->
          binder.bind(
              call.withArguments(
                  call.arguments().stream()
                      .filter(argument -> !isVoidParameter(argument))
                      .toList()));
      case Expression.FieldSelection(Expression row, String field) -> bindAliasField(row, field);
      case Expression.FunctionCall call -> bindCall(call);
      case Expression.Cast cast -> bindUserTypeCast(cast);
      case Expression.Exists(Query query) ->
          keys.bindNode(scope, node, () -> new SubqueryBinder(this, query).bindExists());
      case Expression.ScalarSubquery(Query query) ->
          keys.bindNode(scope, node, () -> bindScalarSubquery(query));
      case Expression.ArraySubquery(Query query) ->
          keys.bindNode(scope, node, () -> new SubqueryBinder(this, query).bindArray());
      case Expression.SubqueryComparison comparison ->
          keys.bindNode(scope, node, () -> bindSubqueryComparison(comparison));
      case Expression.BinaryOperation(
              _,
              Expression.RowConstructor _,
              Expression.ScalarSubquery _) ->
          throw SqlException.createUnsupported(ROW_SUBQUERY_COMPARISON);
      default -> null;
    };
  }

  private @Nullable BoundExpression bindCall(Expression.FunctionCall call) {
    String name = call.name().toString();
    BoundExpression field =
        call.arguments().size() == 1 && !getContext().getFunctions().isAggregate(name)
            ? bindAliasField(call.arguments().getFirst(), name)
            : null;
    return field != null ? field : callBinder.bindCall(call, binder);
  }

  /**
   * A field of a FROM item's whole row is named as its alias names it. Returns null unless {@code
   * row} is such a row, and that alias has renamed a column to {@code field}.
   */
  private @Nullable BoundExpression bindAliasField(Expression row, String field) {
    QualifiedName name =
        switch (row) {
          case Expression.ColumnReference reference when reference.table() == null ->
              QualifiedName.of(reference.name());
          case Expression.Star star -> star.table();
          default -> null;
        };
    Scope.Relation relation = name == null ? null : scope.findVisibleRelation(name);
    int index = relation == null ? -1 : OutputColumn.listNames(relation.columns()).indexOf(field);
    if (relation == null || index < 0 || relation.fieldNames().get(index).equals(field)) {
      return null;
    }
    BoundExpression value = binder.bind(row);
    return value.type().isRow()
            && value.type().getFields().stream()
                .map(SqlType.Field::name)
                .toList()
                .equals(relation.fieldNames())
        ? RowValues.selectField(value, index)
        : null;
  }

  /** JDBC declares each output of a call as such a parameter, which is no argument. */
  private boolean isVoidParameter(Expression argument) {
    return argument instanceof Expression.Parameter(int number)
        && scope.environment().variables() == null
        && getContext().getParameterTypes().isVoid(number);
  }

  /** Returns null for a cast whose type the expression binder finds by itself. */
  private @Nullable BoundExpression bindUserTypeCast(Expression.Cast cast) {
    rejectRowType(cast.type());
    Domain domain = findDomain(cast.type());
    if (domain == null) {
      TypeName name = qualifyType(cast.type());
      return name.equals(cast.type())
          ? null
          : binder.bind(new Expression.Cast(cast.operand(), name));
    }
    var baseCast =
        new Expression.Cast(cast.operand(), ModifiedType.of(domain.baseType()).toTypeName());
    return binder.getCoercer().testDomain(binder.bind(baseCast), domain);
  }

  private void rejectRowType(TypeName name) {
    if (!ModifiedType.isTypeName(name.name())
        && RoutineTypes.findRowTable(name, getContext()::getCatalog, typeScope) != null) {
      throw SqlException.createUnsupported(
          "a cast to the row type of table \"%s\"".formatted(name.name()));
    }
  }

  @Nullable Domain findDomain(TypeName name) {
    return UserTypes.findDomain(getContext()::getCatalog, typeScope, name);
  }

  TypeName qualifyType(TypeName name) {
    return UserTypes.qualifyName(getContext()::getCatalog, typeScope, name);
  }

  private BoundExpression bindSubqueryComparison(Expression.SubqueryComparison comparison) {
    BoundExpression left = binder.bind(comparison.left());
    if (left.type().isRow()) {
      throw SqlException.createUnsupported(ROW_SUBQUERY_COMPARISON);
    }
    return new SubqueryBinder(this, comparison.query())
        .bindComparison(comparison.operator(), comparison.all(), left);
  }
}
