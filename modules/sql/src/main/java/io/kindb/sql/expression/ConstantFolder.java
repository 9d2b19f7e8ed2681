package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Evaluates immutable expressions over constants while they are bound. */
final class ConstantFolder {
  private static final @Nullable Object[] NO_ROW = {};

  /** Stands in for the context, which an immutable expression does not read. */
  private static final EvaluationContext NO_CONTEXT =
      (EvaluationContext)
          Proxy.newProxyInstance(
              EvaluationContext.class.getClassLoader(),
              new Class<?>[] {EvaluationContext.class},
              (proxy, method, arguments) -> {
                if (method.isDefault()) {
                  return InvocationHandler.invokeDefault(proxy, method, arguments);
                }
                throw new IllegalStateException(
                    "an immutable expression called " + method.getName());
              });

  private ConstantFolder() {}

  /**
   * Returns the value of {@code immutableNode} if all its operands are constants, and otherwise the
   * node. A node that fails is kept, because it may be in a CASE branch that never runs.
   */
  static BoundExpression fold(BoundExpression immutableNode) {
    if (!immutableNode.operands().stream().allMatch(BoundConstant.class::isInstance)) {
      return immutableNode;
    }
    try {
      return new BoundConstant(
          immutableNode.evaluate(NO_ROW, NO_CONTEXT),
          immutableNode.type(),
          immutableNode.typeModifier());
    } catch (SqlException _) {
      return immutableNode;
    }
  }
}
