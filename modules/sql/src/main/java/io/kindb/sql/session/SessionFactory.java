package io.kindb.sql.session;

import io.kindb.catalog.Role;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens sessions on one event loop, and cancels the statements of any in the cluster. */
public interface SessionFactory {
  /** The startup parameter whose presence lets a session run replication commands. */
  String REPLICATION_PARAMETER = "replication";

  /**
   * Completes when {@link #findRole} reflects every acknowledged change of the role {@code
   * userName}. Fails with 57P03 if no partition confirms that.
   */
  Promise<Unit> prepareLogin(String userName);

  /** Returns the role that a client named {@code userName} must authenticate as, if any. */
  @Nullable Role findRole(String userName);

  /**
   * Counts a connection of the authenticated {@code role} until the yielded action runs. Fails with
   * 53300 above the role's limit.
   */
  Promise<Runnable> reserveConnection(Role role);

  /**
   * Opens a session for an authenticated client.
   *
   * @param role the result of {@link #findRole}; if null, the client is an administrator
   * @param startupParameters the startup message's parameters, {@code user} and {@code database}
   *     included
   * @throws SqlException if the database is unknown, a parameter is invalid, or the node cannot
   *     serve SQL yet
   */
  Session openSession(
      @Nullable Role role, Map<String, String> startupParameters, SessionClient client);

  /**
   * Cancels the running statement of the session that has {@code key}, on whichever node it is.
   * Yields false if no session has that key, and fails if its node is unreachable.
   */
  Promise<Boolean> cancelStatement(CancelKey key);
}
