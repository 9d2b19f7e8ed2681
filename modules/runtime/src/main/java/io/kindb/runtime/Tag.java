package io.kindb.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Identifies an enum constant or an alternative of a sealed interface in the output of {@code
 * RecordCodec}. A tag is part of the format: it is unique within its type and is never reassigned.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  /** A number from 0 to 255. */
  int value();
}
