package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/**
 * A privilege on one table, view or sequence. It names the relation, since a rewrite gives a table
 * a new id.
 */
@Since(5)
public record Grant(NamespaceKey namespace, String relationName, Kind kind) {
  /** What the privilege allows. */
  public enum Kind {
    @Tag(0)
    SELECT,
    @Tag(1)
    INSERT,
    @Tag(2)
    UPDATE,
    @Tag(3)
    DELETE,
    /** {@code nextval}. */
    @Tag(4)
    USAGE
  }

  public static Grant of(Table table, Kind kind) {
    return new Grant(table.namespace(), table.name(), kind);
  }
}
