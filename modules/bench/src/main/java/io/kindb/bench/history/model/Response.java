package io.kindb.bench.history.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.kindb.bench.jdbc.FailureKind;
import org.jspecify.annotations.Nullable;

/**
 * How a request ended.
 *
 * @param sqlState {@link #SUCCESS}, {@link #NOT_SENT} or the error's SQLSTATE
 * @param rowCount the update count of a successful write, or the length of a list
 * @param cascadeComplete whether a delete was acknowledged without a NOTICE
 * @param snapshot the result of a successful {@link FamilyRequest.Read} or {@link
 *     FamilyRequest.Lookup}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Response(
    String host,
    long startMicros,
    long endMicros,
    String sqlState,
    int rowCount,
    boolean cascadeComplete,
    @Nullable Snapshot snapshot,
    @Nullable String message) {
  public static final String SUCCESS = "00000";
  public static final String NOT_SENT = "08001";

  /**
   * The rows of a family, and the balances of its accounts.
   *
   * @param originalKeyGroups one bit for each group whose original key was read, in its row or in a
   *     reference
   * @param changedKeyGroups the same for the key after a {@link FamilyRequest.ChangeKey}
   */
  public record Snapshot(
      RowStates rows,
      int originalKeyGroups,
      int changedKeyGroups,
      long firstBalance,
      long secondBalance) {}

  public boolean hasSucceeded() {
    return sqlState.equals(SUCCESS);
  }

  /** Returns whether the request must have had no effect, and says nothing about the data. */
  public boolean wasRefused() {
    return sqlState.equals(NOT_SENT)
        || FailureKind.classifySqlState(sqlState) == FailureKind.RETRYABLE;
  }

  /** Returns whether the request may take effect at any time after its start, or never. */
  public boolean hasUnknownOutcome() {
    return !wasRefused() && FailureKind.classifySqlState(sqlState) != FailureKind.PERMANENT;
  }
}
