package io.kindb.bench.model;

import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.WorkspaceKey;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One operation in progress, and the writes that overlap it. The lock of its {@link WorkspaceModel}
 * guards the mutable state.
 */
public final class Request {
  private final WorkspaceModel workspace;
  private final WorkspaceKey key;
  private final Operation operation;
  private final IntList ancestorIds;
  private final long startTick;
  private final List<Request> concurrentWrites = new ArrayList<>();
  private @Nullable WriteOutcome outcome;
  private long outcomeTick;

  Request(
      WorkspaceModel workspace,
      WorkspaceKey key,
      Operation operation,
      IntList ancestorIds,
      long startTick) {
    this.workspace = workspace;
    this.key = key;
    this.operation = operation;
    this.ancestorIds = ancestorIds;
    this.startTick = startTick;
  }

  public WorkspaceModel getWorkspace() {
    return workspace;
  }

  public WorkspaceKey getKey() {
    return key;
  }

  public Operation getOperation() {
    return operation;
  }

  void recordOverlap(Request other) {
    if (other.operation instanceof Operation.Write) {
      concurrentWrites.add(other);
    }
  }

  /** Drops the overlaps of a finished request, which would otherwise retain the whole history. */
  void clearOverlaps() {
    concurrentWrites.clear();
  }

  void recordOutcome(WriteOutcome newOutcome, long tick) {
    outcome = newOutcome;
    outcomeTick = tick;
  }

  void recordCascadeCompletion() {
    outcome = WriteOutcome.APPLIED;
  }

  boolean isCompletedDelete() {
    return operation instanceof Operation.Delete && outcome == WriteOutcome.APPLIED;
  }

  boolean hasConcurrentWrites() {
    return !concurrentWrites.isEmpty();
  }

  /** Returns whether an overlapping write that is not known to have failed satisfies the filter. */
  boolean overlapsWrite(Predicate<Operation> filter) {
    for (Request write : concurrentWrites) {
      if (!write.hasFailed() && filter.test(write.operation)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an overlapping delete targets the row {@code id} or the workspace. */
  boolean overlapsDeleteOf(int id) {
    return overlapsWrite(
        write ->
            write instanceof Operation.Delete(Row row, _)
                && (row.id() == id || row.id() == key.rootId()));
  }

  /**
   * Returns whether an overlapping delete can remove the row {@code id}, which has this request's
   * ancestors. Overlapping moves of the row or of an ancestor add their destinations.
   */
  boolean mayLoseRow(int id) {
    return overlapsDeleteOf(id)
        || ancestorIds.intStream().anyMatch(this::overlapsDeleteOf)
        || overlapsWrite(
            write ->
                write instanceof Operation.Update(_, Row row)
                    && (row.id() == id || ancestorIds.contains(row.id()))
                    && overlapsDeleteOf(row.parentId()));
  }

  /**
   * Returns whether the delete of the row {@code id} was acknowledged before this request began.
   */
  boolean followsDeleteOf(int id) {
    for (Request write : concurrentWrites) {
      if (write.operation instanceof Operation.Delete(Row row, _)
          && row.id() == id
          && write.outcome != null
          && !write.hasFailed()
          && write.outcomeTick < startTick) {
        return true;
      }
    }
    return false;
  }

  private boolean hasFailed() {
    return outcome == WriteOutcome.ROW_MISSING || outcome == WriteOutcome.FOREIGN_KEY_VIOLATION;
  }

  /** Describes the request for a violation report. */
  String describeWithOverlaps() {
    List<String> overlaps =
        concurrentWrites.stream()
            .limit(8)
            .map(write -> write.operation + " " + write.outcome)
            .toList();
    return "%s in %s, concurrent with %s".formatted(operation, key, overlaps);
  }
}
