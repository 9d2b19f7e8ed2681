package io.kindb.control.job;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/** Thrown for a statement that cannot be planned before a background job has ended. */
final class JobConflictException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final long jobId;

  JobConflictException(long jobId) {
    super("the statement conflicts with jobId=" + jobId, null, false, false);
    this.jobId = jobId;
  }

  long getJobId() {
    return jobId;
  }

  /**
   * Returns the error for a block that has started its job. It cannot wait, since the background
   * job ends only after the block.
   */
  SqlException toSqlException() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction conflicts with schema change %d, which is still running"
                .formatted(jobId))
        .withField(
            SqlException.Field.HINT,
            "Repeat the transaction when kindb.schema_changes shows that the change has ended.");
  }
}
