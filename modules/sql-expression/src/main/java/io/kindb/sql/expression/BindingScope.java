package io.kindb.sql.expression;

import io.kindb.catalog.EnumType;
import io.kindb.sql.ast.Expression;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the nodes whose meaning depends on the enclosing statement. */
public interface BindingScope {
  /** The scope with no columns, aggregates or subqueries. */
  BindingScope EMPTY = _ -> null;

  /**
   * Is called for every node, before its operands. Returns the bound node, or null to leave it to
   * the binder, which rejects column references, subqueries, and aggregate, window and
   * set-returning calls.
   */
  @Nullable BoundExpression intercept(Expression node);

  /** Returns the enum types that an expression can name. */
  default List<EnumType> getEnumTypes() {
    return List.of();
  }

  /** Returns this scope with the types of {@code enumTypes}, which is called only when needed. */
  default BindingScope withEnumTypes(Supplier<List<EnumType>> enumTypes) {
    return new BindingScope() {
      @Override
      public @Nullable BoundExpression intercept(Expression node) {
        return BindingScope.this.intercept(node);
      }

      @Override
      public List<EnumType> getEnumTypes() {
        return enumTypes.get();
      }
    };
  }
}
