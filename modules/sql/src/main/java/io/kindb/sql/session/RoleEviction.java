package io.kindb.sql.session;

import io.kindb.catalog.Role;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.activity.SessionStatus;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.RoleCommand;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a role that may run no DDL from delaying its own removal. Its LOCK TABLE holds the queue of
 * schema changes, so the statement that removes it ends the session that it waits for.
 */
record RoleEviction(SqlEngine engine, SessionState state) {
  private static final long FIRST_CHECK_MILLIS = 5_000;
  private static final long CHECK_INTERVAL_MILLIS = 500;

  /** Acts until {@code result}, which is that of {@code command}, is done. */
  void watchCommand(DdlCommand command, Promise<?> result) {
    List<String> roleNames = listRemovedRoleNames(command);
    if (!roleNames.isEmpty()
        && state.getRole().getPrivileges().hasPrivilege(Role.Privilege.SUPERUSER)) {
      scheduleCheck(roleNames, result, FIRST_CHECK_MILLIS);
    }
  }

  private static List<String> listRemovedRoleNames(DdlCommand command) {
    return switch (command) {
      case RoleCommand.Remove remove -> remove.names();
      case RoleCommand.Alter(String name, RoleCommand.Attributes attributes)
          when name != null && Boolean.FALSE.equals(attributes.canLogin()) ->
          List.of(name);
      case RoleCommand.SetMembership(boolean grants, var grantedNames, var memberNames)
          when !grants && grantedNames.contains("pg_write_all_data") ->
          memberNames;
      default -> List.of();
    };
  }

  /** A check that fails, since a node is unreachable, is followed by the next. */
  private void scheduleCheck(List<String> roleNames, Promise<?> result, long delayMillis) {
    EventLoop loop = engine.getServices().loop();
    loop.schedule(
        delayMillis,
        () -> {
          if (!result.isDone()) {
            terminateBlockers(roleNames, result)
                .onComplete((_, _) -> scheduleCheck(roleNames, result, CHECK_INTERVAL_MILLIS));
          }
        });
  }

  private Promise<Unit> terminateBlockers(List<String> roleNames, Promise<?> result) {
    List<Integer> roleIds =
        roleNames.stream()
            .flatMap(name -> Stream.ofNullable(engine.findRole(name)))
            .filter(role -> !role.hasPrivilege(Role.Privilege.OWN_SCHEMA))
            .map(Role::id)
            .toList();
    return state
        .listBlockers(state.getProcessId())
        .then(
            blockerIds ->
                engine
                    .listSessions()
                    .map(
                        list ->
                            list.sessions().stream()
                                .filter(session -> roleIds.contains(session.roleId()))
                                .map(SessionStatus::processId)
                                .filter(id -> blockerIds.contains(id) && !result.isDone())
                                .toList()))
        .then(
            processIds ->
                Parallel.forEach(
                    processIds, 1, id -> state.signalSession(id, true).map(_ -> Unit.VALUE)));
  }
}
