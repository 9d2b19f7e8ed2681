package io.kindb.bench.interleaving;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether a step can be compared after {@code trace}. It rejects the steps whose outcome
 * PostgreSQL does not specify, and those on which the systems differ by design and no experiment
 * can confirm the subject. Each condition is a superset of its cause.
 *
 * @param openSessions the sessions that are in a transaction block or wait
 */
record StepFilter(Trace trace, Set<Integer> openSessions) {

  /** These patterns match the statements of one transaction, separated by line breaks. */
  private static final Pattern STRICT_KEY_SHARE =
      compilePattern(
          "KEY SHARE (NOWAIT|SKIP)|REPEATABLE READ.*(KEY SHARE|SET parent_id|INTO \\w+_children)");

  private static final Pattern KEY_SHARE = compilePattern("KEY SHARE");
  private static final Pattern NEW_REFERENCE = compilePattern("SET parent_id|INTO \\w+_children");
  private static final Pattern LOCKED_UPDATE = compilePattern("FOR UPDATE.*SET |SET .*FOR UPDATE");
  private static final Pattern LOCK_AFTER_UPDATE = compilePattern("SET .*\n.*FOR UPDATE");
  private static final Pattern KEY_CHANGE_AFTER_UPDATE =
      compilePattern("SET .*\n.*(DELETE|SET (id|code|parent_id))");
  private static final Pattern REINSERT =
      compilePattern("(DELETE|SET (id|code)).*\n.*(INSERT|SET (id|code))");

  private static final Pattern WRITE_AFTER_SAVEPOINT = compilePattern("SAVEPOINT.*(DELETE|SET )");
  private static final Pattern FILTER_OR_RANGE = compilePattern("AND amount|BETWEEN| IN ");

  boolean isComparable(Step step) {
    return step.kind() == Step.Kind.UNLOCK
        || !(dependsOnLockOrder(step)
            || extendsRace(step)
            || dependsOnCascadeLocks(step)
            || rechecksReference(step)
            || dependsOnUpdateChain(step)
            || dependsOnUndoneWrite(step)
            || releasesAwaitedSavepoint(step)
            || dependsOnReinsertedRow(step)
            || mayDuplicateOwnKey(step)
            || mayReadKeyTwice(step));
  }

  /**
   * Nothing may depend on the locks that a statement with unordered locks holds while it waits, or
   * keeps afterwards on the rows that it skipped.
   */
  private boolean dependsOnLockOrder(Step step) {
    boolean hasWaiter = !listWaiters().isEmpty();
    List<Trace.Entry> unorderedWaits =
        openSessions.stream()
            .flatMap(session -> listTransaction(session).stream())
            .filter(entry -> entry.step().kind() == Step.Kind.UNORDERED && entry.hasWaited())
            .toList();
    if (!unorderedWaits.isEmpty()) {
      return hasWaiter || step.kind() != Step.Kind.CHECKED_COMMIT;
    }
    // A join may wait for the second holder although the first has removed its row.
    long holderCount =
        openSessions.stream()
            .filter(session -> session != step.session() && listSteps(session).size() > 1)
            .count();
    return step.kind() == Step.Kind.UNORDERED
        && (hasWaiter || (holderCount > 1 && step.sql().contains(" JOIN ")));
  }

  /**
   * No restart reproduces a race of three in which one is an INSERT, or has a filter that the
   * holder falsifies.
   */
  private boolean extendsRace(Step step) {
    return listWaiters().size() > 1
        && (step.kind() == Step.Kind.LOCK || step.kind() == Step.Kind.WRITE)
        && Stream.concat(
                Stream.of(step),
                listWaiters().stream().map(session -> listSteps(session).getLast()))
            .anyMatch(
                racer -> racer.sql().startsWith("INSERT") || racer.sql().contains("AND amount"));
  }

  /**
   * In a READ COMMITTED block, KinDB's DELETE does not lock the children that it will cascade to.
   */
  private boolean dependsOnCascadeLocks(Step step) {
    List<Step> otherSteps =
        openSessions.stream()
            .filter(session -> session != step.session())
            .flatMap(session -> listSteps(session).stream())
            .toList();
    return (defersCascade(step) && otherSteps.stream().anyMatch(this::locksChildren))
        || (locksChildren(step) && otherSteps.stream().anyMatch(this::defersCascade));
  }

  /** A query of the children in the same step makes KinDB lock them. */
  private boolean defersCascade(Step step) {
    return formatTransaction(listSteps(step.session()))
            .lines()
            .findFirst()
            .orElse("")
            .equals("BEGIN")
        && trace.tables().changesChildrenOnDelete()
        && step.sql().startsWith("DELETE FROM " + trace.tables().getParents())
        && !step.sql().contains(trace.tables().getChildren());
  }

  private boolean locksChildren(Step step) {
    return step.kind() != Step.Kind.LOCK_FREE
        && !insertsUncontendedChild(step)
        && step.sql().contains(trace.tables().getChildren());
  }

  private boolean insertsUncontendedChild(Step step) {
    return step.kind() == Step.Kind.WRITE
        && step.sql().startsWith("INSERT INTO " + trace.tables().getChildren());
  }

  /** PostgreSQL locks the parent again when a transaction updates a child that it has written. */
  private boolean rechecksReference(Step step) {
    return updatesChildren(step)
        && listSteps(step.session()).stream()
            .anyMatch(earlier -> updatesChildren(earlier) && earlier.mayNameSameRow(step));
  }

  private boolean updatesChildren(Step step) {
    return step.sql().startsWith("UPDATE " + trace.tables().getChildren());
  }

  /**
   * PostgreSQL's key-share lock departs from its documentation on a row that one transaction has
   * both updated and locked more strongly. It waits despite NOWAIT and SKIP LOCKED, returns the old
   * version after a wait, and gives 40001 under REPEATABLE READ although the key is unchanged.
   */
  private boolean dependsOnUpdateChain(Step step) {
    List<String> transactions =
        Stream.concat(
                IntStream.range(0, trace.entries().size())
                    .mapToObj(
                        index ->
                            trace.listTransaction(
                                trace.entries().get(index).step().session(), index))
                    .map(entries -> entries.stream().map(Trace.Entry::step).toList()),
                Stream.of(appendStep(step)))
            .map(StepFilter::formatTransaction)
            .toList();
    Predicate<Pattern> occurs = pattern -> transactions.stream().anyMatch(pattern.asPredicate());
    return (occurs.test(STRICT_KEY_SHARE) && occurs.test(LOCKED_UPDATE))
        || (occurs.test(LOCK_AFTER_UPDATE)
            && (occurs.test(KEY_SHARE) || occurs.test(NEW_REFERENCE)))
        || (occurs.test(KEY_CHANGE_AFTER_UPDATE) && occurs.test(KEY_SHARE));
  }

  /**
   * To its waiters, KinDB presents a row that is deleted and inserted again as an updated one. A
   * restart reproduces that only for a single waiter that names the row by key alone.
   */
  private boolean dependsOnReinsertedRow(Step step) {
    var transactions = new TreeMap<Integer, List<Step>>();
    openSessions.forEach(session -> transactions.put(session, listSteps(session)));
    transactions.put(step.session(), appendStep(step));
    for (var writer : transactions.entrySet()) {
      List<String> possibleWaits =
          transactions.values().stream()
              .map(List::getLast)
              .filter(last -> last.session() != writer.getKey())
              .filter(
                  last ->
                      last.session() == step.session() || listWaiters().contains(last.session()))
              .map(Step::sql)
              .toList();
      if (REINSERT.matcher(formatTransaction(writer.getValue())).find()
          && (possibleWaits.size() > 1
              || possibleWaits.stream().anyMatch(FILTER_OR_RANGE.asPredicate()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * After a write that a savepoint has undone, PostgreSQL queues a key-share lock behind waiters.
   */
  private boolean dependsOnUndoneWrite(Step step) {
    return !listWaiters().isEmpty()
        && (KEY_SHARE.matcher(step.sql()).find() || NEW_REFERENCE.matcher(step.sql()).find())
        && openSessions.stream()
            .map(session -> formatTransaction(listSteps(session)))
            .anyMatch(WRITE_AFTER_SAVEPOINT.asPredicate());
  }

  /**
   * After RELEASE, PostgreSQL's waiters wait for the whole transaction, even if the write is
   * undone.
   */
  private boolean releasesAwaitedSavepoint(Step step) {
    return !listWaiters().isEmpty() && step.sql().startsWith("RELEASE");
  }

  private Set<Integer> listWaiters() {
    return trace.entries().isEmpty()
        ? Set.of()
        : trace.entries().getLast().reference().waitingSessions();
  }

  /**
   * Under REPEATABLE READ, a transaction can write a key that another has freed since its snapshot.
   * PostgreSQL then shows it two rows with that key, and KinDB only its own.
   */
  private boolean mayReadKeyTwice(Step step) {
    List<Step> transaction = listSteps(step.session());
    return step.kind() != Step.Kind.CHECKED_COMMIT
        && formatTransaction(transaction).startsWith("BEGIN ISOLATION")
        && transaction.stream().anyMatch(this::writesContendedKey)
        && trace.listSteps().stream()
            .anyMatch(other -> other.session() != step.session() && other.freesKey());
  }

  /**
   * KinDB reports a duplicate of the block's own row without waiting for the arbiter's inserter.
   */
  private boolean mayDuplicateOwnKey(Step step) {
    return step.kind() == Step.Kind.UNORDERED
        && step.sql().contains("ON CONFLICT (")
        && listSteps(step.session()).stream()
            .anyMatch(earlier -> earlier.sql().matches("(INSERT|UPDATE).*"));
  }

  private boolean writesContendedKey(Step step) {
    return step.sql().startsWith("INSERT") ? !insertsUncontendedChild(step) : step.changesKey();
  }

  /** Returns the open transaction of {@code session}, or nothing. */
  private List<Trace.Entry> listTransaction(int session) {
    return openSessions.contains(session)
        ? trace.listTransaction(session, trace.entries().size() - 1)
        : List.of();
  }

  private List<Step> listSteps(int session) {
    return listTransaction(session).stream().map(Trace.Entry::step).toList();
  }

  private List<Step> appendStep(Step step) {
    return Stream.concat(listSteps(step.session()).stream(), Stream.of(step)).toList();
  }

  private static String formatTransaction(List<Step> steps) {
    return steps.stream().map(Step::sql).collect(Collectors.joining("\n"));
  }

  private static Pattern compilePattern(String expression) {
    return Pattern.compile(expression, Pattern.DOTALL);
  }
}
