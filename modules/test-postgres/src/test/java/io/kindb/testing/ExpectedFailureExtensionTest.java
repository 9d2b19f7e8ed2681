package io.kindb.testing;

import static io.kindb.testing.ExpectedFailureExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  @Test
  void failedAssertionSkipsTheTest() {
    var failure = new AssertionError("rowCount=0");
    assertThatThrownBy(() -> expectFailure(createThrowingTest(failure), "lost row"))
        .isInstanceOf(TestAbortedException.class)
        .hasCause(failure);
  }

  @Test
  void violatedInvariantFailsTheTest() {
    var error = new AssertionError("commitIndex=2 exceeds lastLogIndex=1");
    error.setStackTrace(
        new StackTraceElement[] {
          new StackTraceElement(
              "io.kindb.runtime.Invariants", "checkInvariant", "Invariants.java", 1)
        });
    assertThatThrownBy(() -> expectFailure(createThrowingTest(error), "lost row")).isSameAs(error);
  }

  @Test
  void passingTestFails() {
    assertThatThrownBy(() -> expectFailure(() -> null, "lost row"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("lost row");
  }

  @Test
  void otherExceptionFailsTheTest() {
    var error = new IllegalStateException("the cluster did not start");
    assertThatThrownBy(() -> expectFailure(createThrowingTest(error), "lost row")).isSameAs(error);
  }

  private static Invocation<Void> createThrowingTest(Throwable error) {
    return () -> {
      throw error;
    };
  }
}
