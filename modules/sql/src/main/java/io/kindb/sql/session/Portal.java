package io.kindb.sql.session;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RowSource;
import io.kindb.transaction.RowAccess;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A prepared statement with its parameter values and, once it has started, its result. */
final class Portal implements PlanRun.PlanResolver {
  private static final @Nullable Object[] NO_PARAMETERS = {};

  private final String name;
  private final PreparedStatement statement;

  private final short[] resultFormats;

  /**
   * Replaces the current scope of the session, so that a later SET redirects no bound statement.
   */
  private final NameScope bindScope;

  private final Interruption interruption = new Interruption();
  private @Nullable Promise<ResultSender> sender;

  /** The statement's inputs, which are dropped when it has ended. */
  private @Nullable Object[] parameters;

  private @Nullable CachedStatement source;
  private long parameterBytes;
  private long closedStatementBytes;

  /** The size of the tree and the plan, once they outlive the operation that started them. */
  private long plannedBytes;

  /** Not null while the statement has started, but may only take its snapshot. */
  private @Nullable Promise<Unit> snapshotTaken;

  private @Nullable Promise<Unit> executeReceived;

  /** Not null while the statement has rows that were not sent. */
  private @Nullable HoldableRows unsentRows;

  private boolean runnable = true;
  private boolean locksOnDemand;
  private long requestedRowCount;

  /** The number of the last savepoint when unsent rows were locked. */
  private long executeSavepointNumber;

  /** The number of the session's last savepoint when the portal was bound or, later, started. */
  private long savepointNumber;

  Portal(
      String name,
      PreparedStatement statement,
      @Nullable Object[] parameters,
      short[] resultFormats,
      NameScope bindScope) {
    this.name = name;
    this.bindScope = bindScope;
    this.statement = statement;
    this.parameters = parameters;
    parameterBytes = HeapSizes.estimateRowBytes(parameters);
    this.resultFormats = resultFormats;
  }

  String getName() {
    return name;
  }

  PortalDescription describe() {
    return new PortalDescription(statement.getDescription().columns(), resultFormats);
  }

  PreparedStatement getStatement() {
    return statement;
  }

  /**
   * Takes over the size of {@code closed}, which the session no longer counts, if this portal
   * retains it.
   */
  void recordClosedStatement(PreparedStatement closed) {
    if (closed.equals(statement)) {
      closedStatementBytes = closed.estimateBytes();
    }
  }

  void setSource(CachedStatement source) {
    this.source = source;
  }

  /** Returns the portal's part of its session's {@link ResultMemory}. */
  long measureRetainedBytes() {
    if (plannedBytes == 0 && source != null && runnable) {
      plannedBytes = StatementCache.estimatePlannedBytes(getReportedText());
    }
    return name.length()
        + closedStatementBytes
        + parameterBytes
        + plannedBytes
        + (unsentRows == null ? 0 : unsentRows.measureUnreservedBytes());
  }

  Interruption getInterruption() {
    return interruption;
  }

  long getSavepointNumber() {
    return savepointNumber;
  }

  void setSavepointNumber(long savepointNumber) {
    this.savepointNumber = savepointNumber;
  }

  boolean isUnstartedQuery() {
    return sender == null && statement.getKind() != PreparedStatement.Kind.OTHER;
  }

  /** Returns false after a failure, and after the end of a statement that returns no rows. */
  boolean isRunnable() {
    return runnable;
  }

  /** Starts a query before its Execute. Completes when it has taken its snapshot. */
  Promise<Unit> startQuery(Supplier<Promise<ResultSender>> starter) {
    var started = new Promise<Unit>();
    if (statement.getKind() == PreparedStatement.Kind.QUERY_WITH_EFFECTS) {
      snapshotTaken = started;
    }
    startOnce(starter).map(_ -> Unit.VALUE).forwardTo(started);
    return started;
  }

  @Override
  public long getRequestedRowCount() {
    return statement.getKind() == PreparedStatement.Kind.QUERY_WITH_EFFECTS
        ? requestedRowCount
        : Operator.NO_LIMIT;
  }

  @Override
  public void recordLockingOnDemand() {
    locksOnDemand = true;
  }

  @Override
  public void recordAdvanceLocks(long lastSavepointNumber) {
    executeSavepointNumber = lastSavepointNumber;
  }

  /** Fails the next Execute if the rollback to a savepoint has unlocked unsent rows. */
  void recordRollback(long rolledBackSavepointNumber) {
    if (unsentRows != null && executeSavepointNumber >= rolledBackSavepointNumber) {
      close();
      sender =
          Promise.failed(
              SqlException.createUnsupported(
                  "resuming a portal whose unsent rows were locked in a rolled-back savepoint"));
    }
  }

  @Override
  public Promise<Unit> awaitExecute(RowAccess rows) {
    Promise<Unit> taken = snapshotTaken;
    if (taken == null) {
      return Promise.done();
    }
    return rows.getReads()
        .pinSnapshot(resolvePlan(bindScope, rows::getSchema).cached().plan().tables())
        .then(
            unit -> {
              Promise<Unit> received = interruption.createWait();
              executeReceived = received;
              taken.complete(unit);
              return received;
            });
  }

  /** Runs the statement with {@code starter}, on the first call. Later calls share its outcome. */
  private Promise<ResultSender> startOnce(Supplier<Promise<ResultSender>> starter) {
    if (sender == null) {
      sender =
          Promise.start(starter)
              .map(
                  started -> {
                    unsentRows = started.getSource();
                    return started;
                  });
    }
    return sender;
  }

  /** Sends up to {@code rowLimit} rows. Yields true if rows may remain. */
  Promise<Boolean> sendRows(int rowLimit, Supplier<Promise<ResultSender>> starter) {
    runnable = false;
    requestRows(rowLimit == 0 ? Operator.NO_LIMIT : rowLimit);
    return startOnce(starter)
        .then(
            started ->
                started.sendRows(rowLimit).map(rowsRemain -> finishStep(started, rowsRemain)));
  }

  /** Returns whether no Execute has asked for all rows so far. */
  boolean mayStopEarly() {
    return requestedRowCount != Operator.NO_LIMIT;
  }

  /** Returns the rows that {@code fetch} selects. Reading them moves the portal. */
  RowSource fetchRows(SessionStatement.Fetch fetch, Interruption caller) {
    Promise<ResultSender> started = sender;
    if (started == null
        || !runnable
        || describe().columns() == null
        || fetch.direction() != SessionStatement.Fetch.Direction.FORWARD
        || fetch.count() <= 0) {
      throw SqlException.createUnsupported("a FETCH from a portal, other than of its next rows,");
    }
    requestRows(fetch.count());
    long[] remainingCount = {fetch.count()};
    return () ->
        interruption
            .cancelWith(caller, started.then(rows -> rows.takeRows(remainingCount[0])))
            .map(
                rows -> {
                  remainingCount[0] -= rows.size();
                  return rows;
                });
  }

  private void requestRows(long rowCount) {
    requestedRowCount += Math.min(rowCount, Operator.NO_LIMIT - requestedRowCount);
    snapshotTaken = null;
    if (executeReceived != null) {
      executeReceived.complete(Unit.VALUE);
    }
  }

  private boolean finishStep(ResultSender started, boolean rowsRemain) {

    runnable = statement.getDescription().columns() != null;
    if (!rowsRemain) {
      releaseRows();
      started.completeCommand();
    }
    return rowsRemain;
  }

  String getReportedText() {
    return statement.getDefinition().text().sql();
  }

  /** Stops the statement if it is still producing rows, or waits for its Execute. */
  void close() {
    if (unsentRows != null || snapshotTaken != null) {
      interruption.cancel("closing its portal");
    }
    releaseRows();
  }

  /**
   * Reads the unsent rows into memory, except those that a later Execute locks. Unless {@code
   * caller} is cancelled, a failure stays in the portal until its next Execute, which may never
   * come.
   */
  Promise<Unit> holdRows(ConnectionAccount account, Interruption caller) {
    if (unsentRows == null || locksOnDemand) {
      return Promise.done();
    }
    requestedRowCount = Operator.NO_LIMIT;
    return interruption
        .cancelWith(caller, unsentRows.holdRows(account))
        .recover(
            failure -> {
              close();
              sender = Promise.failed(failure);
              caller.getCancellation().throwIfCancelled();
              return Promise.done();
            });
  }

  /** Reads the unsent rows into memory, as part of the running Execute. */
  Promise<Unit> bufferUnsentRows(ConnectionAccount account) {
    return unsentRows == null ? Promise.done() : unsentRows.holdRows(account);
  }

  private void releaseRows() {
    parameters = NO_PARAMETERS;
    source = null;
    parameterBytes = 0;
    plannedBytes = 0;
    if (unsentRows != null) {
      unsentRows.close();
      unsentRows = null;
    }
  }

  @Override
  public PlanRun.ResolvedPlan resolvePlan(NameScope scope, Supplier<Schema> schemaSupplier) {
    if (source == null) {
      throw Interruption.createError("closing its portal");
    }
    return statement.resolvePlan(source, bindScope, schemaSupplier, parameters);
  }
}
