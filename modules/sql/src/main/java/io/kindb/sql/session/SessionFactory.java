package io.kindb.sql.session;

import java.util.Map;

/** Opens sessions on one event loop. */
public interface SessionFactory {
  /**
   * Opens a session for an authenticated client.
   *
   * @param startupParameters the startup message's parameters, {@code user} and {@code database}
   *     included
   * @throws SqlException if a parameter is invalid or the node cannot serve SQL yet
   */
  Session openSession(Map<String, String> startupParameters, SessionClient client);
}
