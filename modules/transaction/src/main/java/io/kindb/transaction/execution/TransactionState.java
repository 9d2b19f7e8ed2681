package io.kindb.transaction.execution;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.AttemptFence;
import io.kindb.kvclient.CascadePermitClient;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.LockContext;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.kvclient.lock.TransactionLocks;
import io.kindb.kvclient.lock.WaitCounts;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.AttemptLocks;
import io.kindb.transaction.constraint.ConstraintChecker;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.ConstraintTiming;
import io.kindb.transaction.constraint.PendingCascades;
import io.kindb.transaction.constraint.RepeatableView;
import io.kindb.transaction.constraint.WriteScope;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the statements of one transaction share. */
public final class TransactionState {

  private final Gateway gateway;
  private final LoopResources resources;
  private final WriteBuffer buffer;
  private final CascadeExpander expander;
  private final TransactionSchema transactionSchema = new TransactionSchema(this);
  private @Nullable Snapshot repeatableSnapshot;
  private ConstraintTiming timing = ConstraintTiming.DECLARED;

  private @Nullable TransactionId age;
  private @Nullable TransactionLocks locks;

  /** If the transaction is a batch of a column backfill, the locks of its block. */
  private @Nullable TransactionLocks blockLocks;

  private @Nullable BiConsumer<CommitRequest, List<RowDelta>> commitListener;
  private @Nullable CascadePermitClient permitClient;
  private LockSettings lockSettings = LockSettings.DEFAULT;
  private ZoneId timeZone = ZoneOffset.UTC;
  private @Nullable RowEvaluator evaluator;
  private @Nullable Set<byte[]> awaitedRowKeys;
  private byte @Nullable [] lookedUpKey;
  private long lookedUpCreationStamp;
  private boolean locking;
  private boolean restartable;

  /**
   * The locks before this mark belong to work that is done, so no failure of a statement ends them.
   */
  private long retainedLockMark;

  private boolean usedConflictLookup;
  private boolean closed;
  private @Nullable NestingBlock nestingBlock;
  private boolean isSoleStatementRunning;
  private long targetSelectionCount;

  /** That of the attempt whose nested statements are running, which a partition has confirmed. */
  private long confirmedCallerVersion = Long.MAX_VALUE;

  public TransactionState(LoopResources resources, IsolationLevel isolationLevel) {
    this.resources = resources;
    gateway = resources.gateway();
    buffer = new WriteBuffer(gateway);
    expander = new CascadeExpander(this, buffer);
    setIsolationLevel(isolationLevel);
  }

  public void setIsolationLevel(IsolationLevel isolationLevel) {
    if (repeatableSnapshot != null) {
      repeatableSnapshot.close();
    }
    repeatableSnapshot =
        isolationLevel == IsolationLevel.REPEATABLE_READ ? new Snapshot(gateway, true) : null;
  }

  public void setNestingBlock(NestingBlock block) {
    nestingBlock = block;
  }

  @Nullable NestingBlock findNestingBlock() {
    return nestingBlock;
  }

  /** See {@link io.kindb.transaction.Transaction#allowRestart}. */
  public void setSoleStatementRunning(boolean isRunning) {
    isSoleStatementRunning = isRunning;
  }

  boolean isSoleStatementRunning() {
    return isSoleStatementRunning;
  }

  /**
   * Lets the attempt's later fences advance, since its version may close before their first
   * request.
   */
  void recordConfirmedCaller(long version) {
    confirmedCallerVersion = Math.min(confirmedCallerVersion, version);
  }

  /** Returns whether {@code version} is at least as new as one that the caller has confirmed. */
  boolean isConfirmedByCaller(long version) {
    return version >= confirmedCallerVersion;
  }

  void clearConfirmedCaller() {
    confirmedCallerVersion = Long.MAX_VALUE;
  }

  /** Counts an UPDATE or DELETE that selects its targets at a snapshot, and not by one key. */
  void recordTargetSelection() {
    targetSelectionCount++;
  }

  long getTargetSelectionCount() {
    return targetSelectionCount;
  }

  /** Returns an action that undoes the later changes, and lets a failure release their locks. */
  Runnable createCheckpoint() {
    int bufferSize = expander.getStableSize();
    long earlierLockMark = retainedLockMark;
    return () -> {
      expander.truncateBuffer(bufferSize);
      retainedLockMark = earlierLockMark;
    };
  }

  /** Begins a transaction that writes on behalf of this block, under {@code schema}. */
  public TransactionState createBatchState(Schema schema) {
    var batch = new TransactionState(resources, IsolationLevel.READ_COMMITTED);
    batch.transactionSchema.setBatchSchema(schema);
    batch.blockLocks = locks;
    return batch;
  }

  /** {@code listener} may add to each commit request before it is sent. */
  public void setCommitListener(BiConsumer<CommitRequest, List<RowDelta>> listener) {
    commitListener = listener;
  }

  CommitRequest completeRequest(CommitRequest request, List<RowDelta> deltas) {
    if (commitListener != null) {
      commitListener.accept(request, deltas);
    }
    return request;
  }

  public Gateway getGateway() {
    return gateway;
  }

  LoopResources getResources() {
    return resources;
  }

  public WriteBuffer getBuffer() {
    return buffer;
  }

  public CascadeExpander getExpander() {
    return expander;
  }

  public TransactionSchema getTransactionSchema() {
    return transactionSchema;
  }

  public ConstraintTiming getTiming() {
    return timing;
  }

  public void setTiming(ConstraintTiming timing) {
    this.timing = timing;
  }

  /** Returns the snapshot of all statements, or null under READ COMMITTED. */
  public @Nullable Snapshot getRepeatableSnapshot() {
    return repeatableSnapshot;
  }

  /** Returns the transaction's age in lock conflicts, which all its attempts share. */
  TransactionId getAge() {
    if (age == null) {
      age = gateway.committer().createTransactionId();
    }
    return age;
  }

  boolean hasUsedConflictLookup() {
    return usedConflictLookup;
  }

  void recordConflictLookup() {
    usedConflictLookup = true;
  }

  /** Sets how the next attempt locks. See {@link AttemptLocks} and {@link LockContext}. */
  void beginAttempt(StatementSettings settings, boolean isLocking, boolean isRestartable) {
    lockSettings = settings.lockSettings();
    timeZone = settings.timeZone();
    evaluator = settings.evaluator();
    buffer.setAccount(settings.account());
    locking = isLocking;
    restartable = isRestartable || isSoleStatementRunning;
  }

  /** Applies to the lock waits that precede a statement's first attempt, or belong to DDL. */
  public void setLockSettings(LockSettings settings) {
    lockSettings = settings;
  }

  /** Returns the time zone of the latest attempt's session. */
  public ZoneId getTimeZone() {
    return timeZone;
  }

  public ConstraintErrors getErrors() {
    return evaluator != null
        ? new ConstraintErrors(evaluator)
        : resources.node().createErrors(timeZone);
  }

  public TransactionLocks getLocks() {
    if (locks == null) {
      locks = new TransactionLocks(gateway, getAge());
      if (closed) {
        locks.close();
      }
    }
    return locks;
  }

  public long getLockMark() {
    return locks == null ? 0 : locks.getMark();
  }

  long getLockWaitMillis() {
    return locks == null ? 0 : locks.getWaitMillis();
  }

  WaitCounts getLockWaitCounts() {
    return locks == null ? WaitCounts.NONE : locks.getWaitCounts();
  }

  CascadePermitClient getPermitClient() {
    if (permitClient == null) {
      permitClient = new CascadePermitClient(gateway, getAge());
    }
    return permitClient;
  }

  long getPermitWaitMillis() {
    return permitClient == null ? 0 : permitClient.getWaitMillis();
  }

  public boolean holdsLocks() {
    return locks != null && locks.getLockCount() > 0;
  }

  /** Returns whether the transaction has row locks in one of the tables, or cascades into one. */
  boolean writesAnyTable(Set<Integer> tableIds) {
    return holdsLocks()
        && transactionSchema.followsLatestVersion()
        && (!Collections.disjoint(tableIds, getLocks().listRelationIds())
            || new PendingCascades(transactionSchema.getCurrent(), buffer).reachesAny(tableIds));
  }

  /** See {@link TransactionLocks#awaitSchemaChange}. */
  public <T> Promise<T> awaitSchemaChange(Function<Promise<Unit>, Promise<T>> wait) {
    return holdsLocks() ? getLocks().awaitSchemaChange(wait) : wait.apply(new Promise<>());
  }

  /**
   * Returns whether the current statement has already waited for a writer of the row {@code key}.
   */
  private boolean hasAwaitedRow(byte[] key) {
    return awaitedRowKeys != null && awaitedRowKeys.contains(key);
  }

  void recordAwaitedRow(byte[] key) {
    if (awaitedRowKeys == null) {
      awaitedRowKeys = KeyMap.createLookupSet();
    }
    awaitedRowKeys.add(key);
  }

  /**
   * Returns {@code row}, which the statement has looked up in order to lock it, or null if an
   * earlier attempt found another row at that key.
   */
  @Nullable Row skipReplacement(Row row) {
    if (!Arrays.equals(lookedUpKey, row.key())) {
      lookedUpKey = row.key();
      lookedUpCreationStamp = row.creationStamp();
    }
    return Row.hasSameLineage(lookedUpCreationStamp, row.creationStamp()) ? row : null;
  }

  /**
   * Makes a statement wait for a read-only table before it locks rows. It must then act on the rows
   * that the table's holder leaves, and not skip them as replacements.
   */
  void checkLockable(TableSchema table) {
    if (table.getTable().state() != ElementState.PUBLIC) {
      lookedUpKey = null;
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  /** Keeps the locks so far until the transaction ends or rolls back to a savepoint. */
  void retainLocks() {
    lookedUpKey = null;
    if (locks != null) {
      awaitedRowKeys = null;
      retainedLockMark = locks.getMark();
      locks.setUncountedLockCount(0);
    }
  }

  /** Releases the locks after {@code mark} that are not retained. */
  Promise<Unit> releaseStatementLocks(long mark) {
    return releaseLocks(Math.max(mark, retainedLockMark));
  }

  public Promise<Unit> awaitLockReleases() {
    return locks == null ? Promise.done() : locks.awaitReleases();
  }

  public Promise<Unit> releaseLocks(long mark) {
    return locks == null ? Promise.done() : locks.releaseLocks(mark);
  }

  /** As {@link TransactionLocks#verifyLocks}, but fails with the client's error. */
  public Promise<Unit> verifyLocks(boolean awaitsCascade) {
    return locks == null
        ? Promise.done()
        : locks
            .verifyLocks(awaitsCascade)
            .recover(
                failure ->
                    Promise.failed(
                        failure instanceof RetryException retry
                            ? retry.toSqlException()
                            : failure));
  }

  void addLockTokens(CommitRequest request) {
    if (locks != null) {
      locks.addTokens(request);
    }
  }

  /**
   * Returns a fence that advances past the schema changes which concern neither the written and
   * locked tables nor those that {@code otherTableIds} holds at that time.
   */
  AttemptFence createFence(Schema schema, Set<Integer> otherTableIds) {
    return createFence(schema, otherTableIds, Set.of());
  }

  /** As above. {@code deletedTableIds} count as written before their deletes are buffered. */
  AttemptFence createFence(
      Schema schema, Set<Integer> otherTableIds, Set<Integer> deletedTableIds) {
    return createFence(schema, otherTableIds, deletedTableIds, CheckedCatalog.ObjectScope.ALL);
  }

  private AttemptFence createFence(
      Schema schema,
      Set<Integer> otherTableIds,
      Set<Integer> deletedTableIds,
      CheckedCatalog.ObjectScope objects) {
    if (!transactionSchema.followsLatestVersion()) {
      return new AttemptFence(gateway, schema);
    }
    var fence =
        new AttemptFence(
            gateway,
            schema,
            later -> {
              var lockedIds = new HashSet<>(otherTableIds);
              lockedIds.addAll(locks == null ? Set.of() : locks.listRelationIds());
              var writtenIds = new HashSet<>(deletedTableIds);
              writtenIds.addAll(buffer.listChangedTableIds());
              return CheckedCatalog.isUnchanged(schema, later, writtenIds, lockedIds, objects);
            });
    if (isConfirmedByCaller(schema.getVersion())) {
      fence.recordConfirmation();
    }
    return fence;
  }

  /** A block and the batches of its backfills are exempt from its own LOCK TABLE. */
  void checkTableLocks(ConstraintChecker checker) {
    if (transactionSchema.followsLatestVersion()) {
      checker.checkTableLocks(() -> locks == null ? IntSet.of() : locks.listRelationIds());
    }
  }

  AttemptLocks createAttemptLocks(AttemptFence fence, Runnable cancellationCheck) {
    var context =
        new LockContext(
            fence,
            lockSettings,
            restartable,
            transactionSchema.isStaging(),
            transactionSchema.belongsToStagingBlock(),
            cancellationCheck);
    return new AttemptLocks(this::getLocks, blockLocks, context, locking, this::hasAwaitedRow);
  }

  /** Returns a check that stops the requests of a statement that was cancelled or abandoned. */
  public Runnable createCancellationCheck(Cancellation cancellation) {
    return () -> {
      cancellation.throwIfCancelled();
      if (closed) {
        throw new SqlException(SqlState.QUERY_CANCELED, "the statement's transaction has ended");
      }
    };
  }

  public WriteScope createWriteScope(Schema schema, Cancellation cancellation) {
    return createWriteScope(
        schema, new AttemptFence(gateway, schema), createCancellationCheck(cancellation));
  }

  /**
   * Returns a scope for the actions and checks of the buffered writes, which outlives unrelated
   * DDL.
   */
  WriteScope createCheckScope(Schema schema, Runnable cancellationCheck) {
    return createCheckScope(schema, CheckedCatalog.ObjectScope.ALL, cancellationCheck);
  }

  WriteScope createCheckScope(
      Schema schema, CheckedCatalog.ObjectScope objects, Runnable cancellationCheck) {
    return createWriteScope(
        schema, createFence(schema, Set.of(), Set.of(), objects), cancellationCheck);
  }

  /** As above, for ON CONFLICT, which reads the ancestors of {@code table} before it is written. */
  WriteScope createConflictScope(Schema schema, TableSchema table, Cancellation cancellation) {
    return createWriteScope(
        schema,
        createFence(schema, Set.of(), Set.of(table.getId())),
        createCancellationCheck(cancellation));
  }

  private WriteScope createWriteScope(
      Schema schema, AttemptFence fence, Runnable cancellationCheck) {
    var keys = new KeyReader(gateway, schema, null, fence, cancellationCheck);
    Schema snapshotSchema = getTransactionSchema().findSnapshotSchema();
    RepeatableView view =
        repeatableSnapshot == null || snapshotSchema == null
            ? null
            : new RepeatableView(
                repeatableSnapshot.getTimestamp(),
                snapshotSchema,
                new KeyReader(gateway, schema, repeatableSnapshot, cancellationCheck));
    return new WriteScope(
        schema,
        buffer,
        keys,
        createAttemptLocks(fence, cancellationCheck),
        view,
        timing,
        getErrors(),
        gateway.loop().getRandom());
  }

  /** Completes when {@code table} can be read: the transaction's own cascades are visible in it. */
  Promise<Unit> prepareRead(Schema schema, TableSchema table, Cancellation cancellation) {
    transactionSchema.checkReadable(schema, table);
    return expander.expandIf(schema, cancellation, cascades -> cascades.affectsRead(table));
  }

  Promise<Unit> prepareWrites(Schema schema, List<RowWrite> writes, Cancellation cancellation) {
    return expander.expandIf(
        schema, cancellation, cascades -> cascades.affectsWrites(writes, timing));
  }

  /** Expands the buffered deletes that are in {@code tableIds} or cascade into them. */
  public Promise<Unit> expandCascades(
      Schema schema, Set<Integer> tableIds, Cancellation cancellation) {
    return expander.expandIf(schema, cancellation, cascades -> cascades.reachesAny(tableIds));
  }

  /** Expands the buffered deletes if a deferred check could observe them. */
  public Promise<Unit> prepareDeferredChecks(Schema schema, Cancellation cancellation) {
    return expander.expandIf(schema, cancellation, PendingCascades::affectsDeferredChecks);
  }

  /** Records the committed transaction, whose commit has released its locks. */
  void recordCommit(Schema schema, List<RowDelta> deltas) {
    resources.chains().recordCommit(schema, deltas);
    if (locks != null) {
      locks.recordCommit();
    }
  }

  /** Ends the transaction. The result completes when its locks are released. */
  public Promise<Unit> close() {
    closed = true;
    buffer.close();

    if (repeatableSnapshot != null) {
      repeatableSnapshot.close();
    }
    return locks == null ? Promise.done() : locks.close();
  }
}
