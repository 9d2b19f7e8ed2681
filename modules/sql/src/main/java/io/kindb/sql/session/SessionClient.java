package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives everything that a {@link Session} sends, except errors, and supplies COPY data. */
public interface SessionClient {
  /** The severity of a notice. */
  enum Severity {
    NOTICE,
    WARNING
  }

  /**
   * Starts a result set. A simple query answers it with RowDescription; an Execute, which also
   * calls it on each resumption, does not.
   */
  void beginRows(List<ResultColumn> columns);

  /** Sends a row, whose first values correspond to the columns. The array is not retained. */
  void sendRow(@Nullable Object[] values);

  /** Completes when the client can take more rows or COPY data. Called between batches. */
  Promise<Unit> awaitWritable();

  /** Ends a statement, with a tag such as "INSERT 0 1". */
  void completeCommand(String commandTag);

  /** Ends a query that contains no statement. */
  void completeEmptyQuery();

  void sendNotice(Severity severity, SqlException notice);

  /** Reports a setting for ParameterStatus: all of them while the session opens, then changes. */
  void reportParameter(String name, String value);

  /** Starts COPY FROM STDIN. */
  void beginCopyIn(int columnCount, boolean binary);

  /**
   * Yields the next non-empty chunk of COPY data, or an empty array after the last. Fails with
   * 57014 if the client aborts the COPY. If the statement fails, unread data is discarded.
   */
  Promise<byte[]> readCopyData();

  /** Starts COPY TO STDOUT. */
  void beginCopyOut(int columnCount, boolean binary);

  /** Sends the first {@code length} bytes of {@code line}, which is not retained. */
  void sendCopyData(byte[] line, int length);

  void endCopyOut();

  /** Starts a COPY in which data is both sent and read. {@link #endCopyOut} ends it. */
  default void beginCopyBoth() {
    beginCopyOut(0, false);
  }

  /** Sends the buffered output without waiting for the end of the statement. */
  default void flushOutput() {}

  /** Returns the client's IP address, or null if it has none. */
  default @Nullable String findHost() {
    return null;
  }

  /** Fails the pending result of {@link #awaitWritable} or {@link #readCopyData}, if any. */
  void interruptWait(SqlException reason);

  /** Ends the connection with a fatal error. It is the last call. */
  void disconnect(SqlException reason);
}
