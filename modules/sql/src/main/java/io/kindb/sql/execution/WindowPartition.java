package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.WindowFrame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one partition of a {@link Window}, in order, and their groups of peers. */
final class WindowPartition {
  private final WindowFrame<Long> windowFrame;
  private final List<@Nullable Object[]> entries = new ArrayList<>();
  private final IntList groupStarts = new IntArrayList();
  private final IntList groupIndexes = new IntArrayList();

  WindowPartition(WindowFrame<Long> windowFrame) {
    this.windowFrame = windowFrame;
  }

  /** An entry ends with its row and the function's inputs. */
  void addEntry(@Nullable Object[] entry, RowOrder order) {
    if (entries.isEmpty() || order.compare(entries.getLast(), entry) != 0) {
      groupStarts.add(entries.size());
    }
    entries.add(entry);
    groupIndexes.add(groupStarts.size() - 1);
  }

  boolean acceptsEntry(@Nullable Object[] entry, RowOrder partitionOrder) {
    return entries.isEmpty() || partitionOrder.compare(entries.getLast(), entry) == 0;
  }

  int getSize() {
    return entries.size();
  }

  @Nullable Object[] getRow(int position) {
    @Nullable Object[] entry = entries.get(position);
    return (Object[]) requireNonNull(entry[entry.length - 2]);
  }

  /** Returns null if the aggregate's FILTER has rejected the row. */
  @Nullable Object @Nullable [] findInputs(int position) {
    @Nullable Object[] entry = entries.get(position);
    return (Object[]) entry[entry.length - 1];
  }

  int getFrameStart(int position) {
    return locateBound(windowFrame.start(), position, 0);
  }

  /** The end is exclusive, and may precede the start. */
  int getFrameEnd(int position) {
    return locateBound(windowFrame.end(), position, 1);
  }

  /** Returns the first position of the row or group that lies {@code shift} after {@code bound}. */
  private int locateBound(WindowFrame.Bound<Long> bound, int position, int shift) {
    long distance =
        shift
            + switch (bound.kind()) {
              case UNBOUNDED_PRECEDING -> Integer.MIN_VALUE;
              case PRECEDING -> -requireNonNull(bound.offset());
              case CURRENT_ROW -> 0L;
              case FOLLOWING -> requireNonNull(bound.offset());
              case UNBOUNDED_FOLLOWING -> Integer.MAX_VALUE;
            };
    if (windowFrame.mode() == WindowFrame.Mode.ROWS) {
      return Math.clamp(position + distance, 0, getSize());
    }
    int groupIndex = Math.clamp(groupIndexes.getInt(position) + distance, 0, groupStarts.size());
    return getGroupStart(groupIndex);
  }

  private int getGroupStart(int groupIndex) {
    return groupIndex == groupStarts.size() ? getSize() : groupStarts.getInt(groupIndex);
  }

  @Nullable Object computeValue(WindowFunction.Name name, int position) {
    int groupIndex = groupIndexes.getInt(position);
    return switch (name) {
      case ROW_NUMBER -> position + 1L;
      case RANK -> getGroupStart(groupIndex) + 1L;
      case DENSE_RANK -> groupIndex + 1L;
      case PERCENT_RANK -> (double) getGroupStart(groupIndex) / Math.max(1, getSize() - 1);
      case CUME_DIST -> (double) getGroupStart(groupIndex + 1) / getSize();
      case NTILE ->
          getInputs(0)[0] instanceof Long tileCount ? computeTile(position, tileCount) : null;
      case LAG -> findNeighborValue(position, -1);
      case LEAD -> findNeighborValue(position, 1);
      case FIRST_VALUE -> findFrameValue(position, getFrameStart(position));
      case LAST_VALUE -> findFrameValue(position, getFrameEnd(position) - 1L);
      case NTH_VALUE ->
          getInputs(position)[1] instanceof Long number ? findNthValue(position, number) : null;
    };
  }

  private @Nullable Object[] getInputs(int position) {
    return requireNonNull(findInputs(position));
  }

  /** The first tiles have one more row than the others. */
  private Long computeTile(int position, long tileCount) {
    if (tileCount <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
    }
    long smallSize = getSize() / tileCount;
    long largeCount = getSize() % tileCount;
    return 1
        + (position < largeCount * (smallSize + 1)
            ? position / (smallSize + 1)
            : (position - largeCount) / smallSize);
  }

  private @Nullable Object findNeighborValue(int position, int direction) {
    @Nullable Object[] inputs = getInputs(position);
    if (!((inputs.length > 1 ? inputs[1] : (Object) 1L) instanceof Long offset)) {
      return null;
    }
    long target = position + direction * offset;
    if (target >= 0 && target < getSize()) {
      return getInputs((int) target)[0];
    }
    return inputs.length > 2 ? inputs[2] : null;
  }

  private @Nullable Object findNthValue(int position, long number) {
    if (number <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
          "argument of nth_value must be greater than zero");
    }
    return findFrameValue(position, getFrameStart(position) + number - 1);
  }

  private @Nullable Object findFrameValue(int position, long target) {
    return target >= getFrameStart(position) && target < getFrameEnd(position)
        ? getInputs((int) target)[0]
        : null;
  }
}
