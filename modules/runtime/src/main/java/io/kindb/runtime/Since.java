package io.kindb.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Names the {@link ClusterVersion} that added a record component, an enum constant or an
 * alternative of a sealed interface to a format of {@code RecordCodec}.
 *
 * <p>A component is absent from older data, and decodes as 0, false, null, an empty value or the
 * constant with tag 0. Writing any other value, or a new constant or alternative, in an older
 * version violates an invariant: code must test a {@link ClusterFeature} before it uses an addition
 * that is newer than {@link ClusterVersion#OLDEST}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.TYPE})
public @interface Since {
  int value();
}
