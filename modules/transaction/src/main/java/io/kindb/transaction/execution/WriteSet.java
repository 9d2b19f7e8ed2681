package io.kindb.transaction.execution;

import io.kindb.partition.protocol.Write;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.constraint.InsertPlan;
import java.util.List;
import java.util.function.Predicate;

/**
 * The writes of one finished statement body, in the form in which a {@link WriteAttempt} applies
 * them.
 */
sealed interface WriteSet {

  /**
   * Writes of rows that the body has read or created, which are buffered and checked.
   *
   * @param uncheckedPuts those of {@code writes} that still need {@link
   *     RowWrite.Put#checkIndexValues}
   * @param assumedAbsent tests whether ON CONFLICT found a key free
   */
  record Buffered(
      List<RowWrite> writes, List<RowWrite.Put> uncheckedPuts, Predicate<byte[]> assumedAbsent)
      implements WriteSet {
    static final Buffered EMPTY = new Buffered(List.of(), List.of(), _ -> false);
  }

  /** Inserts whose commit request is complete, and needs neither the buffer nor the checks. */
  record Inserts(InsertPlan plan) implements WriteSet {}

  /** An update of one row, which its partition evaluates. */
  record Patch(Write.PatchRow patch) implements WriteSet {}

  /** Deletes by key of rows that were not read. Their commit requires the rows to exist. */
  record BlindDeletes(List<RowWrite> deletes) implements WriteSet {}

  default boolean isEmpty() {
    return this instanceof Buffered buffered && buffered.writes().isEmpty();
  }
}
