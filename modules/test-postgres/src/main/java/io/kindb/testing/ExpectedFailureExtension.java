package io.kindb.testing;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test with {@link ExpectedFailure}, and reports its failure as a skipped test. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    expectFailure(
        invocation, invocationContext.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void expectFailure(Invocation<Void> invocation, String bugDescription) throws Throwable {
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
      if (!isFromTestCode(failure)) {
        throw failure;
      }
      throw new TestAbortedException("expected failure: " + bugDescription, failure);
    }
    throw new AssertionError(
        "the test passes: remove its @ExpectedFailure and the known issue: " + bugDescription);
  }

  /** Invariants and the simulator also throw {@link AssertionError}, but from other classes. */
  private static boolean isFromTestCode(AssertionError failure) {
    return Stream.of(failure.getStackTrace())
        .filter(frame -> frame.getClassName().startsWith("io.kindb."))
        .limit(1)
        .map(
            frame ->
                ExpectedFailure.class
                    .getClassLoader()
                    .getResource(frame.getClassName().replace('.', '/') + ".class"))
        .anyMatch(location -> String.valueOf(location).contains("/test-classes/"));
  }
}
