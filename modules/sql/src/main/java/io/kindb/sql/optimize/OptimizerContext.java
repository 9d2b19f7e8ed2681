package io.kindb.sql.optimize;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.logical.IndexBindings;
import io.kindb.sql.logical.SlotTable;
import java.util.function.Supplier;

/** What the choice of one statement's access paths and join orders reads and records. */
final class OptimizerContext {
  private static final int MAX_JOIN_STEP_COUNT = 5000;

  private int joinStepCount;
  private final IndexBindings indexes;
  private final SlotTable slots;
  private final Supplier<Schema> schemaSupplier;

  OptimizerContext(IndexBindings indexes, SlotTable slots, Supplier<Schema> schemaSupplier) {
    this.indexes = indexes;
    this.slots = slots;
    this.schemaSupplier = schemaSupplier;
  }

  IndexBindings getIndexes() {
    return indexes;
  }

  SlotTable getSlots() {
    return slots;
  }

  Schema getSchema() {
    return schemaSupplier.get();
  }

  /** Counts one join that is considered, which bounds the time spent on nested outer joins. */
  void countJoinStep() {
    if (++joinStepCount > MAX_JOIN_STEP_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "the statement has too many possible join orders");
    }
  }
}
