package io.kindb.transaction.buffer;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The referential actions of the rows that a running statement has buffered before its last row.
 * PostgreSQL runs them after that row, so its nested statements read the rows as they were before,
 * and may not write or lock them.
 */
public final class EarlyActions {
  /** Those of the statements in which this one is nested. */
  private final @Nullable EarlyActions outer;

  private final Map<Integer, Integer> firstPositionsByStatementNumber = new HashMap<>();
  private final Set<Integer> tableIds = new HashSet<>();
  private boolean hasRefusedRow;

  public EarlyActions(@Nullable EarlyActions outer) {
    this.outer = outer;
  }

  /**
   * Adds the changes of {@code statementNumber} from {@code firstPosition} on, including later
   * expansions. Its actions can change only {@code changedTableIds}.
   */
  public void addStatement(int statementNumber, int firstPosition, Set<Integer> changedTableIds) {
    firstPositionsByStatementNumber.put(statementNumber, firstPosition);
    tableIds.addAll(changedTableIds);
  }

  boolean concernsTable(int tableId) {
    return tableIds.contains(tableId) || (outer != null && outer.concernsTable(tableId));
  }

  boolean hidesChange(RowChange change) {
    return findOwner(change) != null;
  }

  private @Nullable EarlyActions findOwner(RowChange change) {
    Integer firstPosition = firstPositionsByStatementNumber.get(change.statementNumber());
    if (firstPosition != null) {
      // The expansion of a tombstone repeats its delete, which may be the statement's own.
      RowChange previous = change.previous();
      if (change.row() == null && previous != null && previous.row() == null) {
        return findOwner(previous);
      }
      return change.position() < firstPosition ? null : this;
    }
    return outer == null ? null : outer.findOwner(change);
  }

  /** Throws 0A000 if {@code latestChange} of a row that is to be written or locked is hidden. */
  public void checkWritable(@Nullable RowChange latestChange) {
    EarlyActions owner = latestChange == null ? null : findOwner(latestChange);
    if (owner != null) {
      owner.hasRefusedRow = true;
      throw createRefusal();
    }
  }

  /** Repeats the error of {@link #checkWritable}, which an exception handler may have caught. */
  public void checkNoRefusal() {
    if (hasRefusedRow) {
      throw createRefusal();
    }
  }

  private static SqlException createRefusal() {
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a function or trigger cannot write or lock a row that a referential action of the calling statement has changed")
        .withField(
            SqlException.Field.HINT,
            "Use an AFTER trigger, or call the function in a separate statement.");
  }
}
