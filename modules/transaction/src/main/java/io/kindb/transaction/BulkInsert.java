package io.kindb.transaction;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.jspecify.annotations.Nullable;

/**
 * Inserts rows into one hidden table of a locked database. It is not atomic, but repeating it with
 * the same rows and chunk id completes it. It enforces primary keys and UNIQUE indexes; the table's
 * foreign keys must be NOT VALID, and are validated afterwards.
 */
public interface BulkInsert {
  /** Takes ownership of {@code values}, whose hidden key it replaces. */
  void addRow(@Nullable Object[] values, boolean limitsRowSize);

  /** Completes when more rows may be added. */
  Promise<Unit> awaitCapacity();

  /** Completes when all added rows are durable. */
  Promise<Unit> flushRows();

  void close();
}
