package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.transaction.WaitPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * FOR UPDATE and the weaker locking clauses. Rows are locked in the order of the input, and no more
 * of them than the consumer uses. A row that is skipped or no longer qualifies does not count.
 *
 * <p>Under SKIP LOCKED, other sessions usually hold the first rows. Once a row has been skipped,
 * the following ones are therefore probed together, and only a free one costs a round trip of its
 * own. So are those of a query that waits, once its snapshot has fallen behind other sessions. It
 * would otherwise never reach the head of their queue.
 *
 * @param ordered whether the query has an ORDER BY
 */
public record LockRows(
    Operator input, RowLocker locker, RowLockMode mode, WaitPolicy policy, boolean ordered)
    implements Operator {
  /** A sort under a limit keeps this many more rows, and is repeated if they are all dropped. */
  private static final long SPARE_SORTED_ROW_COUNT = 1_024;

  /** How many rows SKIP LOCKED reads beyond its limit, and how many it probes at once. */
  private static final int EXPECTED_SKIPPED_ROW_COUNT = 32;

  /** After this many consecutive rows have failed their recheck, later ones are probed together. */
  private static final int MAX_SINGLE_RECHECK_COUNT = 4;

  private static final int STALE_PROBE_ROW_COUNT = 256;

  /** What one execution knows about the operators that consume the locked rows. */
  private static final class Consumption {
    /** Beyond this many, rows are locked one at a time. */
    long expectedRowCount = NO_LIMIT;

    boolean isJoined;
  }

  /** Returns the operator that locks the rows which {@code root} emits, or null. */
  public static @Nullable LockRows findOutermost(Operator root) {
    Operator operator = root;
    while (operator != null && !(operator instanceof LockRows)) {
      operator = findPipelinedInput(operator);
    }
    return (LockRows) operator;
  }

  /**
   * Returns the operator whose one run makes all reads of {@code root}, apart from slots, or null.
   */
  public static @Nullable LockRows findSoleReader(Operator root) {
    Operator operator = root;
    while (operator != null && !(operator instanceof LockRows)) {
      operator = operator instanceof Join ? null : findPipelinedInput(operator);
    }
    return (LockRows) operator;
  }

  /**
   * Returns the input that {@code operator} reads only as far as its own consumer reads, or null.
   */
  private static @Nullable Operator findPipelinedInput(Operator operator) {
    return switch (operator) {
      case Project project -> project.input();
      case Limit limit -> limit.input();
      case Filter filter -> filter.input();
      case Widen widen -> widen.input();
      case Materialize item -> item.input();
      case Join join -> join.left();
      default -> null;
    };
  }

  /**
   * Declares that the consumer of {@code root}, whose {@link #findOutermost} this is, may stop
   * early, and reads at most {@code rowCount} rows.
   */
  public void recordPartialRead(Frame frame, Operator root, long rowCount) {
    Consumption consumption = getConsumption(frame);
    consumption.expectedRowCount = Math.min(consumption.expectedRowCount, rowCount);
    for (Operator operator = root; operator != null; operator = findPipelinedInput(operator)) {
      if (operator instanceof Join join) {
        consumption.isJoined = true;
        consumption.expectedRowCount =
            join.right().isKeyLookup() ? consumption.expectedRowCount : 1;
      }
    }
  }

  private Consumption getConsumption(Frame frame) {
    return frame.getExecution().computeOnce(this, _ -> Promise.of(new Consumption())).getValue();
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    RowSource source = openInput(frame, rowLimit);
    RowDemand demand = frame.getExecution().findDemand(this);
    // Candidates that are in memory need no pinned snapshot while the portal is suspended.
    boolean readsMore =
        demand == null
            || rowLimit != NO_LIMIT
            || getConsumption(frame).isJoined
            || !frame.getExecution().getSlots().isEmpty();
    var run =
        new Run(
            frame,
            readsMore
                ? source
                : RowSource.defer(source.readAll(frame).map(rows -> holdCandidates(frame, rows))),
            rowLimit,
            () -> demand == null ? Promise.of(NO_LIMIT) : demand.awaitDemand(readsMore));
    return new ConcatenatedSource(run::lockNextRows);
  }

  /** Moves the reservation of {@code rows} to that of scans, where it lasts until their end. */
  private static RowSource holdCandidates(Frame frame, List<@Nullable Object[]> rows) {
    rows.forEach(frame::releaseRow);
    return frame.holdUntilEnd(
        frame.createSource(rows.iterator()), null, HeapSizes.estimateBatchBytes(rows));
  }

  private RowSource openInput(Frame frame, long rowLimit) {
    if (rowLimit == NO_LIMIT && !ordered) {
      return locker.openInKeyOrder(frame, input, mode, /* hasJoin= */ false);
    }
    if (rowLimit >= NO_LIMIT - SPARE_SORTED_ROW_COUNT) {
      return locker.openInput(frame, input, mode, rowLimit);
    }
    boolean skipsRows = policy == WaitPolicy.SKIP_LOCKED;
    if (skipsRows) {
      frame.getRowReads().forbidUncertainScans();
    }
    if (!(input instanceof Sort)) {
      if (!readsOneRow()) {
        frame.getRowLocks().keepSnapshotAcrossWaits();
      }
      return locker.openInput(
          frame, input, mode, rowLimit + (skipsRows ? EXPECTED_SKIPPED_ROW_COUNT : 0));
    }
    if (mayInputHaveSideEffects(frame)) {
      return input.open(frame, NO_LIMIT);
    }
    long keptCount = rowLimit + SPARE_SORTED_ROW_COUNT;
    // A second sort may have another order, so its rows are told from the first ones by their keys.
    var readKeys = new ArrayList<List<ByteBuffer>>();
    Supplier<RowSource> firstRows =
        () ->
            Limit.truncateSource(input.open(frame, keptCount), keptCount)
                .mapRows(
                    row -> {
                      readKeys.add(listKeys(row));
                      return row;
                    });
    Supplier<RowSource> otherRows =
        () ->
            readKeys.size() < keptCount
                ? RowSource.EMPTY
                : removeRows(input.open(frame, NO_LIMIT), readKeys);
    return ConcatenatedSource.of(List.of(firstRows, otherRows), Supplier::get);
  }

  private boolean readsOneRow() {
    return switch (RowLocker.removeFilter(input)) {
      case KeyLookup lookup -> !lookup.key().hasMultipleValues();
      case IndexScan scan -> scan.hasUniquePrefix() && !scan.prefix().hasMultipleValues();
      default -> false;
    };
  }

  private boolean mayInputHaveSideEffects(Frame frame) {
    return frame.getExecution().getSlots().stream().anyMatch(Slot::hasSideEffects)
        && mayHaveSideEffects(frame, input);
  }

  /**
   * Any deferred value counts, since a subquery may hold a call. So do the conditions of a join.
   */
  private static boolean mayHaveSideEffects(Frame frame, Operator operator) {
    List<Slot> slots = frame.getExecution().getSlots();
    Predicate<BoundExpression> isDeferred =
        expression ->
            expression.containsMatch(
                node ->
                    node instanceof BoundSlot slot
                        && slots.get(slot.index()) instanceof Slot.Deferred);
    return switch (operator) {
      case IndexScan _, KeyLookup _ -> false;
      case Sort sort -> mayHaveSideEffects(frame, sort.input());
      case Widen widen -> mayHaveSideEffects(frame, widen.input());
      case Filter filter ->
          isDeferred.test(filter.predicate()) || mayHaveSideEffects(frame, filter.input());
      case Project project ->
          project.expressions().stream().anyMatch(isDeferred)
              || mayHaveSideEffects(frame, project.input());
      default -> true;
    };
  }

  /** Removes one row for each of {@code keys}, since a join can repeat a locked row. */
  private RowSource removeRows(RowSource source, List<List<ByteBuffer>> keys) {
    var countsByKey = new HashMap<List<ByteBuffer>, Integer>();
    keys.forEach(key -> countsByKey.merge(key, 1, Integer::sum));
    return source.mapBatches(
        batch -> {
          var remainingRows = new ArrayList<@Nullable Object[]>();
          for (@Nullable Object[] row : batch) {
            if (countsByKey.computeIfPresent(
                    listKeys(row), (_, count) -> count == 0 ? null : count - 1)
                == null) {
              remainingRows.add(row);
            }
          }
          return Promise.of(remainingRows);
        });
  }

  private List<ByteBuffer> listKeys(@Nullable Object[] row) {
    return locker.tables().stream()
        .map(table -> ByteBuffer.wrap(table.getHandle(row).key()))
        .toList();
  }

  @Override
  public PlanDescription describe() {
    String names =
        locker.tables().stream()
            .map(locked -> locked.table().getTable().name())
            .collect(Collectors.joining(", "));
    return PlanDescription.of("LockRows on " + names, input);
  }

  private final class Run {
    private final Frame frame;
    private final RowSource source;
    private final Supplier<Promise<Long>> demand;
    private List<@Nullable Object[]> unlockedRows = List.of();
    private long remainingCount;
    private long expectedCount;
    private boolean hasSkippedRow;

    /** How many rows have failed their recheck since the last qualifying row. */
    private int failedRecheckCount;

    /** How many of the first {@code unlockedRows} have passed a probe. */
    private int probedCount;

    Run(Frame frame, RowSource source, long rowLimit, Supplier<Promise<Long>> demand) {
      this.demand = demand;
      this.frame = frame;
      this.source = source;
      remainingCount = rowLimit;
      expectedCount = getConsumption(frame).expectedRowCount;
    }

    Promise<Optional<RowSource>> lockNextRows() {
      if (remainingCount == 0) {
        return Promise.of(Optional.empty());
      }
      return (unlockedRows.isEmpty() ? source.readBatch() : Promise.of(unlockedRows))
          .then(
              batch -> {
                if (batch.isEmpty()) {
                  return Promise.of(Optional.empty());
                }
                return demand
                    .get()
                    .then(
                        demandedCount -> {
                          long maxCount =
                              Math.clamp(expectedCount, 1, Math.min(remainingCount, demandedCount));
                          return needsProbe() && probedCount == 0 && batch.size() > maxCount
                              ? probeFirstRows(batch, maxCount)
                              : lockFirstRows(batch, maxCount);
                        });
              });
    }

    /** A probe for stale rows evaluates their conditions once more. */
    private boolean needsProbe() {
      return hasSkippedRow
          || (failedRecheckCount >= MAX_SINGLE_RECHECK_COUNT
              && !locker.condition().isVolatile()
              && locker.tables().size() == 1
              && !mayInputHaveSideEffects(frame));
    }

    private Promise<Optional<RowSource>> probeFirstRows(
        List<@Nullable Object[]> batch, long maxCount) {
      int spareCount = hasSkippedRow ? EXPECTED_SKIPPED_ROW_COUNT : STALE_PROBE_ROW_COUNT;
      int rowCount = (int) Math.min(maxCount + spareCount, batch.size());
      List<@Nullable Object[]> rows = batch.subList(0, rowCount);
      return (hasSkippedRow
              ? locker.removeSkippedRows(frame, rows, mode)
              : locker.removeStaleRows(frame, rows, mode))
          .map(
              freeRows -> {
                // A wait for the first rows outdates the probe of the others.
                probedCount = hasSkippedRow ? freeRows.size() : Math.min(1, freeRows.size());
                unlockedRows = new ArrayList<>(freeRows);
                unlockedRows.addAll(batch.subList(rowCount, batch.size()));
                return Optional.of(RowSource.EMPTY);
              });
    }

    private Promise<Optional<RowSource>> lockFirstRows(
        List<@Nullable Object[]> batch, long maxCount) {
      int rowCount = (int) Math.min(maxCount, batch.size());
      unlockedRows = batch.subList(rowCount, batch.size());
      frame.getExecution().recordLockRequest();
      return locker
          .lockRows(frame, batch.subList(0, rowCount), mode, policy)
          .map(
              rows -> {
                remainingCount -= rows.size();
                expectedCount -= rows.size();
                probedCount = Math.max(0, probedCount - rowCount);
                failedRecheckCount = rows.isEmpty() ? failedRecheckCount + rowCount : 0;
                hasSkippedRow |= policy == WaitPolicy.SKIP_LOCKED && rows.size() < rowCount;
                return Optional.of(frame.createSource(rows.iterator()));
              });
    }
  }
}
