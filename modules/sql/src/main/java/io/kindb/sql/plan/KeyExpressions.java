package io.kindb.sql.plan;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayDeque;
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
  private final Set<Expression> keys;
  private final Set<Expression> keyNodes = new HashSet<>();
  private final Map<Expression, BoundExpression> bindings = new HashMap<>();

  /** Equal items of the select list are evaluated separately, unless the query has GROUP BY. */
  private boolean reusesBindings;

  KeyExpressions(List<Expression> keys, boolean grouped) {
    reusesBindings = grouped;
    this.keys = new HashSet<>(keys);
    var pendingNodes = new ArrayDeque<>(keys);
    while (!pendingNodes.isEmpty()) {
      Expression node = pendingNodes.remove();
      keyNodes.add(node);
      pendingNodes.addAll(node.getChildren());
    }
  }

  /** A key that equals several items of the select list is the first of them. */
  BoundExpression recordItem(Expression item, BoundExpression value) {
    if (!keys.isEmpty() && keys.contains(item)) {
      bindings.putIfAbsent(item, value);
    }
    return value;
  }

  void endSelectList() {
    reusesBindings = true;
  }

  /** Binds {@code node}, a whole key or any subquery, only once if it is part of a key. */
  BoundExpression bindNode(Expression node, Supplier<BoundExpression> binder) {
    if (keys.isEmpty() || !keyNodes.contains(node)) {
      return binder.get();
    }
    BoundExpression value = reusesBindings ? bindings.get(node) : null;
    if (value == null) {
      value = binder.get();
      bindings.putIfAbsent(node, value);
    }
    return value;
  }
}
