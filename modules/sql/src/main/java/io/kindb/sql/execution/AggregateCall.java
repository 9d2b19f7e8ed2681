package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.sql.expression.Accumulator;
import io.kindb.sql.expression.BoundAggregate;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One call of an aggregate, with its clauses.
 *
 * @param inputs the aggregate's arguments, then the expressions of its ORDER BY
 * @param order an order of the values of {@code inputs}; it has no keys without ORDER BY
 */
public record AggregateCall(
    BoundAggregate aggregate,
    List<BoundExpression> inputs,
    boolean distinct,
    RowOrder order,
    BoundExpression filter) {
  private static final long ACCUMULATOR_BYTES = 64;

  /** Collections keep the order of their inputs, and floating-point sums round by it. */
  boolean dependsOnInputOrder() {
    return collectsInputs()
        || aggregate.type().equals(SqlType.DOUBLE)
        || aggregate.type().equals(SqlType.REAL);
  }

  /** Returns whether a later row can enlarge the state of a group, as for the maximum of texts. */
  boolean hasGrowingState() {
    return distinct || !order.keys().isEmpty() || aggregate.type().getLength() < 0;
  }

  private boolean collectsInputs() {
    return aggregate.function().signature().name().endsWith("_agg");
  }

  /** Returns the inputs for {@code row}, or null if FILTER rejects it. */
  @Nullable Object @Nullable [] evaluateInputs(Frame frame, @Nullable Object[] row) {
    return filter.isSatisfied(row, frame) ? frame.evaluateAll(inputs, row) : null;
  }

  Accumulator createAccumulator(Frame frame) {
    frame.reserveMemory(ACCUMULATOR_BYTES);
    Accumulator accumulator =
        order.keys().isEmpty() ? createUnordered(frame) : new OrderedAccumulator(this, frame);
    return distinct
        ? new DistinctAccumulator(this, frame, accumulator, new HashSet<>())
        : accumulator;
  }

  private Accumulator createUnordered(Frame frame) {
    Accumulator accumulator = aggregate.createAccumulator(frame.getOutputStyle());
    return aggregate.collectsInputs()
        ? new ReservingAccumulator(frame, accumulator)
        : new ReducingAccumulator(frame, accumulator);
  }

  /**
   * Reserves memory for an aggregate such as {@code array_agg}, whose state grows with each row.
   */
  private static final class ReservingAccumulator implements Accumulator {
    private final Frame frame;
    private final Accumulator delegate;
    private long reservedBytes;

    ReservingAccumulator(Frame frame, Accumulator delegate) {
      this.frame = frame;
      this.delegate = delegate;
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      delegate.add(arguments);
      long extraBytes =
          Math.max(HeapSizes.estimateRowBytes(arguments), delegate.getTextLength() - reservedBytes);
      frame.reserveMemory(extraBytes);
      reservedBytes += extraBytes;
    }

    @Override
    public @Nullable Object getResult() {
      return delegate.getResult();
    }
  }

  /** Reserves memory for the largest state of an aggregate such as {@code max}. */
  private static final class ReducingAccumulator implements Accumulator {
    private final Frame frame;
    private final Accumulator delegate;
    private long reservedBytes = ACCUMULATOR_BYTES / 2;

    ReducingAccumulator(Frame frame, Accumulator delegate) {
      this.frame = frame;
      this.delegate = delegate;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // An unchanged state is the same object.
    public void add(@Nullable Object[] arguments) {
      // The work of a comparison or an addition is about the size of the state.
      frame.getExecution().recordWork(reservedBytes);
      Object previousState = delegate.getState();
      delegate.add(arguments);
      Object state = delegate.getState();
      long stateBytes = state == previousState ? 0 : HeapSizes.estimateValueBytes(state);
      if (stateBytes > reservedBytes) {
        frame.reserveMemory(stateBytes - reservedBytes);
        reservedBytes = stateBytes;
      }
    }

    @Override
    public @Nullable Object getResult() {
      return delegate.getResult();
    }
  }

  private record DistinctAccumulator(
      AggregateCall call, Frame frame, Accumulator delegate, Set<List<@Nullable Object>> seenKeys)
      implements Accumulator {
    @Override
    public void add(@Nullable Object[] arguments) {
      if (seenKeys.add(
          HashKeys.createKey(
              frame.getExecution()::recordWork, call.aggregate.arguments(), arguments))) {
        delegate.add(frame.reserveRow(arguments));
      }
    }

    @Override
    public @Nullable Object getResult() {
      return delegate.getResult();
    }
  }

  /** Sorts the inputs first. Its result is read once, since a window call has no ORDER BY. */
  private record OrderedAccumulator(BoundAggregate aggregate, OutputStyle style, RowSorter sorter)
      implements Accumulator {
    OrderedAccumulator(AggregateCall call, Frame frame) {
      this(
          call.aggregate,
          frame.getOutputStyle(),
          new RowSorter(frame, call.order, Operator.NO_LIMIT));
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      sorter.addRow(arguments);
    }

    @Override
    public @Nullable Object getResult() {
      Accumulator accumulator = aggregate.createAccumulator(style);
      int argumentCount = aggregate.arguments().size();
      sorter
          .finish()
          .forEachRemaining(inputs -> accumulator.add(Arrays.copyOf(inputs, argumentCount)));
      return accumulator.getResult();
    }
  }
}
