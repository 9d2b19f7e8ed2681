package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Query;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.parser.SqlFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Matches the keys of one SELECT's GROUP BY, ORDER BY and DISTINCT ON with its other clauses. Equal
 * bound expressions do not suffice, since each binding of a subquery or a volatile call is
 * distinct.
 */
final class KeyExpressions {
  /**
   * An expression apart from the spelling of its column references.
   *
   * @param leaves its resolved columns and its subqueries, which {@code text} omits
   */
  private record Identity(String text, List<Object> leaves) {}

  private record Item(Expression expression, BoundExpression value) {}

  private final ArrayDeque<Item> unindexedItems = new ArrayDeque<>();
  private final Map<Identity, Item> itemsByIdentity = new HashMap<>();
  private final Set<Expression> keyNodes = new HashSet<>();
  private final Map<Expression, Item> bindings = new HashMap<>();

  /** An equal subquery that reuses a binding finds its name here too. */
  private final Map<Query, String> namesBySubquery = new HashMap<>();

  /** Equal items of the select list are evaluated separately, unless the query has GROUP BY. */
  private boolean reusesBindings;

  KeyExpressions(List<Expression> keys, boolean grouped) {
    reusesBindings = grouped;
    var pendingNodes = new ArrayDeque<>(keys);
    while (!pendingNodes.isEmpty()) {
      Expression node = pendingNodes.remove();
      keyNodes.add(node);
      pendingNodes.addAll(node.getChildren());
    }
  }

  /** A key that equals several items of the select list is the first of them. */
  BoundExpression recordItem(Expression item, BoundExpression value) {
    unindexedItems.add(new Item(item, value));
    return value;
  }

  void recordSubqueryName(Query query, String name) {
    namesBySubquery.put(query, name);
  }

  String getSubqueryName(Query query) {
    return requireNonNull(namesBySubquery.get(query));
  }

  void endSelectList() {
    reusesBindings = true;
  }

  /** Returns the value of the item or earlier key that equals {@code key}, or else binds it. */
  BoundExpression bindKey(Scope scope, Expression key, Supplier<BoundExpression> binder) {
    if (key instanceof Expression.ColumnReference) {
      return binder.get();
    }
    while (!unindexedItems.isEmpty()) {
      Item item = unindexedItems.remove();
      itemsByIdentity.putIfAbsent(computeIdentity(scope, item.expression), item);
    }
    return reuseItem(
        scope,
        key,
        itemsByIdentity.computeIfAbsent(
            computeIdentity(scope, key), _ -> new Item(key, binder.get())));
  }

  @SuppressWarnings("ReferenceEquality") // Names are resolved by the identity of their nodes.
  private static BoundExpression reuseItem(Scope scope, Expression node, Item item) {
    if (node != item.expression) {
      scope
          .environment()
          .context()
          .updateResolvedNames(names -> names.boundNodesByCopy.put(node, item.expression));
    }
    return item.value;
  }

  private static Identity computeIdentity(Scope scope, Expression expression) {
    var leaves = new ArrayList<Object>();
    String text =
        SqlFormatter.formatExpression(
            expression,
            node -> {
              switch (node) {
                case Expression.ColumnReference reference -> {
                  // Resolving a column of an enclosing query would add an argument to this one.
                  OutputColumn column = scope.findLocalColumn(reference);
                  leaves.add(column == null ? reference : column.value());
                  return new Expression.Default();
                }
                case Expression.Exists _, Expression.ScalarSubquery _, Expression.ArraySubquery _ ->
                    leaves.add(node);
                case Expression.SubqueryComparison comparison -> leaves.add(comparison.query());
                default -> {}
              }
              return node;
            });
    return new Identity(text, leaves);
  }

  /** Binds the subquery {@code node} only once if it is part of a key. */
  BoundExpression bindNode(Scope scope, Expression node, Supplier<BoundExpression> binder) {
    if (keyNodes.isEmpty() || !keyNodes.contains(node)) {
      return binder.get();
    }
    Item item = reusesBindings ? bindings.get(node) : null;
    if (item == null) {
      item = new Item(node, binder.get());
      bindings.putIfAbsent(node, item);
    }
    return reuseItem(scope, node, item);
  }
}
