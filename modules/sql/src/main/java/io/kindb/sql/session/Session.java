package io.kindb.sql.session;

import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.type.OutputStyle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One client's conversation, in the terms of PostgreSQL's simple and extended query protocols.
 *
 * <p>The caller runs one operation at a time, and waits for its promise before it starts the next;
 * only {@link #cancel} and {@link #close} may interrupt. An operation that fails, by throwing or
 * through its promise, has already aborted the transaction. The empty name denotes the unnamed
 * statement or portal.
 */
public interface Session {
  /**
   * Runs the statements of {@code sql} up to the first error. Several statements form an implicit
   * transaction.
   */
  Promise<Unit> executeQuery(String sql);

  /** Parses and plans {@code sql}. An OID that is zero or missing is inferred. */
  Promise<Unit> prepare(String statementName, String sql, int[] parameterTypeOids);

  /** Returns the parameter types and result columns of a prepared statement. */
  StatementDescription describeStatement(String statementName);

  /**
   * Fails if the description of a prepared statement comes from a stale catalog. It must precede
   * the report of a parameter that is invalid for its described type (I13).
   */
  Promise<Unit> confirmDescription(String statementName);

  /**
   * Fails if the result columns of a statement have changed since its Parse. It precedes the answer
   * to a Describe message.
   */
  Promise<Unit> confirmResultColumns(String statementName);

  /**
   * Creates a portal. That of a query reads a snapshot from before the client's next response.
   *
   * @param parameters one value of the described type for each parameter
   * @param resultFormats the client's format codes, which the session only stores
   */
  void bind(
      String portalName,
      String statementName,
      @Nullable Object[] parameters,
      short[] resultFormats);

  /** Returns whether {@link #executeAhead} may apply to the prepared statement. */
  boolean isInsert(String statementName);

  /**
   * Announces that the next operations bind the statement to each of {@code parameterRows} and
   * execute it. The session may run those executions now, together, and keep their results. That
   * changes no response, and fails only if it is cancelled.
   */
  Promise<Unit> executeAhead(String statementName, List<@Nullable Object[]> parameterRows);

  PortalDescription describePortal(String portalName);

  /**
   * Runs or resumes a portal. Yields true if it stopped at {@code rowLimit} and can be resumed.
   *
   * @param rowLimit the maximum number of rows to send, or 0 for all
   * @param syncFollows true if the client's next message is Sync. A statement that is alone before
   *     Sync then runs in autocommit mode; otherwise it joins an implicit transaction
   */
  Promise<Boolean> execute(String portalName, int rowLimit, boolean syncFollows);

  /** Commits the implicit transaction, if there is one. */
  Promise<Unit> sync();

  /** Precedes the responses that a Flush message asks for. */
  Promise<Unit> flush();

  void closeStatement(String statementName);

  void closePortal(String portalName);

  /** Aborts the transaction after an error that the caller found, such as a malformed parameter. */
  void abortTransaction();

  TransactionStatus getTransactionStatus();

  /** Returns the zone in which timestamps are parsed and formatted. */
  OutputStyle getOutputStyle();

  ConnectionSettings getConnectionSettings();

  /** Returns the node's memory that uncommitted writes and paused statements have reserved. */
  long getReservedBytes();

  /** Returns the account in which the caller counts its buffers for this session. */
  ConnectionAccount getAccount();

  /** Returns the key with which {@link SessionFactory#cancelStatement} finds this session. */
  CancelKey createCancelKey(int secret);

  /** Fails the running statement with 57014, unless its commit has been sent. */
  void cancel();

  /** Cancels the running statement and rolls back. The client receives no further call. */
  void close();
}
