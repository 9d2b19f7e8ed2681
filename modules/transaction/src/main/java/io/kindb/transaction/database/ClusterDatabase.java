package io.kindb.transaction.database;

import io.kindb.catalog.Sequence;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.StatementWaits.Phase;
import io.kindb.kvclient.advisory.AdvisoryKey;
import io.kindb.kvclient.advisory.AdvisoryLocks;
import io.kindb.kvclient.sequence.SequenceGenerator;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.BulkInsert;
import io.kindb.transaction.CommitGuard;
import io.kindb.transaction.Database;
import io.kindb.transaction.IsolationLevel;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import io.kindb.transaction.bulk.BulkLoader;
import io.kindb.transaction.bulk.EditApplier;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.LoopResources;
import io.kindb.transaction.execution.NodeResources;
import io.kindb.transaction.execution.StatementRun;
import io.kindb.transaction.execution.TransactionState;
import io.kindb.transaction.migration.WriterDrain;
import java.time.ZoneOffset;
import java.util.List;

/** Runs transactions on the cluster's partitions. One event loop owns each instance. */
public final class ClusterDatabase implements Database {
  private final LoopResources resources;
  private final SequenceGenerator sequences;
  private final AdvisoryLocks advisoryLocks;
  private final ConstraintErrors errors;

  public ClusterDatabase(Gateway gateway, NodeResources resources) {
    this.resources = new LoopResources(gateway, resources);
    sequences = new SequenceGenerator(gateway, resources.getSequenceCache());
    advisoryLocks = new AdvisoryLocks(gateway);
    errors = resources.createErrors(ZoneOffset.UTC);
    WriterDrain.serveRequests(gateway, this.resources.openBlocks());
  }

  @Override
  public <T> Promise<T> executeAutocommit(StatementSettings settings, StatementBody<T> body) {
    Phase callerPhase = settings.waits().startPhase(Phase.ADMISSION);
    return resources
        .statementQueue()
        .executeStatement(
            () -> {
              settings.waits().startPhase(callerPhase);
              return runAutocommit(settings, body);
            });
  }

  private <T> Promise<T> runAutocommit(StatementSettings settings, StatementBody<T> body) {
    var state = new TransactionState(resources, IsolationLevel.READ_COMMITTED);
    return new StatementRun<>(state, CompletionMode.AUTOCOMMIT, settings, body)
        .execute()
        .andFinally(state::close);
  }

  /** Returns the number of statements that wait for admission. */
  public int getQueuedStatementCount() {
    return resources.statementQueue().getWaiterCount();
  }

  /** See {@link AdvisoryLocks#awaitErasures}. */
  public Promise<Boolean> awaitAdvisoryLockErasures(long timeoutMillis) {
    return advisoryLocks.awaitErasures(timeoutMillis);
  }

  @Override
  public Promise<BulkInsert> beginBulkInsert(
      TableSchema table, String token, long chunkId, Runnable cancellationCheck) {
    return BulkLoader.start(resources.gateway(), errors, table, token, chunkId, cancellationCheck);
  }

  public EditApplier createEditApplier(String token) {
    return new EditApplier(resources.gateway(), errors, token);
  }

  @Override
  public Transaction beginTransaction(IsolationLevel isolationLevel) {
    return new TransactionBlock(resources, isolationLevel);
  }

  @Override
  public Promise<Long> getNextValue(Sequence sequence, long catalogVersion, boolean fenced) {
    return sequences.getNextValue(sequence, catalogVersion, fenced);
  }

  @Override
  public Promise<Unit> verifyCachedValues(Sequence sequence) {
    return sequences.verifyCachedValues(sequence);
  }

  @Override
  public Promise<Unit> setValue(
      Sequence sequence,
      long catalogVersion,
      long value,
      boolean isCalled,
      Runnable cancellationCheck,
      CommitGuard guard) {
    return sequences.setValue(
        sequence,
        catalogVersion,
        value,
        isCalled,
        cancellationCheck,
        guard.listConditions().isEmpty() ? null : guard::confirmLocks);
  }

  @Override
  public Promise<AdvisoryLocks.Acquisition> tryAdvisoryLock(
      AdvisoryKey key, int databaseId, int processId) {
    return advisoryLocks.tryAcquire(key, databaseId, processId);
  }

  @Override
  public Promise<List<Integer>> listBlockers(int processId) {
    return resources
        .gateway()
        .lockRegistry()
        .listBlockers(processId, resources.gateway().cluster());
  }
}
