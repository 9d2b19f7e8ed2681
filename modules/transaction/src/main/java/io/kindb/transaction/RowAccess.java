package io.kindb.transaction;

import io.kindb.catalog.DataType;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a statement, under one catalog version and one snapshot.
 *
 * <p>Row values are indexed by column id, key values are in key order, and both have the Java class
 * of the column's {@link DataType}. Arrays are never modified after they are passed in or out.
 */
public interface RowAccess {
  /**
   * Returns the attempt's catalog version. Once this is called, the body's result or {@link
   * SqlException} is delivered only after a partition has confirmed the version (I13).
   */
  Schema getSchema();

  RowReads getReads();

  RowLocks getLocks();

  RowWrites getWrites();

  /** Returns null unless the statement belongs to a transaction block. */
  @Nullable NestedStatements findNestedStatements();

  /**
   * Runs a query of a function with a snapshot of its own, in or outside a block. Neither it nor
   * this attempt may write or lock. It may read {@code tableIds}.
   */
  <T> Promise<T> executeQuery(
      StatementSettings settings, StatementBody<T> body, Set<Integer> tableIds);

  /**
   * Returns whether the statement should call {@link RowLocks#lockRows} for the rows that it
   * updates or deletes, before it computes their values. Otherwise a concurrent change runs the
   * body again.
   */
  boolean locksWrites();

  /** Follows {@code wait}, but fails soon after the statement is cancelled. */
  <T> Promise<T> interruptOnCancel(Promise<T> wait);

  /**
   * Runs {@code request} under the attempt's schema. A refusal of that version repeats the
   * statement or, after {@link #disableRetry}, only the request, under a later version.
   */
  <T> Promise<T> sendVersionedRequest(Function<Schema, Promise<T>> request);

  /** Unless {@link #locksWrites} holds, fails the attempt so that it does for the next one. */
  void requireLocking();

  /**
   * Completes when a partition has confirmed the attempt's catalog version (I13). It must precede
   * every effect outside the transaction. Concurrent calls complete in their order.
   */
  Promise<Unit> confirmCatalog();

  /** Returns whether the body depends on a catalog version that no partition has confirmed. */
  boolean needsConfirmation();

  /**
   * As {@link #confirmCatalog}, before input that cannot be replayed or an effect that cannot be
   * undone. Afterwards the body is never run again.
   */
  Promise<Unit> disableRetry();
}
