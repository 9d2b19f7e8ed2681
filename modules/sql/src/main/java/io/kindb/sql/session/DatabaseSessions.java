package io.kindb.sql.session;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.activity.SessionStatus;
import io.kindb.sql.ast.DdlCommand;
import java.util.List;

/**
 * Keeps DROP DATABASE from removing a database that is in use. A session that connects during the
 * drop finds no tables.
 */
record DatabaseSessions(SqlEngine engine, SessionState state) {
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long TIMEOUT_MILLIS = 5_000;

  /**
   * Completes when the database that {@code command} drops, if any, has no session. With FORCE,
   * those of unreachable nodes do not count.
   */
  Promise<Unit> awaitDisconnection(DdlCommand command, Promise<Unit> cancellation) {
    if (!(command instanceof DdlCommand.DatabaseCommand.Remove drop)
        || engine.getCatalog().findObject(DatabaseEntry.class, drop.name()).isEmpty()) {
      return Promise.done();
    }
    state.getRole().getPrivileges().checkPrivilege(Role.Privilege.OWN_SCHEMA, "DROP DATABASE");
    if (drop.name().equals(state.getDatabaseName())) {
      throw new SqlException(SqlState.OBJECT_IN_USE, "cannot drop the currently open database");
    }
    return pollSessions(
        drop, cancellation, engine.getServices().loop().getMonotonicMillis() + TIMEOUT_MILLIS);
  }

  private Promise<Unit> pollSessions(
      DdlCommand.DatabaseCommand.Remove drop, Promise<Unit> cancellation, long deadlineMillis) {
    return engine
        .listSessions()
        .then(
            list -> {
              List<SessionStatus> connected =
                  list.sessions().stream()
                      .filter(session -> session.database().name().equals(drop.name()))
                      .toList();
              if (connected.isEmpty() && (list.isComplete() || drop.force())) {
                return Promise.done();
              }
              if (engine.getServices().loop().getMonotonicMillis() >= deadlineMillis
                  || cancellation.isDone()) {
                throw connected.isEmpty()
                    ? new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "database \"%s\" may have sessions on the unreachable nodes %s"
                            .formatted(drop.name(), list.unreachableNodeIds()))
                    : new SqlException(
                        SqlState.OBJECT_IN_USE,
                        "database \"%s\" is being accessed by other users".formatted(drop.name()));
              }
              return Promise.all(
                      connected.stream()
                          .filter(_ -> drop.force())
                          .map(session -> state.signalSession(session.processId(), true))
                          .toList())
                  .then(_ -> engine.getServices().loop().sleep(POLL_INTERVAL_MILLIS))
                  .then(_ -> pollSessions(drop, cancellation, deadlineMillis));
            });
  }
}
