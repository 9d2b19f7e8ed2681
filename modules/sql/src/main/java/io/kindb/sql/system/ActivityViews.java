package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.sql.activity.SessionStatus;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.LiteralMasker;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.DateTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Defines the views of the sessions of all nodes. */
final class ActivityViews {
  /** {@code blocker} is null if its node did not answer, or if it has just ended. */
  private record LockWait(SessionStatus waiter, int blockerId, @Nullable SessionStatus blocker) {
    @Nullable Object describeBlocker(Function<SessionStatus, @Nullable Object> accessor) {
      return blocker == null ? null : accessor.apply(blocker);
    }
  }

  private ActivityViews() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineActivity(), defineLockWaits(), QueryStatisticsView.DEFINITION, LockView.DEFINITION);
  }

  private static RelationDefinition<?> defineActivity() {
    return new RelationDefinition<>(
            Namespace.PG_CATALOG, "pg_stat_activity", ActivityViews::listSessions)
        .allowMonitors()
        .addColumn("datid", OID, row -> Oids.getDatabaseOid(row.database()))
        .addColumn("datname", NAME, row -> row.database().name())
        .addColumn("pid", INTEGER, SessionStatus::processId)
        .addConstants(INTEGER, null, "leader_pid")
        .addColumn("usesysid", OID, row -> row.roleId() == 0 ? Oids.ROLE : row.roleId())
        .addColumn("usename", NAME, SessionStatus::userName)
        .addColumn("application_name", TEXT, SessionStatus::applicationName)
        .addColumn("client_addr", TEXT, SessionStatus::clientHost)
        .addConstants(TEXT, null, "client_hostname")
        .addColumn("backend_start", TIMESTAMPTZ, row -> convertTime(row.sessionStartMicros()))
        .addColumn("xact_start", TIMESTAMPTZ, row -> convertTime(row.transactionStartMicros()))
        .addColumn("query_start", TIMESTAMPTZ, row -> convertTime(row.queryStartMicros()))
        .addColumn("state_change", TIMESTAMPTZ, row -> convertTime(row.stateChangeMicros()))
        .addColumn("wait_event_type", TEXT, row -> describeWait(row, "Lock", "Client"))
        .addColumn("wait_event", TEXT, row -> describeWait(row, "transactionid", "ClientRead"))
        .addColumn("state", TEXT, SessionStatus::state)
        .addColumn("query", TEXT, SessionStatus::query)
        .addConstants(TEXT, "client backend", "backend_type")
        .addColumn("node_id", INTEGER, SessionStatus::nodeId);
  }

  private static RelationDefinition<?> defineLockWaits() {
    return new RelationDefinition<LockWait>(
            Namespace.KINDB,
            "lock_waits",
            (sources, context) -> listSessions(sources, context).map(ActivityViews::listWaits))
        .allowMonitors()
        .addColumn("pid", INTEGER, wait -> wait.waiter.processId())
        .addColumn("query_start", TIMESTAMPTZ, wait -> convertTime(wait.waiter.queryStartMicros()))
        .addColumn("query", TEXT, wait -> wait.waiter.query())
        .addColumn("blocking_pid", INTEGER, LockWait::blockerId)
        .addColumn("blocking_state", TEXT, wait -> wait.describeBlocker(SessionStatus::state))
        .addColumn(
            "blocking_xact_start",
            TIMESTAMPTZ,
            wait -> wait.describeBlocker(row -> convertTime(row.transactionStartMicros())))
        .addColumn("blocking_query", TEXT, wait -> wait.describeBlocker(SessionStatus::query));
  }

  private static Promise<List<SessionStatus>> listSessions(
      SystemSources sources, EvaluationContext context) {
    return sources
        .activity()
        .listSessions()
        .map(
            found -> {
              warnOfMissingNodes("sessions", found.unreachableNodeIds(), context);
              return hideForeignQueries(found.sessions(), context);
            });
  }

  static void warnOfMissingNodes(String subject, Set<Integer> nodeIds, EvaluationContext context) {
    if (!nodeIds.isEmpty()) {
      context.sendWarning(
          new SqlException(
              SqlState.WARNING,
              "the %s of nodes %s are missing, because those nodes did not answer"
                  .formatted(subject, nodeIds)));
    }
  }

  private static List<SessionStatus> hideForeignQueries(
      List<SessionStatus> sessions, EvaluationContext context) {
    int roleId = context.getRoleId();
    Privileges privileges = Privileges.of(context);
    boolean seesAll =
        privileges.hasPrivilege(Role.Privilege.READ_ACTIVITY)
            && privileges.hasPrivilege(Role.Privilege.READ_DATA);
    UnaryOperator<String> mask =
        privileges.hasPrivilege(Role.Privilege.READ_ACTIVITY)
            ? LiteralMasker::maskLiterals
            : _ -> Privileges.HIDDEN_TEXT;
    return sessions.stream()
        .map(
            session ->
                seesAll || session.roleId() == roleId
                    ? session
                    : session.hideQuery(mask.apply(session.query())))
        .toList();
  }

  private static List<LockWait> listWaits(List<SessionStatus> sessions) {
    var sessionsById = new HashMap<Integer, SessionStatus>();
    sessions.forEach(session -> sessionsById.put(session.processId(), session));
    return sessions.stream()
        .flatMap(
            waiter ->
                waiter.blockerProcessIds().stream()
                    .map(id -> new LockWait(waiter, id, sessionsById.get(id))))
        .toList();
  }

  private static @Nullable String describeWait(
      SessionStatus session, String lockWait, String clientWait) {
    if (!session.blockerProcessIds().isEmpty()) {
      return lockWait;
    }
    return session.state().startsWith("idle") ? clientWait : null;
  }

  private static @Nullable Long convertTime(@Nullable Long unixMicros) {
    return unixMicros == null ? null : DateTimes.fromUnixMicros(unixMicros);
  }
}
