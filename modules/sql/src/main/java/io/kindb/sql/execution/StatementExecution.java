package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.CandidateCache;
import io.kindb.sql.expression.LongCall;
import io.kindb.sql.spill.SpillFile;
import io.kindb.transaction.BulkInsert;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of a plan: the state that all its frames share. A retry starts a new one. */
public final class StatementExecution {
  /** The work, in characters, after which a statement lets other work on the event loop run. */
  public static final int WORK_PER_ITERATION = 1 << 22;

  private static final int WORK_PER_ROW = WORK_PER_ITERATION / 2048;

  private final ExecutionServices services;
  private final Invocation invocation;
  private final List<Slot> slots;
  private List<Operator> subplans = List.of();
  private final Frame rootFrame;
  private SessionInputs inputs;
  private @Nullable Boolean readsOwnSequenceValues;
  private @Nullable IdentityHashMap<Object, Promise<?>> sharedResults;
  private @Nullable SpillFile spillFile;
  private @Nullable MemoryAccount sortMemory;
  private @Nullable MemoryAccount scanMemory;
  private @Nullable MemoryAccount catalogRowMemory;
  private @Nullable MemoryAccount expressionMemory;
  private @Nullable CandidateCache candidateCache;
  private @Nullable BulkInsert bulkInsert;
  private Promise<Unit> exclusiveCall = Promise.done();
  private boolean hasConcurrentRows;
  private @Nullable OperatorProfile profile;
  private @Nullable LockRows demandedOperator;
  private @Nullable RowDemand demand;
  private @Nullable LockRows soleReader;
  private boolean locksSubqueriesOnDemand;
  private boolean hasCombinedWrites;
  private boolean postponesErrors;
  private Runnable lockListener = () -> {};
  private long iterationWork;
  private @Nullable Promise<Unit> nextIteration;
  private @Nullable StatementRoutines routines;
  private boolean closed;

  public StatementExecution(ExecutionServices services, Invocation invocation, List<Slot> slots) {
    this.services = services;
    this.invocation = invocation;
    this.slots = slots;
    inputs = invocation.session();
    rootFrame = new Frame(this, Frame.EMPTY_ROW, 0);
  }

  public Frame getRootFrame() {
    return rootFrame;
  }

  /** Detaches the remaining evaluations from the session's current times and settings. */
  public void setInputs(SessionInputs inputs) {
    this.inputs = inputs;
  }

  Schema getCatalogSchema() {
    checkRunning();
    return invocation.rows().getSchema();
  }

  /** Makes {@code operator} lock no more rows than {@code demand} allows. */
  public void setDemand(LockRows operator, RowDemand demand) {
    demandedOperator = operator;
    this.demand = demand;
  }

  /** Takes the result of {@link LockRows#findSoleReader} for the statement's root. */
  public void setSoleReader(@Nullable LockRows soleReader) {
    this.soleReader = soleReader;
  }

  @SuppressWarnings("ReferenceEquality") // Equal operators at two positions of a plan are distinct.
  boolean isInputOfSoleReader(Operator input) {
    return soleReader != null && soleReader.input() == input;
  }

  /** {@code lockListener} runs whenever a locking clause requests locks. */
  public void setLockListener(Runnable lockListener) {
    this.lockListener = lockListener;
  }

  void recordLockRequest() {
    lockListener.run();
  }

  /** Makes a locking subquery run only for a row that is read. */
  public void setLocksSubqueriesOnDemand(boolean locksSubqueriesOnDemand) {
    this.locksSubqueriesOnDemand = locksSubqueriesOnDemand;
  }

  /**
   * Makes filters and projections yield the rows before one that raises a data exception. They then
   * evaluate some rows twice, so the plan must have no effects.
   */
  public void setPostponesErrors(boolean postponesErrors) {
    this.postponesErrors = postponesErrors;
  }

  boolean postponesErrors() {
    return postponesErrors;
  }

  public boolean locksSubqueriesOnDemand() {
    return locksSubqueriesOnDemand;
  }

  @SuppressWarnings("ReferenceEquality") // Equal operators at two positions of a plan are distinct.
  @Nullable RowDemand findDemand(LockRows operator) {
    return operator == demandedOperator ? demand : null;
  }

  void recordCombinedWrites() {
    hasCombinedWrites = true;
  }

  /**
   * Returns whether a subquery or another part of the statement may read rows beside an operator's
   * input.
   */
  boolean hasOtherReaders() {
    return hasCombinedWrites || !slots.isEmpty();
  }

  /**
   * Returns whether an earlier part of a {@link CombinedWrites} has updated or deleted {@code row}.
   */
  boolean isWrittenByOtherPart(Row row) {
    return hasCombinedWrites && invocation.rows().getWrites().isWrittenByStatement(row);
  }

  SessionInputs getInputs() {
    return inputs;
  }

  public long getReservedBytes() {
    return (sortMemory == null ? 0 : sortMemory.getSizeBytes())
        + (scanMemory == null ? 0 : scanMemory.getSizeBytes());
  }

  /** Releases all memory. Work that is still in progress fails at its next step. */
  public void close() {
    closed = true;
    if (spillFile != null) {
      spillFile.deleteFile();
      spillFile = null;
    }
    closeAccount(sortMemory);
    closeAccount(scanMemory);
    closeAccount(catalogRowMemory);
    closeAccount(expressionMemory);
    if (bulkInsert != null) {
      bulkInsert.close();
    }
  }

  /** Closes {@code insert} when the statement has ended. */
  void setBulkInsert(BulkInsert insert) {
    bulkInsert = insert;
    if (closed) {
      insert.close();
    }
  }

  private static void closeAccount(@Nullable MemoryAccount account) {
    if (account != null) {
      account.close();
    }
  }

  StatementRoutines getRoutines() {
    if (routines == null) {
      routines = new StatementRoutines(this);
    }
    return routines;
  }

  /**
   * Fires the triggers that follow the statement's writes. The plan must have been read to its end.
   */
  public Promise<Unit> finishWrites() {
    return routines == null ? Promise.done() : routines.finishWrites();
  }

  /** Returns null unless the statement's triggers may have events that follow its writes. */
  public @Nullable TriggerQueue findTriggerQueue() {
    return routines == null ? null : routines.findQueue();
  }

  ExecutionServices getServices() {
    return services;
  }

  CandidateCache getCandidateCache() {
    if (candidateCache == null) {
      candidateCache =
          new CandidateCache(
              (predicate, sizeBytes) -> rootFrame.holdBatch(predicate, null, sizeBytes));
    }
    return candidateCache;
  }

  Promise<Optional<Object>> submitLongCall(LongCall call) {
    return runExclusively(services.longCalls().submitCall(call, this));
  }

  /** Follows {@code call}, and lets no evaluation of a row begin or resume until it has ended. */
  <T> Promise<T> runExclusively(Promise<T> call) {
    if (call.isDone()) {
      return call;
    }
    var ended = new Promise<Unit>();
    exclusiveCall = ended;
    var delivered = new Promise<T>();
    call.onComplete(
        (_, _) -> {
          // The caller continues before the rows that have waited for its call.
          exclusiveCall = Promise.done();
          call.forwardTo(delivered);
          services.loop().execute(() -> ended.complete(Unit.VALUE));
        });
    return delivered;
  }

  boolean hasExclusiveCall() {
    return !exclusiveCall.isDone();
  }

  Promise<Unit> awaitExclusiveCall() {
    return exclusiveCall;
  }

  /** See {@link RoutineUse#ordersRows}. */
  boolean ordersRows() {
    return invocation.routines() != null && invocation.routines().getUse().ordersRows();
  }

  /** Returns whether a call for one row may use a setting or a sequence that another row uses. */
  boolean ordersSessionState() {
    return ordersRows()
        && requireNonNull(invocation.routines()).getUse().effects().usesSessionState();
  }

  boolean allowsConcurrentRows() {
    return invocation.routines() == null || invocation.routines().allowsConcurrentCalls();
  }

  void recordConcurrentRows() {
    hasConcurrentRows = true;
  }

  /** Returns whether several rows have been evaluated together, so that their calls may overlap. */
  public boolean hasConcurrentRows() {
    return hasConcurrentRows;
  }

  OperatorProfile startProfile() {
    profile = new OperatorProfile(services.loop());
    return profile;
  }

  @Nullable OperatorProfile findProfile() {
    return profile;
  }

  Invocation getInvocation() {
    return invocation;
  }

  public void setSubplans(List<Operator> subplans) {
    this.subplans = subplans;
  }

  Operator getSubplan(int index) {
    return subplans.get(index);
  }

  List<Slot> getSlots() {
    return slots;
  }

  boolean callsOnlyNextValue() {
    return slots.stream()
        .allMatch(
            slot -> slot instanceof SequenceCall call && call.kind() == SequenceCall.Kind.NEXTVAL);
  }

  /** Returns whether a sequence call may depend on how far the statement's other calls have got. */
  boolean readsOwnSequenceValues() {
    if (readsOwnSequenceValues == null) {
      readsOwnSequenceValues =
          slots.stream()
                  .filter(SequenceCall.class::isInstance)
                  .map(slot -> ((SequenceCall) slot).kind())
                  .distinct()
                  .count()
              > 1;
    }
    return readsOwnSequenceValues;
  }

  /** Counts {@code rowCount} rows of work, and completes when the statement may do more. */
  public Promise<Unit> recordProgress(int rowCount) {
    checkRunning();
    recordWork((rowCount + 1L) * WORK_PER_ROW);
    return isIterationExhausted() ? awaitNextIteration() : Promise.done();
  }

  public void recordWork(long characterCount) {
    iterationWork += characterCount;
  }

  /** Returns the work, in characters, since the statement last let other work run. */
  public long getIterationWork() {
    return iterationWork;
  }

  boolean isIterationExhausted() {
    return iterationWork >= WORK_PER_ITERATION;
  }

  /** Resumes the waiters of one turn in their order. */
  Promise<Unit> awaitNextIteration() {
    if (nextIteration == null) {
      var resumed = new Promise<Unit>();
      nextIteration = resumed;
      services
          .loop()
          .executeNextIteration(
              () -> {
                iterationWork = 0;
                nextIteration = null;
                resumed.complete(Unit.VALUE);
              });
    }
    return nextIteration;
  }

  /** Returns the result that belongs to {@code planNode}, computing it on the first call. */
  @SuppressWarnings("unchecked")
  <T> Promise<T> computeOnce(Object planNode, Function<Frame, Promise<T>> computation) {
    if (sharedResults == null) {
      sharedResults = new IdentityHashMap<>();
    }
    var result = (Promise<T>) sharedResults.get(planNode);
    if (result == null) {
      result = computation.apply(rootFrame);
      sharedResults.put(planNode, result);
    }
    return result;
  }

  void reserveMemory(long byteCount) {
    checkRunning();
    if (sortMemory == null) {
      sortMemory = openAccount(MemoryUse.SORTS);
    }
    MemoryRefusals.addOrRefuse(sortMemory, byteCount);
  }

  /**
   * Returns whether an operator that holds {@code ownBytes} should turn to the disk before it adds
   * {@code row}. The last eighth of the memory is for the small buffers of those that have done so.
   */
  boolean needsSpill(long ownBytes, @Nullable Object[] row) {
    if (sortMemory == null) {
      return false;
    }
    long limitBytes = sortMemory.getLimitBytes();
    return ownBytes > limitBytes / 32
        && sortMemory.getSizeBytes() + HeapSizes.estimateRowBytes(row)
            > limitBytes - limitBytes / 8;
  }

  SpillFile getSpillFile() {
    checkRunning();
    if (spillFile == null) {
      spillFile = services.spillDirectory().createFile();
    }
    return spillFile;
  }

  void releaseMemory(long byteCount) {
    if (sortMemory != null) {
      sortMemory.forceResize(sortMemory.getSizeBytes() - byteCount);
    }
  }

  /** Is separate from {@link #getScanMemory}, so optional rows do not count against its limit. */
  MemoryAccount getCatalogRowMemory() {
    if (catalogRowMemory == null) {
      checkRunning();
      catalogRowMemory = openAccount(MemoryUse.CATALOG_ROWS);
    }
    return catalogRowMemory;
  }

  MemoryAccount getScanMemory() {
    if (scanMemory == null) {
      checkRunning();
      // A dump cannot repeat a statement, since a failure ends its snapshot.
      boolean isDump = "on".equals(inputs.findSetting("retain_catalog"));
      scanMemory = openAccount(isDump ? MemoryUse.DUMPS : MemoryUse.SCANS);
    }
    return scanMemory;
  }

  MemoryAccount getExpressionMemory() {
    if (expressionMemory == null) {
      checkRunning();
      expressionMemory = openAccount(MemoryUse.EXPRESSIONS);
    }
    return expressionMemory;
  }

  private MemoryAccount openAccount(MemoryUse use) {
    return invocation.session().getAccount().openAccount(use);
  }

  void checkRunning() {
    invocation.cancellation().throwIfCancelled();
    if (closed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended");
    }
  }
}
