package io.kindb.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behavior of an open bug, which README.md lists. The test
 * runs and must fail one of its own assertions. It fails if it passes, or if it throws anything
 * else, so a broken setup is not mistaken for the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** What is wrong. */
  String value();
}
