package io.kindb.simulator.cluster;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to one query.
 *
 * @param rows the rows of all its statements
 * @param commandTag the tag of the last statement that completed, or an empty string
 * @param error the failure; {@link SqlState#CONNECTION_FAILURE} if the node stopped
 */
public record SqlResult(
    List<List<@Nullable Object>> rows,
    String commandTag,
    List<SqlException> notices,
    @Nullable SqlException error) {

  static SqlResult createFailure(SqlException error) {
    return new SqlResult(List.of(), "", List.of(), error);
  }

  public SqlState getSqlState() {
    return error == null ? SqlState.SUCCESSFUL_COMPLETION : error.getSqlState();
  }

  /** Returns whether a write that got this result may have taken effect, although it failed. */
  public boolean isOutcomeUnknown() {
    return getSqlState() == SqlState.CONNECTION_FAILURE
        || getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
  }

  /** Returns whether the query may succeed if it is sent again. */
  public boolean isTransientFailure() {
    return isOutcomeUnknown()
        || getSqlState() == SqlState.DEADLOCK_DETECTED
        || getSqlState() == SqlState.SERIALIZATION_FAILURE
        || getSqlState() == SqlState.LOCK_NOT_AVAILABLE
        || getSqlState() == SqlState.DISK_FULL
        || getSqlState() == SqlState.CANNOT_CONNECT_NOW;
  }

  /** Returns the count at the end of the command tag. */
  public long getRowCount() {
    return Long.parseLong(commandTag.substring(commandTag.lastIndexOf(' ') + 1));
  }

  /** Returns this result, or throws its error. */
  public SqlResult requireSuccess() {
    if (error != null) {
      throw error;
    }
    return this;
  }
}
