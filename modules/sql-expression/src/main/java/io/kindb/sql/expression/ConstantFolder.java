package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Evaluates immutable expressions over constants while they are bound. */
final class ConstantFolder {
  private static final @Nullable Object[] NO_ROW = {};

  /** A call on longer values runs with the statement, which can yield and be canceled. */
  private static final long MAX_FOLDED_CALL_WORK = 1024;

  private static final EvaluationContext CALL_CONTEXT = createContext(MAX_FOLDED_CALL_WORK);
  static final EvaluationContext UNLIMITED_CONTEXT = createContext(Long.MAX_VALUE);

  private ConstantFolder() {}

  /**
   * Returns the value of {@code immutableNode} if all its operands are constants, and otherwise the
   * node. A node that fails is kept, because it may be in a CASE branch that never runs.
   */
  static BoundExpression fold(BoundExpression immutableNode) {
    return fold(immutableNode, UNLIMITED_CONTEXT);
  }

  private static BoundExpression fold(BoundExpression immutableNode, EvaluationContext context) {
    if (!immutableNode.operands().stream().allMatch(BoundConstant.class::isInstance)) {
      return immutableNode;
    }
    try {
      return new BoundConstant(
          immutableNode.evaluate(NO_ROW, context),
          immutableNode.type(),
          immutableNode.typeModifier());
    } catch (SqlException _) {
      return immutableNode;
    }
  }

  /** Like {@link #fold(BoundExpression)}, but keeps a call whose arguments or result are long. */
  static BoundExpression foldCall(BoundCall immutableCall) {
    return fold(immutableCall, CALL_CONTEXT);
  }

  /** Returns a context that has no state, which an immutable expression does not read. */
  private static EvaluationContext createContext(long maxWork) {
    return (EvaluationContext)
        Proxy.newProxyInstance(
            EvaluationContext.class.getClassLoader(),
            new Class<?>[] {EvaluationContext.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("recordWork") && (Long) arguments[0] > maxWork) {
                throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the call is too long to fold");
              }
              if (method.getName().equals("recordWork")
                  || method.getName().equals("findCandidateCache")) {
                return null;
              }
              if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              }
              throw new IllegalStateException("an immutable expression called " + method.getName());
            });
  }
}
