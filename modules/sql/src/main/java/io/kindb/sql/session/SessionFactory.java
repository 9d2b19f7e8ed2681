package io.kindb.sql.session;

import io.kindb.runtime.Promise;
import java.util.Map;

/** Opens sessions on one event loop, and cancels the statements of any in the cluster. */
public interface SessionFactory {
  /**
   * Opens a session for an authenticated client.
   *
   * @param startupParameters the startup message's parameters, {@code user} and {@code database}
   *     included
   * @throws SqlException if the database is unknown, a parameter is invalid, or the node cannot
   *     serve SQL yet
   */
  Session openSession(Map<String, String> startupParameters, SessionClient client);

  /**
   * Cancels the running statement of the session that has {@code key}, on whichever node it is.
   * Yields false if no session has that key, and fails if its node is unreachable.
   */
  Promise<Boolean> cancelStatement(CancelKey key);
}
