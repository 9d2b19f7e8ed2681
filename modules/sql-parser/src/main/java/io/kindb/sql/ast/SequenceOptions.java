package io.kindb.sql.ast;

import org.jspecify.annotations.Nullable;

/** The options of a sequence that does not cycle; a component is null where the default applies. */
public record SequenceOptions(
    @Nullable TypeName type,
    @Nullable Long start,
    @Nullable Long increment,
    @Nullable Long minimum,
    @Nullable Long maximum,
    @Nullable Long cacheSize) {
  public static final SequenceOptions DEFAULTS =
      new SequenceOptions(null, null, null, null, null, null);
}
