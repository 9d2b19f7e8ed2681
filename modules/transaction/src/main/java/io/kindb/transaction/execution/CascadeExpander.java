package io.kindb.transaction.execution;

import static io.kindb.runtime.Invariants.checkLocalInvariant;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.PendingCascades;
import io.kindb.transaction.constraint.WriteApplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Expands a transaction's own cascades into its buffer when a statement could observe them.
 *
 * <p>An expansion can outlive the read that asked for it, since a statement may fail, reach its
 * LIMIT or be suspended while reads are in flight. Invariant: it is atomic nevertheless. It never
 * overlaps a statement's writes, no savepoint lies inside it, and it appends nothing after a
 * rollback.
 */
public final class CascadeExpander {
  /** One expansion. {@code completion} yields whether it was undone and has to be repeated. */
  private record Expansion(int startSize, Cancellation statement, Promise<Boolean> completion) {}

  private final TransactionState state;
  private final WriteBuffer buffer;
  private @Nullable Expansion running;
  private boolean writing;
  private @Nullable Promise<Boolean> writesEnded;

  CascadeExpander(TransactionState state, WriteBuffer buffer) {
    this.state = state;
    this.buffer = buffer;
  }

  /** Completes when the buffer is not being changed, and {@code isNeeded} is false for it. */
  Promise<Unit> expandIf(
      Schema schema, Cancellation statement, Predicate<PendingCascades> isNeeded) {
    return running == null && buffer.getTombstoneTableIds().isEmpty()
        ? Promise.done()
        : Promise.repeatWhile(() -> tryExpand(schema, statement, isNeeded));
  }

  /** Completes when the buffer is not being changed. */
  Promise<Unit> awaitStableBuffer() {
    return Promise.repeatWhile(
        () -> writing || running != null ? awaitChange() : Promise.of(false));
  }

  /** Excludes expansions until {@link #endWrites}. Must directly follow {@link #expandIf}. */
  void beginWrites() {
    checkLocalInvariant(running == null, "a write begins during expansion=%s", running);
    writing = true;
  }

  void endWrites() {
    writing = false;
    Promise<Boolean> ended = writesEnded;
    writesEnded = null;
    if (ended != null) {
      ended.complete(true);
    }
  }

  /** Returns the size of the buffer without the changes of an unfinished expansion. */
  public int getStableSize() {
    return running == null ? buffer.getSize() : running.startSize;
  }

  /** Undoes all changes after the first {@code size}, and an unfinished expansion. */
  public void truncateBuffer(int size) {
    Expansion undone = running;
    buffer.truncate(Math.min(size, getStableSize()));
    running = null;
    if (undone != null) {
      undone.completion.complete(true);
    }
  }

  /** Yields whether to try again. The failure of another statement's expansion is not shared. */
  private Promise<Boolean> tryExpand(
      Schema schema, Cancellation statement, Predicate<PendingCascades> isNeeded) {
    if (running != null && running.statement.equals(statement)) {
      return running.completion.map(_ -> true);
    }
    if (writing || running != null) {
      return awaitChange();
    }
    return isNeeded.test(new PendingCascades(schema, buffer))
        ? startExpansion(schema, statement)
        : Promise.of(false);
  }

  /** Yields true when the current expansion or writes have ended, also by a failure. */
  private Promise<Boolean> awaitChange() {
    if (running != null) {
      return running.completion.handle(_ -> Promise.of(true), _ -> Promise.of(true));
    }
    if (writesEnded == null) {
      writesEnded = new Promise<>();
    }
    return writesEnded;
  }

  private Promise<Boolean> startExpansion(Schema schema, Cancellation statement) {
    var expansion = new Expansion(buffer.getSize(), statement, new Promise<>());
    running = expansion;
    Runnable statementCheck = state.createCancellationCheck(statement);
    Runnable cancellationCheck =
        () -> {
          statementCheck.run();
          if (expansion.completion.isDone()) {
            throw new SqlException(SqlState.QUERY_CANCELED, "the expansion was rolled back");
          }
        };
    Promise.start(
            () -> WriteApplier.expandCascades(state.createCheckScope(schema, cancellationCheck)))
        .reportDefect(state.getGateway().loop(), "the expansion of a cascade")
        .onComplete((_, failure) -> finishExpansion(expansion, failure));
    return expansion.completion;
  }

  private void finishExpansion(Expansion expansion, @Nullable RuntimeException failure) {
    if (expansion.completion.isDone()) {
      return;
    }
    running = null;
    if (failure == null) {
      state.retainLocks();
      expansion.completion.complete(false);
    } else {
      buffer.truncate(expansion.startSize);
      expansion.completion.fail(failure);
    }
  }
}
