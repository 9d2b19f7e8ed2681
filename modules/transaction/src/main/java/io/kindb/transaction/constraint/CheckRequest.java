package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.transaction.buffer.RowDelta;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which changes to check, and how.
 *
 * @param startPosition the buffer position of the first change to check
 * @param assumedAbsent tests whether ON CONFLICT relied on a key being free. If such a key is
 *     taken, the statement is evaluated again instead of failing.
 */
public record CheckRequest(
    CheckMode mode,
    int startPosition,
    ConstraintTiming timing,
    Predicate<byte[]> assumedAbsent,
    ChainMonitor chains) {
  CheckRequest withMode(CheckMode newMode) {
    return new CheckRequest(newMode, startPosition, timing, assumedAbsent, chains);
  }

  boolean isCommit() {
    return mode == CheckMode.OPTIMISTIC_COMMIT || mode == CheckMode.VERIFIED_COMMIT;
  }

  boolean isOptimistic() {
    return mode == CheckMode.OPTIMISTIC_COMMIT;
  }

  /** Returns whether the check of {@code edge} is left to a later one. */
  boolean defersCheck(Edge edge) {
    return mode == CheckMode.EARLY_WRITES
        || (!isCommit() && timing.isDeferred(edge.getForeignKey()));
  }

  /**
   * Returns the UNIQUE value that {@code delta} newly takes in {@code index}, unless its check is
   * left to a later one.
   */
  byte @Nullable [] findCheckedUniqueKey(IndexSchema index, RowDelta delta) {
    boolean isDeferred =
        mode == CheckMode.EARLY_WRITES
            ? index.getIndex().isDeferrable()
            : !isCommit() && timing.isDeferred(index.getIndex());
    return isDeferred ? null : RowConditions.computeNewUniqueKey(index, delta);
  }

  /**
   * Returns whether {@code delta} may set a reference on {@code edge} that has to be checked now.
   */
  boolean checksNewReference(Edge edge, RowDelta delta) {
    return edge.isEnforcedOnWrites()
        && !defersCheck(edge)
        && delta.changesEntry(edge.getReverseIndex());
  }

  /** Returns whether references on {@code edge} refuse the removal of their parent key now. */
  boolean isBlocking(Edge edge, DeleteBehavior behavior) {
    return mode != CheckMode.EARLY_WRITES
        && mode != CheckMode.QUEUED_PUTS
        && behavior.isBlocking()
        && !(behavior == DeleteBehavior.NO_ACTION && defersCheck(edge));
  }
}
