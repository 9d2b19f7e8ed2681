package io.kindb.sql.activity;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.kvclient.advisory.AdvisoryKey;
import io.kindb.runtime.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_stat_activity}. Times are in microseconds since the Unix epoch.
 *
 * @param state as PostgreSQL names it, such as {@code idle in transaction}
 * @param query the beginning of the running statement, or else of the last one
 * @param blockerProcessIds the sessions whose row locks this one waits for
 * @param advisoryLocks empty unless they were requested
 */
public record SessionStatus(
    int processId,
    int nodeId,
    int roleId,
    String userName,
    DatabaseEntry database,
    String applicationName,
    @Nullable String clientHost,
    long sessionStartMicros,
    @Nullable Long transactionStartMicros,
    @Nullable Long queryStartMicros,
    long stateChangeMicros,
    String state,
    String query,
    List<Integer> blockerProcessIds,
    @Since(5) List<AdvisoryLock> advisoryLocks) {
  @Since(5)
  public record AdvisoryLock(AdvisoryKey key, boolean isGranted) {}

  public boolean isActive() {
    return state.equals("active");
  }

  /** Returns the row for a user who may read only {@code visibleQuery}. */
  public SessionStatus hideQuery(String visibleQuery) {
    return new SessionStatus(
        processId,
        nodeId,
        roleId,
        userName,
        database,
        applicationName,
        null,
        sessionStartMicros,
        transactionStartMicros,
        queryStartMicros,
        stateChangeMicros,
        state,
        visibleQuery,
        blockerProcessIds,
        advisoryLocks);
  }
}
