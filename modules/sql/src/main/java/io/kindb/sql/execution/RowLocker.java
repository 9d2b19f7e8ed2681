package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.TargetFilter;
import io.kindb.transaction.WaitPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Locks the stored rows behind the rows of a FROM clause. If one has changed since the statement's
 * snapshot, the conditions are evaluated again with its newest version, and the rows of the other
 * tables stay as they were. That is what PostgreSQL does under READ COMMITTED.
 *
 * <p>A row that has been deleted is skipped, even if another row has taken its keys.
 *
 * @param tables the locked tables. The last column of each range is the row's handle.
 * @param outerJoins the LEFT joins whose preserved side has a locked table, from the inside out
 * @param condition the WHERE clause, with the conditions of the inner joins above the locked tables
 * @param semiJoinKeys the values that an IN or EXISTS conjunct equates with those of a subquery's
 *     row. That row stays as it was too, so a change of such a value fails the condition.
 * @param lateConjuncts those of {@code condition} that observe the statement's writes. The input of
 *     an UPDATE or DELETE omits them, and each row is tested once the one before it is written.
 */
public record RowLocker(
    List<LockedTable> tables,
    List<OuterJoin> outerJoins,
    BoundExpression condition,
    List<BoundExpression> semiJoinKeys,
    List<BoundExpression> lateConjuncts) {
  /** Larger inputs are locked in several ordered runs, so that memory stays bounded. */
  private static final int MAX_ORDERED_ROW_COUNT = 16_384;

  public record LockedTable(TableSchema table, ColumnRange range) {
    Row getHandle(@Nullable Object[] row) {
      return (Row) requireNonNull(row[range.end() - 1]);
    }
  }

  /** A join that pads {@code nullableRange} with NULL unless {@code condition} holds. */
  public record OuterJoin(BoundExpression condition, ColumnRange nullableRange) {}

  public RowLocker(
      List<LockedTable> tables,
      List<OuterJoin> outerJoins,
      BoundExpression condition,
      List<BoundExpression> semiJoinKeys) {
    this(tables, outerJoins, condition, semiJoinKeys, List.of());
  }

  public RowLocker withLateConjuncts(List<BoundExpression> conjuncts) {
    return new RowLocker(tables, outerJoins, condition, semiJoinKeys, conjuncts);
  }

  /**
   * Returns whether the attempt locks its targets. Only such an attempt tests {@code
   * lateConjuncts}.
   */
  boolean locksTargets(Frame frame) {
    if (!lateConjuncts.isEmpty()) {
      frame.getRowAccess().requireLocking();
    }
    return frame.getRowAccess().locksWrites();
  }

  /** Returns a locker that also evaluates {@code predicates} on a changed row. */
  public RowLocker addConditions(List<BoundExpression> predicates) {
    var conjuncts = new ArrayList<>(BoundAnd.splitConjuncts(condition));
    conjuncts.addAll(predicates);
    return new RowLocker(
        tables, outerJoins, BoundAnd.combine(conjuncts), semiJoinKeys, lateConjuncts);
  }

  /**
   * Opens {@code input}, all of whose rows are about to be locked in {@code mode}, in the order of
   * their primary keys. So two statements on the same rows cannot deadlock, however their scans
   * return them. {@code hasJoin} is true for an UPDATE with FROM or a DELETE with USING.
   */
  RowSource openInKeyOrder(Frame frame, Operator input, RowLockMode mode, boolean hasJoin) {
    RowSource source = openInput(frame, input, mode, Operator.NO_LIMIT);
    Comparator<@Nullable Object[]> order =
        Comparator.comparing(row -> tables.getFirst().getHandle(row).key(), Keys.LOGICAL_ORDER);
    RowSource runs =
        mode.isReadLock() || findSingleLookup(frame, input) != null
            ? source.mergeBatches(frame, MAX_ORDERED_ROW_COUNT)
            : mergeTargets(frame, input, source, hasJoin);
    return runs.mapBatches(
        rows -> {
          rows.sort(order);
          return Promise.of(rows);
        });
  }

  /** Merges the batches of {@code source}, and applies a {@link TargetFilter}. */
  private RowSource mergeTargets(Frame frame, Operator input, RowSource source, boolean hasJoin) {
    LockedTable target = tables.getFirst();
    boolean isJoined = hasJoin || !semiJoinKeys.isEmpty();
    TargetFilter filter = frame.getRowReads().createTargetFilter(target.table, isJoined);
    Operator scan = removeFilter(input);
    boolean readsOnlyTargets =
        (scan instanceof IndexScan || scan instanceof KeyLookup)
            && !frame.getExecution().hasOtherReaders();
    boolean[] isExhausted = {false};
    RowSource observed =
        () ->
            source
                .readBatch()
                .map(
                    batch -> {
                      isExhausted[0] = batch.isEmpty();
                      return batch;
                    });
    RowSource runs = observed.mergeBatches(frame, MAX_ORDERED_ROW_COUNT);
    return runs.mapBatches(
        rows -> {
          var skippedIndexes =
              Set.copyOf(
                  filter.listSkippedIndexes(
                      rows.stream().map(target::getHandle).toList(),
                      readsOnlyTargets && isExhausted[0]));
          var keptRows = new ArrayList<@Nullable Object[]>(rows.size());
          IntStream.range(0, rows.size())
              .filter(index -> !skippedIndexes.contains(index))
              .forEach(index -> keptRows.add(rows.get(index)));
          return Promise.of(keptRows);
        });
  }

  static Operator removeFilter(Operator input) {
    return input instanceof Filter filter ? filter.input() : input;
  }

  private static @Nullable KeyLookup findSingleLookup(Frame frame, Operator input) {
    return removeFilter(input) instanceof KeyLookup lookup
            && !lookup.key().hasMultipleValues()
            && !frame.getExecution().hasOtherReaders()
        ? lookup
        : null;
  }

  /**
   * Opens {@code input}. A lookup of one key asks for its lock on the same request, which yields
   * the newest version. That is correct only if the statement reads nothing else, since it has no
   * snapshot.
   */
  RowSource openInput(Frame frame, Operator input, RowLockMode mode, long expectedRowCount) {
    KeyLookup lookup = findSingleLookup(frame, input);
    if (lookup == null || (mode.isReadLock() && !frame.getExecution().isInputOfSoleReader(input))) {
      return expectedRowCount == Operator.NO_LIMIT
          ? input.open(frame, Operator.NO_LIMIT)
          : input.openExpecting(frame, expectedRowCount);
    }
    List<@Nullable Object[]> keys = lookup.key().evaluatePrefixes(frame, Frame.EMPTY_ROW);
    if (keys.isEmpty()) {
      return RowSource.EMPTY;
    }
    Promise<List<@Nullable Object[]>> rows =
        frame
            .getRowLocks()
            .getRowToLock(lookup.source().table(), keys.getFirst(), mode)
            .map(lookup.source()::convertRows);
    return RowSource.ofBatch(
        input instanceof Filter filter
            ? rows.then(batch -> Filter.filterBatch(frame, batch, filter.predicate()))
            : rows);
  }

  /**
   * Locks {@code rows} in {@code mode}, and yields those that still qualify, in their newest form.
   */
  Promise<List<@Nullable Object[]>> lockRows(
      Frame frame, List<@Nullable Object[]> rows, RowLockMode mode, WaitPolicy policy) {
    return lockTargets(frame, rows, listTargets(rows, mode), policy);
  }

  private List<RowToLock> listTargets(List<@Nullable Object[]> rows, RowLockMode mode) {
    var targets = new ArrayList<RowToLock>(rows.size() * tables.size());
    for (@Nullable Object[] row : rows) {
      tables.forEach(table -> targets.add(new RowToLock(table.table, table.getHandle(row), mode)));
    }
    return targets;
  }

  /** Yields {@code rows} without those that SKIP LOCKED would now leave out. Takes no lock. */
  Promise<List<@Nullable Object[]>> removeSkippedRows(
      Frame frame, List<@Nullable Object[]> rows, RowLockMode mode) {
    LockedTable first = tables.getFirst();
    return frame
        .getRowLocks()
        .findSkippedRows(
            rows.stream()
                .map(row -> new RowToLock(first.table, first.getHandle(row), mode))
                .toList())
        .map(
            skipped ->
                IntStream.range(0, rows.size())
                    .filter(index -> !skipped.get(index))
                    .mapToObj(rows::get)
                    .toList());
  }

  /**
   * As {@link #lockRows}, with a target for each table of each row. A row whose stored rows are
   * unchanged is yielded as the same array.
   */
  Promise<List<@Nullable Object[]>> lockTargets(
      Frame frame, List<@Nullable Object[]> rows, List<RowToLock> targets, WaitPolicy policy) {
    return lockDistinctTargets(frame, targets, policy)
        .then(versions -> recheckRows(frame, rows, versions, (_, newest) -> newest));
  }

  /** Yields the version of each of {@code targets}, with one lock for those that a join repeats. */
  @SuppressWarnings("ReferenceEquality") // An unchanged row is returned as the same object.
  private static Promise<List<@Nullable Row>> lockDistinctTargets(
      Frame frame, List<RowToLock> targets, WaitPolicy policy) {
    record TargetId(ByteBuffer key, long creationStamp, RowLockMode mode) {}
    var distinctTargets = new ArrayList<RowToLock>();
    var indexesById = new HashMap<TargetId, Integer>();
    int[] distinctIndexes = new int[targets.size()];
    for (int index = 0; index < targets.size(); index++) {
      RowToLock target = targets.get(index);
      var id =
          new TargetId(
              ByteBuffer.wrap(target.row().key()), target.row().creationStamp(), target.mode());
      distinctIndexes[index] = indexesById.computeIfAbsent(id, _ -> distinctTargets.size());
      if (distinctIndexes[index] == distinctTargets.size()) {
        distinctTargets.add(target);
      }
    }
    return frame
        .getRowLocks()
        .lockRows(distinctTargets, policy)
        .map(
            distinctVersions -> {
              var versions = new ArrayList<@Nullable Row>(targets.size());
              for (int index = 0; index < targets.size(); index++) {
                Row version = distinctVersions.get(distinctIndexes[index]);
                boolean isUnchanged = version == distinctTargets.get(distinctIndexes[index]).row();
                versions.add(isUnchanged ? targets.get(index).row() : version);
              }
              return versions;
            });
  }

  /** Yields {@code rows} without those that a commit has deleted or disqualified. Takes no lock. */
  Promise<List<@Nullable Object[]>> removeStaleRows(
      Frame frame, List<@Nullable Object[]> rows, RowLockMode mode) {
    return frame
        .getRowLocks()
        .readUnlockedVersions(listTargets(rows, mode))
        .then(versions -> recheckRows(frame, rows, versions, (original, _) -> original));
  }

  /**
   * Yields a result for each of {@code rows} that qualifies with its {@code versions}. {@code
   * selector} chooses it from the row's original and newest forms.
   */
  @SuppressWarnings("ReferenceEquality") // An unchanged row is returned as the same object.
  private Promise<List<@Nullable Object[]>> recheckRows(
      Frame frame,
      List<@Nullable Object[]> rows,
      List<@Nullable Row> versions,
      BinaryOperator<@Nullable Object[]> selector) {
    var newestRows = new ArrayList<@Nullable Object[]>(rows.size());
    var changedOriginals = new ArrayList<@Nullable Object[]>();
    var originalsByChangedRow = new IdentityHashMap<@Nullable Object[], @Nullable Object[]>();
    for (int index = 0; index < rows.size(); index++) {
      List<@Nullable Row> rowVersions =
          versions.subList(index * tables.size(), (index + 1) * tables.size());
      @Nullable Object[] row = replaceVersions(rows.get(index), rowVersions);
      if (row != null) {
        newestRows.add(row);
      }
      if (row != null && row != rows.get(index)) {
        originalsByChangedRow.put(row, rows.get(index));
        changedOriginals.add(rows.get(index));
      }
    }
    if (originalsByChangedRow.isEmpty()) {
      return Promise.of(newestRows);
    }
    // A subquery reads the row that is being evaluated, so each version needs its own evaluation.
    var keysByOriginal = new IdentityHashMap<@Nullable Object[], @Nullable Object[]>();
    return frame
        .evaluateRows(
            changedOriginals, row -> keysByOriginal.put(row, frame.evaluateAll(semiJoinKeys, row)))
        .then(
            _ ->
                frame.evaluateRows(
                    newestRows,
                    row -> {
                      @Nullable Object[] original = originalsByChangedRow.get(row);
                      if (original == null) {
                        return row;
                      }
                      @Nullable Object[] newest = recheckRow(frame, row);
                      return newest != null
                              && hasSemiJoinKeys(
                                  frame, newest, requireNonNull(keysByOriginal.get(original)))
                          ? selector.apply(original, newest)
                          : null;
                    }));
  }

  private boolean hasSemiJoinKeys(
      Frame frame, @Nullable Object[] row, @Nullable Object[] expectedValues) {
    for (int index = 0; index < expectedValues.length; index++) {
      BoundExpression key = semiJoinKeys.get(index);
      Object value = key.evaluate(row, frame);
      if (!Boolean.TRUE.equals(
          ComparisonOperator.EQUAL.apply(key.type(), expectedValues[index], value, frame))) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code row} itself if no version is newer, and null if one is missing. */
  @SuppressWarnings("ReferenceEquality") // An unchanged row is returned as the same object.
  private @Nullable Object @Nullable [] replaceVersions(
      @Nullable Object[] row, List<@Nullable Row> versions) {
    @Nullable Object[] newest = row;
    for (int index = 0; index < tables.size(); index++) {
      LockedTable table = tables.get(index);
      Row version = versions.get(index);
      if (version == null) {
        return null;
      }
      if (version != table.getHandle(row)) {
        List<@Nullable Object[]> converted =
            new TableSource(table.table, true).convertRows(List.of(version));
        newest = table.range.mergeRow(newest, converted.getFirst(), 0);
      }
    }
    return newest;
  }

  private @Nullable Object @Nullable [] recheckRow(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] joined = row;
    for (OuterJoin join : outerJoins) {
      if (!join.condition.isSatisfied(joined, frame)) {
        joined = join.nullableRange.mergeRow(joined, new Object[row.length], 0);
      }
    }
    return condition.isSatisfied(joined, frame) ? joined : null;
  }
}
