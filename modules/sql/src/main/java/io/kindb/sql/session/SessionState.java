package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.Grant;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Role;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.activity.SessionActivity;
import io.kindb.sql.activity.SessionStatus;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.ddl.SqlRowEvaluator;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.execution.SessionContext;
import io.kindb.sql.execution.SessionEvaluation;
import io.kindb.sql.execution.SessionInputs;
import io.kindb.sql.execution.SessionLocks;
import io.kindb.sql.execution.SessionSequences;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.logical.Command;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.role.DatabaseAccess;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.OutputStyle;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.Database;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.StatementSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state that a session's statements share: its client, settings and transaction. */
final class SessionState implements SessionContext {
  private final SqlEngine engine;
  private @Nullable RowEvaluator rowEvaluator;
  private final boolean isReplicationConnection;
  private final SessionClient client;
  private final SchemaRegistry schemas;
  private final String userName;
  private final DatabaseEntry databaseEntry;
  private final SessionRole role;
  private final int processId;
  private final SessionDirectory directory;
  private final ConnectionAccount account;
  private final SessionMemory memory;
  private final OperationMemory operationMemory;
  private final ResultMemory resultMemory;
  private final SessionSettings settings;
  private final SessionBlock block;
  private final SessionLocks advisoryLocks;
  private final long sessionStartMicros;
  private final SessionActivity activity;
  private final SessionSequences sequenceValues = new SessionSequences();

  private final SessionCursors cursors = new SessionCursors();
  private final SessionRoutines routines;
  private NameScope nameScope = NameScope.DEFAULT;

  /** The value of {@code search_path} that {@link #nameScope} was computed from. */
  private @Nullable String parsedSearchPath;

  private long transactionStartMicros;
  private long statementStartMicros;
  private long pausedStatementBytes;
  private @Nullable ReplicationCommands replication;
  private boolean closed;

  SessionState(
      SqlEngine engine,
      int processId,
      int roleId,
      DatabaseEntry databaseEntry,
      Map<String, String> startupParameters,
      SessionClient client) {
    this.databaseEntry = databaseEntry;
    this.processId = processId;
    this.client = client;
    this.engine = engine;
    routines = new SessionRoutines(engine, this);
    var parameters = new LinkedHashMap<>(startupParameters);
    isReplicationConnection = parameters.remove(SessionFactory.REPLICATION_PARAMETER) != null;
    directory = engine.getDirectory();
    schemas = engine.getSchemas();
    sessionStartMicros = engine.getServices().wallClockMicros().getAsLong();
    activity =
        new SessionActivity(
            engine.getMonitor(), processId, roleId, databaseEntry, sessionStartMicros);
    role = new SessionRole(schemas, roleId);
    userName = startupParameters.getOrDefault("user", "kindb");
    Database database = engine.getServices().database();
    account = engine.getServices().loop().createConnectionAccount();
    memory = new SessionMemory(account);
    operationMemory = new OperationMemory(account);
    resultMemory = new ResultMemory(account);
    resultMemory.addHolder(cursors::measureRetainedBytes);
    Settings initial =
        SessionSettings.parseStartupParameters(
            role.applySettings(engine.getClusterDefaults())
                .withValue(Setting.SESSION_AUTHORIZATION.getSqlName(), userName),
            parameters);
    for (Setting setting : List.of(Setting.ROLE, Setting.SESSION_AUTHORIZATION)) {
      checkOwnRole(setting.getSqlName(), initial.getValue(setting));
    }
    settings = new SessionSettings(initial, this::reportParameter, memory);
    advisoryLocks = new SessionLocks(database, processId, account);
    block = new SessionBlock(database, role, settings, memory, advisoryLocks);
  }

  /** Returns the client, or throws if the session is closed. */
  SessionClient getClient() {
    if (closed) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the session is closed");
    }
    return client;
  }

  SessionSettings getSettings() {
    return settings;
  }

  @Override
  public ConnectionAccount getAccount() {
    return account;
  }

  OperationMemory getOperationMemory() {
    return operationMemory;
  }

  SessionMemory getMemory() {
    return memory;
  }

  ResultMemory getResultMemory() {
    return resultMemory;
  }

  SessionCursors getCursors() {
    return cursors;
  }

  @Override
  public List<Statement.DeclareCursor> listCursors() {
    return cursors.listDeclarations();
  }

  SessionRoutines getRoutines() {
    return routines;
  }

  SessionBlock getBlock() {
    return block;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  boolean isReplicationConnection() {
    return isReplicationConnection;
  }

  @Override
  public ReplicationCommands getReplication() {
    if (replication == null) {
      replication =
          new ReplicationCommands(
              engine, this, new ReplicationSlot.Owner(processId, sessionStartMicros));
    }
    return replication;
  }

  void closeReplication() {
    if (replication != null) {
      replication.close();
    }
  }

  long getReservedBytes() {
    return block.getReservedBytes()
        + pausedStatementBytes
        + resultMemory.getReservedBytes()
        + operationMemory.getTreeBytes();
  }

  /** Counts the memory of a statement that waits for the client, until {@code resumption}. */
  void countPausedStatement(long reservedBytes, Promise<?> resumption) {
    pausedStatementBytes += reservedBytes;
    resumption.onComplete((_, _) -> pausedStatementBytes -= reservedBytes);
  }

  void startStatement(long wallClockMicros) {
    statementStartMicros = wallClockMicros;
    if (block.isAutocommit()) {
      transactionStartMicros = wallClockMicros;
    }
  }

  /** Follows {@link #startStatement} in an operation that executes {@code sql}. */
  void startQuery(String sql) {
    activity.startQuery(sql, statementStartMicros);
  }

  @Override
  public SessionInputs copyInputs(SessionInputs times) {
    Settings current = settings.getCurrent();
    return new FixedInputs(
        this,
        getOutputStyle(),
        times.getTransactionStartMicros(),
        times.getStatementStartMicros(),
        getNameScope(),
        name -> findSetting(name, current));
  }

  @Override
  public SessionActivity getActivity() {
    return activity;
  }

  SessionStatus describeSession(
      int nodeId, boolean active, List<Integer> blockerProcessIds, boolean includesLocks) {
    String idleState =
        switch (block.getStatus()) {
          case IDLE -> "idle";
          case IN_BLOCK -> "idle in transaction";
          case FAILED -> "idle in transaction (aborted)";
        };
    return new SessionStatus(
        processId,
        nodeId,
        role.getId(),
        userName,
        databaseEntry,
        SessionActivity.truncateQuery(settings.getCurrent().getValue(Setting.APPLICATION_NAME)),
        client.findHost(),
        sessionStartMicros,
        active || block.getStatus() == TransactionStatus.IN_BLOCK ? transactionStartMicros : null,
        activity.findQueryStartMicros(),
        activity.getStateChangeMicros(),
        active ? "active" : idleState,
        activity.getQuery(),
        blockerProcessIds,
        includesLocks ? advisoryLocks.describeLocks() : List.of());
  }

  StatementSettings createStatementSettings(Cancellation cancellation) {
    return createStatementSettings(cancellation, getLockSettings());
  }

  StatementSettings createStatementSettings(Cancellation cancellation, LockSettings lockSettings) {
    Settings current = settings.getCurrent();
    return new StatementSettings(
        current.getCascadeWaitMillis(),
        current.getMinCatalogVersion(),
        lockSettings,
        advisoryLocks,
        getTimeZone(),
        cancellation,
        notice -> sendNotice(SessionClient.Severity.NOTICE, notice),
        account,
        role.getId(),
        getRowEvaluator(),
        activity.getWaits());
  }

  private RowEvaluator getRowEvaluator() {
    if (rowEvaluator == null) {
      rowEvaluator =
          new SqlRowEvaluator(
              engine.getPlanner().getFunctions(),
              engine.getServices().wallClockMicros(),
              createEvaluationContext());
    }
    return rowEvaluator;
  }

  /** Returns a context with the session's current times, settings and catalog. */
  EvaluationContext createEvaluationContext() {
    return new SessionEvaluation(engine.getServices(), this) {
      @Override
      public Catalog getCatalog() {
        Schema staged = block.findStagedSchema();
        return (staged != null ? staged : requireNonNull(engine.getSchemas().findLatestSchema()))
            .getCatalog(getNameScope().databaseId());
      }
    };
  }

  void sendNotice(SessionClient.Severity severity, SqlException notice) {
    String threshold = settings.getCurrent().getValue(Setting.CLIENT_MIN_MESSAGES);
    boolean suppressed =
        threshold.equals("error")
            || (threshold.equals("warning") && severity == SessionClient.Severity.NOTICE);
    if (!closed && !suppressed) {
      client.sendNotice(severity, notice);
    }
  }

  private void reportParameter(String name, String value) {
    if (!closed) {
      client.reportParameter(name, value);
    }
  }

  @Override
  public @Nullable String findSetting(String name) {
    return findSetting(name, settings.getCurrent());
  }

  private @Nullable String findSetting(String name, Settings current) {
    return switch (Setting.findByName(name)) {
      case CATALOG_VERSION -> Long.toString(schemas.getLatestVersion());
      case IS_SUPERUSER ->
          role.getPrivileges().hasPrivilege(Role.Privilege.SUPERUSER) ? "on" : "off";

      case TRANSACTION_ISOLATION -> block.getIsolation();
      case TRANSACTION_READ_ONLY -> block.getReadOnly();
      case null, default -> current.findValue(name);
    };
  }

  @Override
  public void changeSetting(String name, @Nullable String text, boolean local) {
    String value = text != null ? text : settings.getResetValue(name);
    switch (Setting.findByName(name)) {
      case TRANSACTION_ISOLATION ->
          block.setIsolation(Setting.TRANSACTION_ISOLATION.normalizeValue(value), text == null);
      case TRANSACTION_READ_ONLY ->
          block.setReadOnly(Setting.TRANSACTION_READ_ONLY.normalizeValue(value), text == null);
      case ROLE, SESSION_AUTHORIZATION -> {
        checkOwnRole(name, value);
        settings.changeValue(name, value, local);
      }
      case null, default -> settings.changeValue(name, value, local);
    }
  }

  /**
   * A session keeps the role with which it logged in, so the setting {@code name} can name no
   * other.
   */
  private void checkOwnRole(String name, String roleName) {
    if (!roleName.equals(userName)
        && !(Setting.findByName(name) == Setting.ROLE && roleName.equalsIgnoreCase("none"))) {
      role.getPrivileges().checkPrivilege(Role.Privilege.OWN_SCHEMA, "SET " + name);
      throw SqlException.createUnsupported(
              "%s = '%s' in a session of \"%s\"".formatted(name, roleName, userName))
          .withField(SqlException.Field.HINT, "Connect as that role.");
    }
  }

  /** Throws unless the transaction may write and no lock of the database forbids it. */
  void checkWritable(String operation) {
    checkReadWriteMode(operation);
    getAccess().checkWrite();
  }

  private DatabaseAccess getAccess() {
    return role.getAccess(databaseEntry.id(), settings.getCurrent().findLockToken());
  }

  /** The default of a column needs no privilege on the sequence that its column owns. */
  @Override
  public void checkSequenceWrite(Sequence sequence, Catalog catalog, boolean isNextValue) {
    String operation = isNextValue ? "nextval()" : "setval()";
    checkWritable(operation);
    role.checkDataPrivileges(
        privileges -> checkSequenceGrants(privileges, sequence, catalog, isNextValue, operation));
  }

  private static void checkSequenceGrants(
      Privileges privileges,
      Sequence sequence,
      Catalog catalog,
      boolean isNextValue,
      String operation) {
    if (privileges.hasPrivilege(Role.Privilege.WRITE_DATA)
        || privileges.hasGrant(
            new Grant(sequence.namespace(), sequence.name(), Grant.Kind.UPDATE), catalog)) {
      return;
    }
    TableColumn owner = TableColumn.findOwner(catalog, sequence.id());
    if (!isNextValue
        || !(privileges.hasGrant(
                new Grant(sequence.namespace(), sequence.name(), Grant.Kind.USAGE), catalog)
            || (owner != null
                && privileges.hasGrant(Grant.of(owner.table(), Grant.Kind.INSERT), catalog)))) {
      privileges.checkPrivilege(Role.Privilege.WRITE_DATA, operation);
    }
  }

  /** See {@link Privileges#hideRowValues}. */
  void hideRowValues(@Nullable RuntimeException failure) {
    if (failure instanceof SqlException error && role.getId() != Privileges.ADMINISTRATOR_ID) {
      role.getPrivileges().hideRowValues(error, databaseEntry.id());
    }
  }

  /**
   * Throws 42501 if the session's role has been dropped, or lacks a privilege, and the error of a
   * {@link DatabaseLock} that covers a table of {@code plan}. See also {@link CommittingElements}.
   */
  void checkAccess(Plan plan) {
    CommittingElements.checkPlan(plan);
    getAccess().checkTables(plan.tables(), plan.command().isWrite());
    role.checkDataPrivileges(privileges -> checkPlanGrants(privileges, plan));
  }

  private void checkPlanGrants(Privileges privileges, Plan plan) {
    if (privileges.hasGrants(databaseEntry.id())) {
      for (Grant grant : plan.requiredGrants()) {
        privileges.checkGrant(grant, requireNonNull(plan.schema()).getCatalog());
      }
      return;
    }
    privileges.checkDatabaseAccess(getDatabaseName(), !plan.tables().isEmpty());
    if (plan.command().isWrite() || plan.command() == Command.EXPLAIN_WRITE_PLAN) {
      if (plan.command().isWrite()) {
        checkReadWriteMode(plan.command().getOperationName());
      }
      privileges.checkPrivilege(Role.Privilege.WRITE_DATA, plan.command().getOperationName());
    }
  }

  /** Throws 25006 in a read-only transaction. */
  void checkReadWriteMode(String operation) {
    if (block.getReadOnly().equals("on")) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + operation + " in a read-only transaction");
    }
  }

  /** See {@link DeferredRoleChanges#stageStatements}. */
  Promise<Unit> stageRoleChanges(Interruption interruption) {
    return block.getDeferredRoleChanges().stageStatements(engine, this, interruption);
  }

  SessionRole getRole() {
    return role;
  }

  @Override
  public int getRoleId() {
    return role.getId();
  }

  @Override
  public boolean isInDefinerCall() {
    return role.isInDefinerCall();
  }

  @Override
  public Catalog getRoleCatalog() {
    return role.getCatalog();
  }

  @Override
  public OutputStyle getOutputStyle() {
    return settings.getCurrent().getOutputStyle();
  }

  @Override
  public long getTransactionStartMicros() {
    return transactionStartMicros;
  }

  @Override
  public long getStatementStartMicros() {
    return statementStartMicros;
  }

  @Override
  public String getUserName() {
    return userName;
  }

  @Override
  public String getDatabaseName() {
    return databaseEntry.name();
  }

  @Override
  public NameScope getNameScope() {
    String searchPath = settings.getCurrent().getSearchPath();
    if (!searchPath.equals(parsedSearchPath)) {
      var scope = new NameScope(databaseEntry.id(), SettingParsers.parseSearchPath(searchPath));
      nameScope = scope.equals(NameScope.DEFAULT) ? NameScope.DEFAULT : scope;
      parsedSearchPath = searchPath;
    }
    return nameScope;
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  @Override
  public Promise<Boolean> signalSession(int targetProcessId, boolean terminates) {
    if (role.isInDefinerCall()) {
      throw Privileges.createDefinerError("the privilege to signal a session");
    }
    return directory
        .sendSignal(new SessionDirectory.Signal(targetProcessId, terminates, null, role.getId()))
        .handle(
            delivered ->
                delivered
                    ? Promise.of(true)
                    : warnOfUndeliveredSignal("PID " + targetProcessId + " is not a session"),
            failure ->
                failure instanceof SqlException
                    ? Promise.failed(failure)
                    : warnOfUndeliveredSignal(
                        "could not send signal to process %d: %s"
                            .formatted(targetProcessId, failure.getMessage())));
  }

  @Override
  public Promise<List<Integer>> listBlockers(int targetProcessId) {
    return directory.fetchBlockers(targetProcessId).map(SessionDirectory.Blockers::processIds);
  }

  private Promise<Boolean> warnOfUndeliveredSignal(String message) {
    sendWarning(new SqlException(SqlState.WARNING, message));
    return Promise.of(false);
  }

  @Override
  public void sendWarning(SqlException warning) {
    sendNotice(SessionClient.Severity.WARNING, warning);
  }

  @Override
  public void sendNotice(String message) {
    sendNotice(
        SessionClient.Severity.NOTICE, new SqlException(SqlState.SUCCESSFUL_COMPLETION, message));
  }

  @Override
  public SessionSequences getSequenceValues() {
    return sequenceValues;
  }

  @Override
  public SessionLocks getAdvisoryLocks() {
    return advisoryLocks;
  }

  @Override
  public LockSettings getLockSettings() {
    Settings current = settings.getCurrent();
    return new LockSettings(
        processId, current.getLockTimeoutMillis(), current.getDeadlockTimeoutMillis());
  }
}
