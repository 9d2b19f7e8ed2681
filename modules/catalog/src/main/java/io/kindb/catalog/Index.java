package io.kindb.catalog;

import io.kindb.runtime.Tag;
import java.util.List;

/**
 * A set of entries that order a table's rows by {@code columnIds}, then by primary key.
 *
 * <p>The reverse index of a foreign key is an index on the referencing columns, in the order of the
 * referenced key. Both are partitioned by the first column, so its entries lie beside the parent.
 *
 * @param name empty for a reverse index that no CREATE INDEX has named
 * @param constraint true if the index was declared as a UNIQUE constraint
 */
public record Index(
    int id,
    String name,
    Kind kind,
    List<Integer> columnIds,
    boolean constraint,
    ElementState state) {

  /** How entries are placed and constrained. */
  public enum Kind {
    @Tag(0)
    SECONDARY,
    @Tag(1)
    UNIQUE,
    /** Entries stay in their row's partition. */
    @Tag(2)
    LOCAL,
    /** A row with NULL in any indexed column has no entry. */
    @Tag(3)
    REVERSE
  }
}
