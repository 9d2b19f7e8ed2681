package io.kindb.transaction;

import io.kindb.catalog.SqlException;
import io.kindb.kvclient.StatementWaits;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.runtime.ConnectionAccount;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The session's settings for one statement or commit.
 *
 * @param cascadeWaitMillis how long a commit waits for its cascades before it sends a notice; -1
 *     for no limit
 * @param minCatalogVersion the least catalog version that may plan the statement, or 0
 * @param account that of the session, or null for internal work
 * @param roleId that of the session, which {@code kindb.deletes} shows
 * @param evaluator evaluates CHECKs with the session's times and settings. Null for internal work
 */
public record StatementSettings(
    long cascadeWaitMillis,
    long minCatalogVersion,
    LockSettings lockSettings,
    CommitGuard commitGuard,
    ZoneId timeZone,
    Cancellation cancellation,
    Consumer<SqlException> noticeListener,
    @Nullable ConnectionAccount account,
    int roleId,
    @Nullable RowEvaluator evaluator,
    StatementWaits waits) {
  /** Creates the settings of internal work. */
  public StatementSettings(
      long cascadeWaitMillis,
      long minCatalogVersion,
      LockSettings lockSettings,
      CommitGuard commitGuard,
      ZoneId timeZone,
      Cancellation cancellation,
      Consumer<SqlException> noticeListener,
      @Nullable ConnectionAccount account,
      int roleId) {
    this(
        cascadeWaitMillis,
        minCatalogVersion,
        lockSettings,
        commitGuard,
        timeZone,
        cancellation,
        noticeListener,
        account,
        roleId,
        null,
        StatementWaits.createUntimed());
  }

  /** Creates settings with {@link LockSettings#DEFAULT}. */
  public StatementSettings(
      long cascadeWaitMillis,
      long minCatalogVersion,
      Cancellation cancellation,
      Consumer<SqlException> noticeListener) {
    this(
        cascadeWaitMillis,
        minCatalogVersion,
        LockSettings.DEFAULT,
        CommitGuard.NONE,
        ZoneOffset.UTC,
        cancellation,
        noticeListener,
        null,
        DeletePage.UNKNOWN_ROLE_ID);
  }
}
