package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Tracks where the planner is, relative to the recursive terms that enclose it. */
final class RecursionState {
  /**
   * For each enclosing construct that no recursive reference may cross, the error of one that does.
   */
  private final List<SqlException> barrierErrors = new ArrayList<>();

  private int depth;

  static SqlException createInvalidReference(String position) {
    return new SqlException(
        SqlState.INVALID_RECURSION, "a recursive reference must not appear " + position);
  }

  /** Returns the number of recursive terms that are being planned. */
  int getDepth() {
    return depth;
  }

  int getBarrierCount() {
    return barrierErrors.size();
  }

  /**
   * Throws if a construct that began after {@code barrierCount} was read excludes the working
   * table.
   */
  void checkReference(int barrierCount) {
    if (barrierErrors.size() > barrierCount) {
      throw barrierErrors.get(barrierCount);
    }
  }

  /**
   * Runs {@code planner}, in which a reference to an enclosing recursive item fails with {@code
   * error}.
   */
  <T> T excludeWorkingTable(SqlException error, Supplier<T> planner) {
    barrierErrors.add(error);
    try {
      return planner.get();
    } finally {
      barrierErrors.removeLast();
    }
  }

  <T> T excludeWorkingTable(String position, Supplier<T> planner) {
    return depth == 0
        ? planner.get()
        : excludeWorkingTable(createInvalidReference(position), planner);
  }

  BoundQuery planRecursiveTerm(Supplier<BoundQuery> planner) {
    depth++;
    try {
      return planner.get();
    } finally {
      depth--;
    }
  }
}
