package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.kvclient.advisory.AdvisoryKey;
import io.kindb.kvclient.advisory.AdvisoryLocks;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A call of an advisory lock function. The key is one bigint or two integers. */
public record AdvisoryLockCall(Kind kind, List<BoundExpression> operands) implements Slot.Deferred {

  /** The functions, named as in SQL. */
  public enum Kind {
    PG_ADVISORY_LOCK,
    PG_ADVISORY_XACT_LOCK,
    PG_TRY_ADVISORY_LOCK,
    PG_TRY_ADVISORY_XACT_LOCK,
    PG_ADVISORY_UNLOCK,
    PG_ADVISORY_UNLOCK_ALL;

    public SqlType getResultType() {
      return this == PG_ADVISORY_LOCK
              || this == PG_ADVISORY_XACT_LOCK
              || this == PG_ADVISORY_UNLOCK_ALL
          ? SqlType.VOID
          : SqlType.BOOLEAN;
    }
  }

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    if (Arrays.asList(operandValues).contains(null)) {
      return Promise.of(Optional.empty());
    }
    return (isIrreversible() ? frame.disableRetry() : frame.confirmCatalog())
        .then(_ -> frame.getRowAccess().interruptOnCancel(executeCall(frame, operandValues)))
        .recover(
            failure -> {
              // An interrupted request continues, but its session no longer waits.
              frame.getSession().getAdvisoryLocks().setAwaitedConflict(null);
              return Promise.failed(failure);
            })
        .map(value -> Optional.of(kind.getResultType() == SqlType.VOID ? "" : value));
  }

  @Override
  public boolean isIrreversible() {
    return kind == Kind.PG_ADVISORY_UNLOCK || kind == Kind.PG_ADVISORY_UNLOCK_ALL;
  }

  private Promise<Boolean> executeCall(Frame frame, @Nullable Object[] operandValues) {
    SessionLocks locks = frame.getSession().getAdvisoryLocks();
    return switch (kind) {
      case PG_ADVISORY_LOCK, PG_ADVISORY_XACT_LOCK ->
          locks.runSerially(
              () ->
                  new AdvisoryLockWait(frame)
                      .awaitLock(() -> tryLock(frame, operandValues).map(frame::checkRunning))
                      .map(_ -> true));
      case PG_TRY_ADVISORY_LOCK, PG_TRY_ADVISORY_XACT_LOCK ->
          locks.runSerially(
              () -> tryLock(frame, operandValues).map(AdvisoryLocks.Lock.class::isInstance));
      case PG_ADVISORY_UNLOCK -> Promise.of(locks.unlock(createKey(operandValues)));
      case PG_ADVISORY_UNLOCK_ALL -> {
        locks.unlockAll();
        yield Promise.of(true);
      }
    };
  }

  private Promise<AdvisoryLocks.Acquisition> tryLock(
      Frame frame, @Nullable Object[] operandValues) {
    boolean forTransaction =
        kind == Kind.PG_ADVISORY_XACT_LOCK || kind == Kind.PG_TRY_ADVISORY_XACT_LOCK;
    return frame
        .getSession()
        .getAdvisoryLocks()
        .tryLock(
            createKey(operandValues),
            frame.getNameScope().databaseId(),
            forTransaction,
            frame.getExecution()::checkRunning);
  }

  private static AdvisoryKey createKey(@Nullable Object[] operandValues) {
    long first = (Long) requireNonNull(operandValues[0]);
    if (operandValues.length == 1) {
      return new AdvisoryKey(first, false);
    }
    long second = (Long) requireNonNull(operandValues[1]);
    return new AdvisoryKey(first << Integer.SIZE | Integer.toUnsignedLong((int) second), true);
  }
}
