package io.kindb.sql.activity;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.StatementWaits;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.parser.LiteralMasker;
import org.jspecify.annotations.Nullable;

/** The running or last statement of one session. It reports each to the loop's monitor. */
public final class SessionActivity {
  /** As PostgreSQL's {@code track_activity_query_size}. */
  private static final int MAX_QUERY_LENGTH = 1024;

  private final ActivityMonitor monitor;
  private final int processId;
  private final int roleId;
  private final DatabaseEntry database;
  private final StatementWaits waits;
  private String query = "";

  /** Whether {@link #query} is truncated, and its complete text has the word "password". */
  private boolean isTruncatedWithPassword;

  /** The text of a running Parse, which counts as a query only if it fails. */
  private @Nullable String parsedText;

  /** The result of {@link #normalizeQuery} for the running query, if it is already known. */
  private @Nullable String normalizedQuery;

  private long rowCount;
  private StatementKind kind = StatementKind.OTHER;
  private boolean running;
  private long queryStartMicros;
  private long queryStartNanos;
  private long stateChangeMicros;

  public SessionActivity(
      ActivityMonitor monitor,
      int processId,
      int roleId,
      DatabaseEntry database,
      long sessionStartMicros) {
    this.roleId = roleId;
    this.database = database;
    this.monitor = monitor;
    this.processId = processId;
    stateChangeMicros = sessionStartMicros;
    waits = new StatementWaits(() -> monitor.getMonotonicNanos() / 1_000_000);
  }

  public StatementWaits getWaits() {
    return waits;
  }

  /** Returns the part of {@code sql} that is retained for reports. */
  public static String truncateQuery(String sql) {
    if (sql.length() <= MAX_QUERY_LENGTH) {
      return sql;
    }
    boolean splitsPair = Character.isLowSurrogate(sql.charAt(MAX_QUERY_LENGTH));
    return sql.substring(0, splitsPair ? MAX_QUERY_LENGTH - 1 : MAX_QUERY_LENGTH);
  }

  /** Returns the text under which the executions of {@code sql} are counted. */
  public static String normalizeQuery(String sql) {
    return LiteralMasker.normalizeQuery(truncateQuery(sql));
  }

  public void recordIndexScan(int indexId) {
    monitor.recordIndexScan(indexId);
  }

  public void startParse(String sql) {
    parsedText = sql;
  }

  /** Supplies the cached result of {@link #normalizeQuery} for the running query. */
  public void setNormalizedQuery(String text) {
    normalizedQuery = text;
  }

  /** Counts the rows that {@code commandTag} reports. */
  public void recordCommand(String commandTag) {
    if (!commandTag.isEmpty() && Character.isDigit(commandTag.charAt(commandTag.length() - 1))) {
      rowCount +=
          Long.parseLong(commandTag, commandTag.lastIndexOf(' ') + 1, commandTag.length(), 10);
    }
  }

  /** Called for a Query message, which may hold several statements, and for an Execute. */
  public void startQuery(String sql, long wallClockMicros) {
    query = truncateQuery(sql);
    isTruncatedWithPassword = query.length() < sql.length() && containsPassword(sql);
    kind = StatementKind.OTHER;
    running = true;
    normalizedQuery = null;
    rowCount = 0;
    queryStartMicros = wallClockMicros;
    stateChangeMicros = wallClockMicros;
    queryStartNanos = monitor.getMonotonicNanos();
    waits.startQuery(queryStartNanos / 1_000_000);
  }

  /** A query of several statements counts as the kind of its last. */
  public void setStatement(Statement statement) {
    kind = StatementKind.classifyStatement(statement);
  }

  /**
   * Called at the end of every operation, also of one that started no query.
   *
   * @param slowThresholdMillis the duration from which a query is logged, or -1 for none
   */
  public void finishOperation(@Nullable RuntimeException failure, long slowThresholdMillis) {
    SqlState outcome =
        switch (failure) {
          case null -> SqlState.SUCCESSFUL_COMPLETION;
          case SqlException error -> error.getSqlState();
          default -> SqlState.INTERNAL_ERROR;
        };
    if (failure != null) {
      monitor.recordError(outcome);
    }
    if (running) {
      running = false;
      long endNanos = monitor.getMonotonicNanos();
      long durationMicros = (endNanos - queryStartNanos) / 1000;
      String text = normalizedQuery != null ? normalizedQuery : normalizeQuery(query);
      monitor.recordQuery(createKey(text), endNanos, durationMicros, rowCount, outcome);
      stateChangeMicros = queryStartMicros + durationMicros;
      monitor.recordStatement(kind, stateChangeMicros, durationMicros);
      if (slowThresholdMillis >= 0 && durationMicros >= slowThresholdMillis * 1000) {
        monitor.logSlowStatement(processId, query, durationMicros, outcome, waits);
      }
    } else if (failure != null && parsedText != null) {
      monitor.recordQuery(
          createKey(normalizeQuery(parsedText)),
          monitor.getMonotonicNanos(),
          /* durationMicros= */ 0,
          /* rowCount= */ 0,
          outcome);
    }
    parsedText = null;
  }

  private QueryTotals.Key createKey(String normalizedText) {
    return new QueryTotals.Key(roleId, database, normalizedText);
  }

  /** Returns the query, without its constants if one of them may be a password. */
  public String getQuery() {
    return isTruncatedWithPassword || containsPassword(query)
        ? LiteralMasker.maskLiterals(query)
        : query;
  }

  /** Searches for the word's rarest letter, since {@code sql} may be too long to copy. */
  private static boolean containsPassword(String sql) {
    return containsPassword(sql, 'w') || containsPassword(sql, 'W');
  }

  private static boolean containsPassword(String sql, char letter) {
    for (int index = sql.indexOf(letter); index >= 0; index = sql.indexOf(letter, index + 1)) {
      if (sql.regionMatches(true, index - "pass".length(), "password", 0, "password".length())) {
        return true;
      }
    }
    return false;
  }

  /** Returns null before the first query. */
  public @Nullable Long findQueryStartMicros() {
    return query.isEmpty() ? null : queryStartMicros;
  }

  public long getStateChangeMicros() {
    return stateChangeMicros;
  }
}
