package io.kindb.transaction;

import io.kindb.catalog.Catalog;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Set;

/** The schema-change job of a transaction block, as the block's queries and DML use it. */
public interface MigrationJob {

  /** Takes LOCK TABLE on those of {@code tableIds} that existed before the block. */
  Promise<Unit> lockTables(Set<Integer> tableIds, StatementSettings settings);

  /** Replaces each of {@code indexIds} by a new index with the same definition. */
  Promise<Unit> rebuildIndexes(Set<Integer> indexIds, StatementSettings settings);

  /** Returns the published catalog, with the tables that the block has locked writable. */
  Catalog createBackfillCatalog();
}
