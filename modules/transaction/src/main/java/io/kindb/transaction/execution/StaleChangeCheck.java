package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.constraint.WriteScope;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fails with {@link Reason#WRITE_CONFLICT} if the stored row under a buffered change differs. */
public final class StaleChangeCheck {
  private final WriteScope scope;

  public StaleChangeCheck(WriteScope scope) {
    this.scope = scope;
  }

  /** Checks the rows that were first replaced at buffer index {@code firstPosition} or later. */
  Promise<Unit> checkReplacedRows(int firstPosition) {
    return checkChanges(
        firstPosition,
        change ->
            change.base() != null
                && scope.buffer().findChange(change.key(), firstPosition) == null);
  }

  /** Checks every written key, including those of live inserts. */
  public Promise<Unit> checkAllKeys() {
    return checkChanges(0, _ -> true);
  }

  private Promise<Unit> checkChanges(int firstPosition, Predicate<RowChange> isChecked) {
    List<RowChange> changes =
        scope.buffer().collectDeltas(scope.schema(), firstPosition).stream()
            .map(RowDelta::change)
            .filter(isChecked)
            .toList();
    return scope
        .keys()
        .getRows(changes.stream().map(RowChange::key).toList())
        .then(
            storedRows -> {
              for (int index = 0; index < changes.size(); index++) {
                if (!isCurrent(changes.get(index).base(), storedRows.get(index).value())) {
                  return Promise.failed(new RetryException(Reason.WRITE_CONFLICT));
                }
              }
              return Promise.done();
            });
  }

  private static boolean isCurrent(@Nullable Row base, byte @Nullable [] storedValue) {
    return storedValue == null
        ? base == null
        : base != null && RowCodec.getVersion(storedValue) == base.version();
  }
}
