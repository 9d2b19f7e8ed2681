package io.kindb.catalog;

import io.kindb.runtime.Tag;
import java.util.List;

/**
 * An object that stored SQL text uses. It is identified by name, since a rewrite gives a table a
 * new id.
 *
 * @param columnIds for a table, the ids of the used columns, and for a view their indexes
 */
public record Dependency(Kind kind, String schemaName, String name, List<Integer> columnIds) {
  /** The namespace of {@code name}. */
  public enum Kind {
    @Tag(0)
    RELATION,
    @Tag(1)
    TYPE
  }
}
