package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Role;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.activity.ActivityCollector;
import io.kindb.sql.activity.ActivityMonitor;
import io.kindb.sql.activity.ConnectionLimiter;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.ddl.DdlExecutor;
import io.kindb.sql.execution.ExecutionServices;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.plan.Planner;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.routine.Programs;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL layer of one event loop: it opens sessions, and holds what they share. */
public final class SqlEngine implements SessionFactory {

  private static final long ADMINISTRATOR_CONFIRMATION_TIMEOUT_MILLIS = 1_000;

  private final ExecutionServices services;
  private final SessionDirectory directory;
  private final SchemaRegistry schemas;
  private final StatementCache cache;
  private final Planner planner;
  private final Programs programs;
  private final SharedStatements sharedStatements = new SharedStatements();
  private final IdleStatements idleStatements;
  private final DdlExecutor ddlExecutor;
  private final ReplicationSlots slots;
  private final Supplier<SessionDefaults> defaults;
  private final ActivityMonitor monitor;
  private final ConnectionLimiter connectionLimiter;
  private final Supplier<Promise<ActivityCollector.SessionList>> sessionLister;

  public SqlEngine(
      ExecutionServices services,
      SessionDirectory directory,
      SchemaRegistry schemas,
      Planner planner,
      DdlExecutor ddlExecutor,
      Supplier<SessionDefaults> defaults,
      ActivityMonitor monitor,
      Supplier<Promise<ActivityCollector.SessionList>> sessionLister,
      ConnectionLimiter connectionLimiter,
      ReplicationSlots slots,
      int loopCount) {
    this.slots = slots;
    this.connectionLimiter = connectionLimiter;
    this.sessionLister = sessionLister;
    this.defaults = defaults;
    this.monitor = monitor;
    this.services = services;
    this.directory = directory;
    this.schemas = schemas;
    this.planner = planner;
    programs = new Programs(planner.getFunctions());
    schemas.addInstallListener(() -> services.loop().execute(programs::clearPlans));
    this.ddlExecutor = ddlExecutor;
    cache = new StatementCache(services.loop(), loopCount, planner, schemas);
    idleStatements = new IdleStatements(services.loop().getMemoryBudget());
  }

  public static List<String> listSettingNames() {
    return Stream.of(Setting.values()).map(Setting::getSqlName).toList();
  }

  @Override
  public Promise<Unit> prepareLogin(String userName) {
    Promise<Unit> confirmation = confirmCatalog();
    if (findRole(userName) != null) {
      return confirmation.recover(
          failure ->
              Promise.failed(
                  failure instanceof SqlException
                      ? new SqlException(
                          SqlState.CANNOT_CONNECT_NOW,
                          "the node cannot confirm that its roles are current: "
                              + failure.getMessage())
                      : failure));
    }
    // The cluster's password is not in the catalog, and an administrator must get in during an
    // outage.
    var prepared = new Promise<Unit>();
    EventLoop.Timer timeout =
        services
            .loop()
            .schedule(
                ADMINISTRATOR_CONFIRMATION_TIMEOUT_MILLIS, () -> prepared.complete(Unit.VALUE));
    confirmation.onComplete((_, _) -> prepared.complete(Unit.VALUE));
    return prepared.andFinally(timeout::cancel);
  }

  /** Completes when this node has every schema change that was acknowledged before the call. */
  Promise<Unit> confirmCatalog() {
    return services
        .database()
        .executeAutocommit(
            new StatementSettings(0, 0, new Cancellation(), _ -> {}), RowAccess::confirmCatalog);
  }

  @Override
  public @Nullable Role findRole(String userName) {
    return getCatalog().findObject(Role.class, userName).orElse(null);
  }

  @Override
  public Promise<Runnable> reserveConnection(Role role) {
    return connectionLimiter.reserveConnection(role);
  }

  @Override
  public Session openSession(
      @Nullable Role role, Map<String, String> startupParameters, SessionClient client) {
    if (services.loop().getMemoryBudget().isUnderPressure()) {
      throw MemoryRefusals.createHeapError();
    }
    int roleId = role == null ? Privileges.ADMINISTRATOR_ID : role.id();
    if (role != null && !isLoginPermitted(role)) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" is not permitted to log in".formatted(role.name()));
    }
    String databaseName = startupParameters.getOrDefault("database", "");
    var privileges = new Privileges(getCatalog(), roleId);
    if (getCatalog()
        .findDatabase(databaseName)
        .filter(entry -> privileges.hasGrants(entry.id()))
        .isEmpty()) {
      privileges.checkDatabaseAccess(databaseName, /* readsData= */ false);
    }
    DatabaseEntry database =
        getCatalog()
            .findDatabase(databaseName)
            .orElseThrow(
                () ->
                    new SqlException(
                            SqlState.INVALID_CATALOG_NAME,
                            "database \"" + databaseName + "\" does not exist")
                        .withField(
                            SqlException.Field.HINT,
                            "The default database is \"" + DatabaseEntry.DEFAULT.name() + "\"."));
    return directory.addSession(
        processId ->
            new ClientSession(
                    this,
                    new SessionState(this, processId, roleId, database, startupParameters, client))
                .reserveBaseMemory());
  }

  /** Returns whether {@code authenticated} still exists, with the same secret and with LOGIN. */
  private boolean isLoginPermitted(Role authenticated) {
    Role current = findRole(authenticated.name());
    return current != null
        && current.id() == authenticated.id()
        && current.canLogin()
        && Objects.equals(current.scramSecret(), authenticated.scramSecret());
  }

  Promise<ActivityCollector.SessionList> listSessions() {
    return sessionLister.get();
  }

  Catalog getCatalog() {
    Schema schema = schemas.findLatestSchema();
    if (schema == null) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW, "the node has not received a catalog yet");
    }
    return schema.getCatalog();
  }

  @Override
  public Promise<Boolean> cancelStatement(CancelKey key) {
    return directory.sendSignal(
        new SessionDirectory.Signal(key.processId(), false, key, Privileges.ADMINISTRATOR_ID));
  }

  /** Returns the settings of a new session, before its startup parameters. */
  Settings getClusterDefaults() {
    return defaults.get().createSettings();
  }

  ActivityMonitor getMonitor() {
    return monitor;
  }

  SessionDirectory getDirectory() {
    return directory;
  }

  Programs getPrograms() {
    return programs;
  }

  SchemaRegistry getSchemas() {
    return schemas;
  }

  ExecutionServices getServices() {
    return services;
  }

  IdleStatements getIdleStatements() {
    return idleStatements;
  }

  SharedStatements getSharedStatements() {
    return sharedStatements;
  }

  public Planner getPlanner() {
    return planner;
  }

  StatementCache getCache() {
    return cache;
  }

  ReplicationSlots getSlots() {
    return slots;
  }

  DdlExecutor getDdlExecutor() {
    return ddlExecutor;
  }

  /**
   * Describes the statement of a Parse message. A named statement keeps its description, so a
   * partition first confirms the catalog version (I13), as it does for a planning error. The
   * unnamed one needs no round trip, since its whole description is checked when it runs.
   *
   * @param source null for the empty statement
   * @param stagedSchema the catalog of the session's block, if that has changed the schema
   */
  Promise<PreparedStatement> prepareStatement(
      boolean named,
      StatementCache.Key text,
      @Nullable CachedStatement source,
      int[] parameterTypeOids,
      NameScope scope,
      StatementSettings settings,
      @Nullable Schema stagedSchema) {

    StatementProperties properties =
        StatementProperties.of(source == null ? null : source.getStatement());
    if (source == null || !properties.isPlanned()) {
      List<ResultColumn> columns =
          source == null ? null : SessionCommands.describeResult(source.getStatement());
      return Promise.of(
          new PreparedStatement(
              new PreparedStatement.Definition(
                  named,
                  text,
                  properties,
                  new StatementDescription(
                      new ParameterTypes(parameterTypeOids).getResolvedTypes(), columns),
                  PreparedStatement.Kind.OTHER,
                  /* literalZone= */ null)));
    }
    boolean declaresCursor = source.getStatement() instanceof Statement.DeclareCursor;
    Schema schema =
        stagedSchema != null ? stagedSchema : requireNonNull(schemas.findLatestSchema());
    Supplier<Promise<CachedPlan>> localPlan = () -> Promise.of(source.getPlan(scope, () -> schema));
    Supplier<Promise<CachedPlan>> confirmedPlan =
        stagedSchema != null
            ? localPlan
            : () ->
                services
                    .database()
                    .executeAutocommit(
                        settings, rows -> Promise.of(source.getPlan(scope, rows::getSchema)));
    return (named
            ? confirmedPlan.get()
            : Promise.start(localPlan).recover(_ -> confirmedPlan.get()))
        .map(
            cached ->
                new PreparedStatement(
                    new PreparedStatement.Definition(
                        named,
                        text,
                        properties,
                        new StatementDescription(
                            cached.plan().parameterTypes(),
                            cached.plan().copyFormat() == null && !declaresCursor
                                ? cached.columns()
                                : null),
                        declaresCursor ? PreparedStatement.Kind.OTHER : selectKind(cached.plan()),
                        cached.hasZonedLiteral() ? settings.timeZone() : null)));
  }

  private static PreparedStatement.Kind selectKind(Plan plan) {
    return switch (plan.command()) {
      case SELECT ->
          plan.hasSideEffects() || plan.changesSettings()
              ? PreparedStatement.Kind.QUERY_WITH_EFFECTS
              : PreparedStatement.Kind.PURE_QUERY;
      case SELECT_FOR_UPDATE -> PreparedStatement.Kind.QUERY_WITH_EFFECTS;
      default -> PreparedStatement.Kind.OTHER;
    };
  }
}
