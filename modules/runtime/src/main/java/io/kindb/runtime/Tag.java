package io.kindb.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Identifies an alternative of a sealed interface in the output of {@link RecordCodec}. A tag is
 * part of the stored format: it is unique within the hierarchy and is never reassigned.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Tag {
  /** A number from 0 to 255. */
  int value();
}
