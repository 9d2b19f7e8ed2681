package io.kindb.bench.interleaving;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether a step can be compared in the current state of a case. It rejects the steps whose
 * outcome PostgreSQL does not specify, and those for which KinDB documents fewer locks.
 *
 * @param transactions by session, the steps of its open transaction or its waiting statement
 * @param waitingSteps the statements that wait now
 */
record StepFilter(Trace trace, Map<Integer, List<Step>> transactions, List<Step> waitingSteps) {
  private static final Pattern CHILD_ID = Pattern.compile("WHERE.* id = (\\d+)");

  private static final Pattern STRICT_KEY_SHARE =
      Pattern.compile(
          "KEY SHARE (NOWAIT|SKIP)|REPEATABLE READ.*(KEY SHARE|SET parent_id|INTO \\w+_children)",
          Pattern.DOTALL);

  private static final Pattern LOCK_AFTER_UPDATE =
      Pattern.compile("SET .*\n.*FOR UPDATE", Pattern.DOTALL);

  boolean isComparable(Step step) {
    return !dependsOnLockOrder(step)
        && !dependsOnCascadeLocks(step)
        && !rechecksReference(step)
        && !dependsOnUpdateChain(step);
  }

  /** Nothing may depend on the locks that a statement with unordered locks holds while it waits. */
  private boolean dependsOnLockOrder(Step step) {
    return switch (step.kind()) {
      case UNLOCK -> false;
      case UNORDERED -> !waitingSteps.isEmpty();
      case LOCK_FREE, LOCK, WRITE, CHECKED_COMMIT ->
          waitingSteps.stream().anyMatch(waiting -> waiting.kind() == Step.Kind.UNORDERED);
    };
  }

  /**
   * In a READ COMMITTED block, KinDB's DELETE does not lock the children that it will cascade to.
   */
  private boolean dependsOnCascadeLocks(Step step) {
    List<Step> otherSteps =
        transactions.entrySet().stream()
            .filter(transaction -> transaction.getKey() != step.session())
            .flatMap(transaction -> transaction.getValue().stream())
            .toList();

    return (defersCascade(step) && otherSteps.stream().anyMatch(this::locksChildren))
        || (locksChildren(step) && otherSteps.stream().anyMatch(this::defersCascade));
  }

  /** PostgreSQL locks the parent again when a transaction updates a child that it has written. */
  private boolean rechecksReference(Step step) {
    return step.sql().startsWith("UPDATE " + trace.tables().getChildren())
        && transactions.getOrDefault(step.session(), List.of()).stream()
            .anyMatch(earlier -> mayWriteSameChild(earlier, step));
  }

  /**
   * PostgreSQL's key-share lock is stricter than documented for a row that a transaction has both
   * updated and locked FOR UPDATE: it waits despite NOWAIT and SKIP LOCKED, returns the old version
   * after a wait, and gives 40001 under REPEATABLE READ although the key is unchanged.
   */
  private boolean dependsOnUpdateChain(Step step) {

    boolean hasStrictKeyShare = false;
    boolean hasLockedUpdate = false;
    boolean hasKeyShare = false;
    boolean hasLockAfterUpdate = false;
    for (int index = 0; index <= trace.entries().size(); index++) {
      List<Step> steps =
          index < trace.entries().size()
              ? trace.listTransaction(trace.entries().get(index).step().session(), index)
              : Stream.concat(
                      transactions.getOrDefault(step.session(), List.of()).stream(),
                      Stream.of(step))
                  .toList();
      String sql = steps.stream().map(Step::sql).collect(Collectors.joining("\n"));
      hasStrictKeyShare |= STRICT_KEY_SHARE.matcher(sql).find();
      hasLockedUpdate |= sql.contains("FOR UPDATE") && sql.contains("SET amount");
      hasKeyShare |= sql.contains("KEY SHARE");
      hasLockAfterUpdate |= LOCK_AFTER_UPDATE.matcher(sql).find();
    }
    return (hasStrictKeyShare && hasLockedUpdate) || (hasKeyShare && hasLockAfterUpdate);
  }

  private boolean mayWriteSameChild(Step earlier, Step update) {
    if (!earlier.sql().startsWith("UPDATE " + trace.tables().getChildren())) {
      return false;
    }
    Matcher earlierId = CHILD_ID.matcher(earlier.sql());
    Matcher updatedId = CHILD_ID.matcher(update.sql());
    return !earlierId.find() || !updatedId.find() || earlierId.group(1).equals(updatedId.group(1));
  }

  /** A query of the children in the same step makes KinDB lock them. */
  private boolean defersCascade(Step step) {
    List<Step> transaction = transactions.getOrDefault(step.session(), List.of());
    return !transaction.isEmpty()
        && transaction.getFirst().sql().equals("BEGIN")
        && trace.tables().changesChildrenOnDelete()
        && step.sql().startsWith("DELETE FROM " + trace.tables().getParents())
        && !step.sql().contains(trace.tables().getChildren());
  }

  /** An INSERT of an uncontended id locks no existing child. */
  private boolean locksChildren(Step step) {
    boolean isNewChild = step.kind() == Step.Kind.WRITE && step.sql().startsWith("INSERT");
    return step.kind() != Step.Kind.LOCK_FREE
        && !isNewChild
        && step.sql().contains(trace.tables().getChildren());
  }
}
