package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Joins each row of {@code left} with the candidates that {@code right} finds for it and that
 * satisfy {@code condition}. Both sides use the row layout of their query block. The order of the
 * left rows is preserved.
 */
public record Join(Type type, Operator left, Input right, BoundExpression condition)
    implements Operator {
  /** The treatment of the left rows. */
  public enum Type {
    INNER,
    /** Also emits each left row that has no match. */
    LEFT,
    /** Emits only the left rows that have no match. */
    ANTI
  }

  /** A way to find the right rows for left rows. */
  public interface Input {
    Matcher open(Frame frame);

    /** Returns whether a left row has at most one candidate, which needs no scan. */
    default boolean isKeyLookup() {
      return false;
    }

    /** Returns whether the candidates of a left row are a range of an index in one partition. */
    default boolean isRangeLookup() {
      return false;
    }

    /** Returns the name of the join method. */
    String getMethodName();

    PlanDescription describe();
  }

  /** The right side of one run. */
  public interface Matcher {
    /** Yields for each left row a source of that row merged with each of its candidates. */
    Promise<List<RowSource>> openCandidates(List<@Nullable Object[]> leftRows);
  }

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    LateralInput limitedInput =
        right instanceof LateralInput lateral && lateral.needsDemand(frame, rowLimit)
            ? lateral
            : null;
    Matcher matcher =
        limitedInput == null
            ? right.open(frame)
            : limitedInput.openMatcher(frame, /* callsOnDemand= */ true);
    return joinSource(
        frame,
        left.openMeasuredExpecting(frame, rowLimit),
        matcher,
        limitedInput != null,
        UnaryOperator.identity());
  }

  /** A left join emits each left row, so the sort needs no more of those than of its own rows. */
  @Override
  public RowSource openForSort(Frame frame, long keptRowCount) {
    return type == Type.LEFT
        ? joinSource(
            frame,
            left.openMeasuredForSort(frame, keptRowCount),
            right.open(frame),
            /* callsOnDemand= */ false,
            UnaryOperator.identity())
        : open(frame, NO_LIMIT);
  }

  /** Applies {@code mapper} to the matches of each left row. {@code right} must look up a scan. */
  RowSource openRuns(Frame frame, long expectedRowCount, UnaryOperator<RowSource> mapper) {
    return joinSource(
        frame,
        left.openMeasured(frame, NO_LIMIT),
        ((LookupInput) right).openExpecting(frame, expectedRowCount),
        /* callsOnDemand= */ false,
        mapper);
  }

  private RowSource joinSource(
      Frame frame,
      RowSource leftRows,
      Matcher matcher,
      boolean callsOnDemand,
      UnaryOperator<RowSource> mapper) {
    boolean isSerial =
        callsOnDemand
            || frame.requiresSingleRows(List.of(condition))
            || (right instanceof LateralInput
                && frame.getExecution().getSlots().stream().anyMatch(Effects::isSerialCall));
    int rowCount = isSerial ? 1 : frame.getConcurrentRowCount();
    var window = new RowWindow(rowCount, !isSerial && right.isKeyLookup());
    Matcher measured =
        !isSerial && frame.isOutermost() && right.isRangeLookup()
            ? rows ->
                matcher
                    .openCandidates(rows)
                    .map(sources -> sources.stream().map(window::measureCandidates).toList())
            : matcher;
    return leftRows.flatMapBatches(
        batch ->
            window.processRows(batch, rows -> joinRows(frame, measured, rows, isSerial, mapper)));
  }

  private RowSource joinRows(
      Frame frame,
      Matcher matcher,
      List<@Nullable Object[]> leftRows,
      boolean isSerial,
      UnaryOperator<RowSource> mapper) {
    Iterator<@Nullable Object[]> remainingRows = leftRows.iterator();
    return RowSource.defer(
        matcher
            .openCandidates(leftRows)
            .map(
                sources -> {
                  RowSource joined =
                      ConcatenatedSource.of(
                          sources,
                          source ->
                              mapper.apply(
                                  joinRow(
                                      frame,
                                      remainingRows.next(),
                                      isSerial ? RowWindow.splitBatches(source, 1) : source)));
                  return isSerial ? joined : coalesceBatches(joined);
                }));
  }

  private RowSource joinRow(Frame frame, @Nullable Object[] leftRow, RowSource candidates) {
    RowSource matches =
        BoundAnd.splitConjuncts(condition).isEmpty()
            ? candidates
            : candidates.mapBatches(batch -> Filter.filterBatch(frame, batch, condition));
    if (type == Type.INNER) {
      return matches;
    }
    return RowSource.defer(
        matches
            .readBatch()
            .map(
                batch -> {
                  if (batch.isEmpty()) {
                    return RowSource.ofBatch(Promise.of(Collections.singletonList(leftRow)));
                  }
                  return type == Type.ANTI
                      ? RowSource.EMPTY
                      : matches.prependBatch(Promise.of(batch));
                }));
  }

  /** Merges small batches, so that a join above this one can batch its lookups too. */
  private static RowSource coalesceBatches(RowSource source) {
    return () -> {
      var rows = new ArrayList<@Nullable Object[]>();
      long[] byteCount = {0};
      return Promise.repeatWhile(
              () ->
                  source
                      .readBatch()
                      .map(
                          batch -> {
                            byteCount[0] += HeapSizes.estimateBatchBytes(batch);
                            return rows.addAll(batch)
                                && rows.size() < RowWindow.MAX_ROW_COUNT
                                && !Batches.isFull(rows)
                                && byteCount[0] < RowWindow.TARGET_BYTES;
                          }))
          .map(_ -> rows);
    };
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public PlanDescription describe() {
    String suffix =
        switch (type) {
          case INNER -> " Join";
          case LEFT -> " Left Join";
          case ANTI -> " Anti Join";
        };
    return PlanDescription.of(right.getMethodName() + suffix, left)
        .addChild(right.describe())
        .withConditions(List.of(condition));
  }
}
