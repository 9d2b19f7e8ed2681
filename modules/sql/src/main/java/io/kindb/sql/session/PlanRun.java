package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.BlockRequiredException;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.bind.OutputColumn;
import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.execution.CopyInput;
import io.kindb.sql.execution.ExecutionServices;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.Invocation;
import io.kindb.sql.execution.Limit;
import io.kindb.sql.execution.LockRows;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RoutineUse;
import io.kindb.sql.execution.RowSource;
import io.kindb.sql.execution.StatementExecution;
import io.kindb.sql.logical.Command;
import io.kindb.sql.plan.Plan;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.TableAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one planned statement, through all its attempts, and hands its rows to the session.
 *
 * <p>Invariant: the client never sees a row of an attempt that is retried, or of a write that does
 * not succeed. So rows are buffered until the statement has finished. Only a read whose result
 * outgrows the buffer gives up its retries, and streams: it pauses whenever the buffer is full. So
 * does a locking query at the row limit of its Execute.
 */
final class PlanRun implements StatementBody<Unit>, RowSource, CopyInput {
  static final long BUFFER_BYTES = 256 << 10;
  private static final long MAX_PAGE_BYTES = 2 << 20;

  /** Supplies the plan for an attempt's catalog version. */
  interface PlanResolver {
    ResolvedPlan resolvePlan(NameScope scope, Supplier<Schema> schemaSupplier);

    /** Returns how many rows the client has asked for, over all its requests. */
    default long getRequestedRowCount() {
      return Operator.NO_LIMIT;
    }

    /** Reports that the statement locks no row beyond {@link #getRequestedRowCount}. */
    default void recordLockingOnDemand() {}

    /** Reports new locks, which may be those of rows that the client has not yet asked for. */
    default void recordAdvanceLocks(long lastSavepointNumber) {}

    /** Completes when an attempt may run its plan. */
    default Promise<Unit> awaitExecute(RowAccess rows) {
      return Promise.done();
    }
  }

  record ResolvedPlan(CachedPlan cached, @Nullable Object[] parameters) {}

  private final ExecutionServices services;
  private final SessionState state;
  private final Interruption interruption;

  private final SessionCheckpoint checkpoint;
  private final Promise<StatementResult> result = new Promise<>();

  /** These retain a catalog, so they are dropped when the statement has finished. */
  private @Nullable PlanResolver resolver;

  private @Nullable CachedPlan cachedPlan;
  private ClientEncoding copyEncoding = ClientEncoding.UTF8;
  private boolean hasSideEffects;
  private boolean mayStopEarly;

  /**
   * Whether the reader gets the rows that precede a data exception before it gets the exception.
   */
  private boolean postponesErrors;

  private List<@Nullable Object[]> buffer = List.of();
  private long bufferedBytes;
  private long lastBatchBytes;
  private long rowCount;
  private @Nullable Promise<Unit> bufferDrained;
  private @Nullable Promise<Unit> bufferFilled;
  private Promise<Unit> finished = new Promise<>();

  PlanRun(
      ExecutionServices services,
      SessionState state,
      Interruption interruption,
      PlanResolver resolver) {
    this.services = services;
    this.state = state;
    this.interruption = interruption;
    this.resolver = resolver;
    checkpoint = new SessionCheckpoint(state);
  }

  /** Yields the result once the statement has finished or has begun to stream. */
  Promise<StatementResult> start() {
    return awaitResult(
        state
            .getBlock()
            .executeStatement(state.createStatementSettings(interruption.getCancellation()), this));
  }

  /** As {@link #start}, for a portal whose client may not ask for all rows. */
  Promise<StatementResult> startWithRowLimit() {
    mayStopEarly = true;
    return start();
  }

  /** Must follow the result of {@link #start}. */
  boolean hasSideEffects() {
    return hasSideEffects;
  }

  /** Returns the size of the rows that remain after the statement has released its own memory. */
  long getFinishedBytes() {
    return finished.isDone() ? bufferedBytes + lastBatchBytes : 0;
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  private PlanResolver getResolver() {
    if (resolver == null) {
      throw Interruption.createError("the end of its last attempt");
    }
    return resolver;
  }

  /** As {@link #start}, for a body that runs as part of {@code statement}. */
  Promise<StatementResult> awaitResult(Promise<Unit> statement) {
    finished = statement;
    finished.onComplete(
        (_, failure) -> {
          if (!(failure instanceof BlockRequiredException)) {
            state.getRoutines().sendNotices();
          }
          postponesErrors &=
              failure != null && Filter.isDataException(failure) && !buffer.isEmpty();
          if (failure != null && !result.isDone() && !postponesErrors) {
            // A client repeats the statement after 40001, and would then hold each lock twice.
            checkpoint.releaseAdvisoryLocks(
                /* includesSessionLevel= */ failure instanceof SqlException error
                    && error.getSqlState() == SqlState.SERIALIZATION_FAILURE);
            result.fail(failure);
          }
          // A derived promise retains its function, and so the last attempt.
          finished = failure == null ? Promise.done() : Promise.failed(failure);
          resolver = null;
          publishRows();
          cachedPlan = null;
        });
    return result;
  }

  @Override
  public TableAccess describeAccess(Schema schema) {
    return getResolver()
        .resolvePlan(state.getNameScope(), () -> schema)
        .cached
        .plan()
        .describeAccess();
  }

  @Override
  public Promise<Unit> run(RowAccess rows) {
    return runAttempt(rows, null);
  }

  @Override
  public Promise<Unit> runBackfill(RowAccess rows, ColumnBackfill backfill) {
    return runAttempt(rows, backfill);
  }

  private Promise<Unit> runAttempt(RowAccess rows, @Nullable ColumnBackfill backfill) {
    return getResolver()
        .awaitExecute(rows)
        .then(
            _ -> {
              checkpoint.beginAttempt();
              return runPlan(rows, backfill);
            });
  }

  /** Runs one attempt, for a caller that keeps the {@link SessionCheckpoint}. */
  Promise<Unit> runPlan(RowAccess rows, @Nullable ColumnBackfill backfill) {
    ResolvedPlan resolved = getResolver().resolvePlan(state.getNameScope(), rows::getSchema);
    Plan plan = resolved.cached.plan().selectVariant(resolved.parameters);
    Promise<Unit> begun = beginPlan(state, plan, rows);
    cachedPlan = resolved.cached;
    hasSideEffects = plan.hasSideEffects();
    buffer = new ArrayList<>();
    bufferedBytes = 0;
    rowCount = 0;
    var invocation =
        new Invocation(
            state,
            rows,
            backfill,
            resolved.parameters,
            interruption.getCancellation(),
            this,
            plan.routines() == null
                ? null
                : new RoutineCalls(state.getRoutines(), interruption.getCancellation(), plan));
    return plan.hasIrreversibleEffects() || plan.routines() != null
        ? begun.then(_ -> executePlan(plan, invocation))
        : executePlan(plan, invocation);
  }

  /**
   * Checks that the session may run {@code plan}, and tells the attempt what kind of statement it
   * is.
   */
  static Promise<Unit> beginPlan(SessionState state, Plan plan, RowAccess rows) {
    state.checkAccess(plan);
    if (plan.routines() == null) {
      rows.getReads().limitTables(plan.tables());
    }
    if (plan.command().isWrite()) {
      state.checkWritable(plan.command().getOperationName());
    } else if (!plan.hasSideEffects()) {
      rows.getReads().allowUncertainScans();
    }
    if (plan.needsBlock() && rows.findNestedStatements() == null) {
      throw new BlockRequiredException();
    }
    if (plan.updatesOrDeletes()) {
      rows.getReads().beginModification(plan.unlockedReads());
    }
    if (plan.hasIrreversibleEffects()) {
      return preventRetries(plan, rows);
    }
    return plan.routines() == null ? Promise.done() : prepareCalls(plan, plan.routines(), rows);
  }

  /** Keeps unrelated schema changes from ending a statement that spends long in its functions. */
  private static Promise<Unit> prepareCalls(Plan plan, RoutineUse use, RowAccess rows) {
    // A COPY cannot run again, and only a global snapshot outlasts its catalog version.
    if (plan.command() == Command.COPY_FROM && plan.unlockedReads().hasRelations()) {
      return rows.getReads().requireGlobalSnapshot();
    }
    // The first read or nested statement, which would confirm the version, may come late or never.
    boolean needsConfirmation =
        Set.of().equals(use.effects().tableIds())
            || use.effects().volatileAccess() != Routine.Access.NONE;
    return plan.tables().isEmpty() && needsConfirmation ? rows.confirmCatalog() : Promise.done();
  }

  /**
   * Removes the usual reasons for a retry, which would fail the statement after its first effect.
   */
  private static Promise<Unit> preventRetries(Plan plan, RowAccess rows) {
    if (plan.command().isWrite()) {
      rows.requireLocking();
    }
    return (plan.usesTables() ? rows.getReads().requireGlobalSnapshot() : Promise.done())
        .then(_ -> rows.confirmCatalog());
  }

  static StatementExecution createExecution(
      ExecutionServices services, Plan plan, Invocation invocation) {
    var execution = new StatementExecution(services, invocation, plan.slots());
    execution.setSoleReader(plan.soleReader());
    execution.setSubplans(plan.subplans());
    return execution;
  }

  private Promise<Unit> executePlan(Plan plan, Invocation invocation) {
    StatementExecution execution = createExecution(services, plan, invocation);
    boolean hasRowLimit =
        getResolver().getRequestedRowCount() != Operator.NO_LIMIT
            && !state.getBlock().isAutocommit()
            && plan.copyFormat() == null
            && !plan.needsBlock();
    postponesErrors =
        mayStopEarly
            && plan.command() == Command.SELECT
            && plan.copyFormat() == null
            && plan.routines() == null
            && !plan.hasSideEffects()
            && !plan.changesSettings();
    execution.setPostponesErrors(postponesErrors);
    LockRows locking = hasRowLimit ? LockRows.findOutermost(plan.root()) : null;
    execution.setLocksSubqueriesOnDemand(hasRowLimit && plan.canLockSubqueriesOnDemand());
    boolean callsOnDemand =
        getResolver().getRequestedRowCount() != Operator.NO_LIMIT && plan.hasEffectsByRow();
    if (callsOnDemand) {
      execution.getRootFrame().requireCallsOnDemand(plan.changesSettings());
    }
    boolean readsOnDemand = callsOnDemand || execution.locksSubqueriesOnDemand();
    if (locking != null || readsOnDemand) {
      getResolver().recordLockingOnDemand();
    } else if (plan.command() == Command.SELECT_FOR_UPDATE) {
      execution.setLockListener(
          () -> getResolver().recordAdvanceLocks(state.getBlock().getLastSavepointNumber()));
    }
    if (locking != null) {
      locking.recordPartialRead(execution.getRootFrame(), plan.root(), Operator.NO_LIMIT);
      execution.setDemand(
          locking, readsMore -> awaitDemand(plan, execution, invocation.rows(), readsMore));
    }
    Promise<Unit> read =
        Promise.start(() -> readRows(plan, execution, invocation.rows(), readsOnDemand));
    return (plan.routines() == null ? read : read.then(_ -> execution.finishWrites()))
        .andFinally(execution::close);
  }

  private Promise<Unit> readRows(
      Plan plan, StatementExecution execution, RowAccess rows, boolean readsOnDemand) {
    RowSource source = plan.root().open(execution.getRootFrame(), Operator.NO_LIMIT);
    return source.forEachBatch(
        batch ->
            readsOnDemand
                ? acceptBatchOnDemand(plan, execution, rows, batch)
                : acceptBatch(plan, execution, rows, batch));
  }

  private Promise<Unit> acceptBatchOnDemand(
      Plan plan, StatementExecution execution, RowAccess rows, List<@Nullable Object[]> batch) {
    return acceptBatch(plan, execution, rows, batch)
        .then(_ -> awaitDemand(plan, execution, rows, /* readsMore= */ true))
        .map(_ -> Unit.VALUE);
  }

  private Promise<Long> awaitDemand(
      Plan plan, StatementExecution execution, RowAccess rows, boolean readsMore) {
    long demandedCount = getResolver().getRequestedRowCount() - rowCount;
    if (demandedCount > 0) {
      return Promise.of(demandedCount);
    }
    return (readsMore ? rows.getReads().beginStreaming(plan.tables()) : Promise.done())
        .then(_ -> rows.getLocks().suspendLocking())
        .then(_ -> awaitDrainedBuffer(execution))
        .then(_ -> awaitDemand(plan, execution, rows, readsMore));
  }

  private Promise<Unit> acceptBatch(
      Plan plan, StatementExecution execution, RowAccess rows, List<@Nullable Object[]> batch) {
    rowCount += batch.size();
    if (plan.columns() == null) {
      return Promise.done();
    }
    buffer.addAll(batch);
    long batchBytes = HeapSizes.estimateBatchBytes(batch);
    bufferedBytes += batchBytes;
    ResultRowLimit.checkRows(
        services.loop().getMemoryBudget(), batch, batchBytes, plan.columns().size());
    if (plan.command().isWrite() || plan.needsBlock()) {
      batch.forEach(execution.getRootFrame()::reserveRow);
      checkRowValues(plan.columns(), batch);
      return Promise.done();
    }
    // The producer of the last batch holds its memory, however large it is.
    long maxBytes = bufferedBytes < BUFFER_BYTES ? BUFFER_BYTES : getMaxBufferedBytes(plan);
    execution.getRootFrame().holdBatch(this, null, Math.min(bufferedBytes, maxBytes));
    if (bufferedBytes < maxBytes) {
      return Promise.done();
    }
    return result.isDone()
        ? awaitDrainedBuffer(execution)
        : rows.getReads().beginStreaming(plan.tables()).then(_ -> awaitDrainedBuffer(execution));
  }

  /**
   * Streaming pins the snapshot in every partition, which takes longer than reading one page of
   * results.
   */
  private long getMaxBufferedBytes(Plan plan) {
    return plan.root() instanceof Limit
            && !result.isDone()
            && getResolver().getRequestedRowCount() == Operator.NO_LIMIT
        ? Math.clamp(
            services.loop().getMemoryBudget().getLimitBytes(MemoryUse.SCANS) / 128,
            BUFFER_BYTES,
            MAX_PAGE_BYTES)
        : BUFFER_BYTES;
  }

  /**
   * The text of a row value or a numeric array can fail, and it must not do so after the write has
   * committed.
   */
  private void checkRowValues(List<OutputColumn> columns, List<@Nullable Object[]> batch) {
    OutputStyle style = state.getOutputStyle();
    for (int index = 0; index < columns.size(); index++) {
      SqlType type = columns.get(index).type();
      if (!style.encoding().isUtf8()
          || type.getScalarType().isRow()
          || (type.isArray() && type.getElementType() == SqlType.NUMERIC)) {
        for (@Nullable Object[] row : batch) {
          if (row[index] != null) {
            style.encoding().encode(style.formatValue(type, row[index]));
          }
        }
      }
    }
  }

  private Promise<Unit> awaitDrainedBuffer(StatementExecution execution) {
    // Outside a block, only a cursor WITH HOLD lets the session continue while it is paused.
    if (!result.isDone() && state.getBlock().isAutocommit()) {
      execution.setInputs(state.copyInputs(state));
    }
    execution.getRootFrame().throwIfCancelled();
    CachedPlan paused = requireNonNull(cachedPlan);
    execution.getRootFrame().holdBatch(paused, null, paused.constantBytes());
    Promise<Unit> drained = interruption.createWait();
    state.countPausedStatement(execution.getReservedBytes(), drained);
    bufferDrained = drained;
    publishRows();
    return drained;
  }

  private void publishRows() {
    if (!result.isDone()) {
      CachedPlan published = requireNonNull(cachedPlan);
      Plan plan = published.plan();
      Command command = plan.command();
      boolean countsSentRows = plan.columns() != null;
      result.complete(
          new StatementResult(
              published.columns(),
              plan.copyFormat(),
              this,
              sentRowCount -> command.formatTag(countsSentRows ? sentRowCount : rowCount)));
    } else if (bufferFilled != null) {
      bufferFilled.complete(Unit.VALUE);
    }
  }

  @Override
  public Promise<List<@Nullable Object[]>> readBatch() {
    if (finished.isDone()) {
      return postponesErrors && !buffer.isEmpty()
          ? Promise.of(takeLastRows())
          : finished.map(_ -> takeLastRows());
    }
    Promise<Unit> drained = bufferDrained;
    if (drained != null && !buffer.isEmpty()) {
      return Promise.of(takeBuffer());
    }
    var filled = new Promise<Unit>();
    bufferFilled = filled;
    bufferDrained = null;
    if (drained != null) {
      buffer = new ArrayList<>();
      // A later turn bounds the stack, which would otherwise grow with each buffer.
      services.loop().executeNextIteration(() -> drained.complete(Unit.VALUE));
    }
    return filled.then(_ -> readBatch());
  }

  /** The statement's own memory is released, and its rows count until the client has them all. */
  private List<@Nullable Object[]> takeLastRows() {
    long unsentBytes = bufferedBytes;
    List<@Nullable Object[]> rows = takeBuffer();
    lastBatchBytes = 0;
    if (unsentBytes > MemoryReservation.UNRESERVED_BYTES) {
      state.getResultMemory().updateSize(unsentBytes);
    }
    lastBatchBytes = unsentBytes;
    return rows;
  }

  private List<@Nullable Object[]> takeBuffer() {
    List<@Nullable Object[]> taken = buffer;
    buffer = List.of();
    bufferedBytes = 0;
    return taken;
  }

  @Override
  public void beginCopyIn(int columnCount, CopyFormat format) {
    copyEncoding = format.resolveEncoding(state.getOutputStyle().encoding());
    state.getClient().beginCopyIn(columnCount, format.binary());
  }

  @Override
  public Promise<byte[]> readCopyData() {
    Promise<byte[]> chunk = interruption.createWait();
    state.getClient().readCopyData().forwardTo(chunk);
    return chunk.map(copyEncoding::convertToUtf8);
  }
}
