package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;

/** A database. It separates names only: all databases share the partitions, roles and id space. */
@Tag(3)
@Since(3)
public record DatabaseEntry(int id, String name) implements CatalogObject {
  public static final DatabaseEntry DEFAULT = new DatabaseEntry(0, "kindb");

  /** Tools connect to it to create and drop other databases. It cannot hold objects. */
  public static final DatabaseEntry MAINTENANCE = new DatabaseEntry(1, "postgres");

  /** The databases that always exist, and that no catalog stores. */
  public static final List<DatabaseEntry> BUILT_IN = List.of(DEFAULT, MAINTENANCE);
}
