package io.kindb.integrity.transaction;

import io.kindb.catalog.Sequence;
import io.kindb.integrity.Database;
import io.kindb.integrity.IsolationLevel;
import io.kindb.integrity.StatementBody;
import io.kindb.integrity.StatementSettings;
import io.kindb.integrity.Transaction;
import io.kindb.integrity.constraint.ChainMonitor;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import io.kindb.txn.advisory.AdvisoryKey;
import io.kindb.txn.advisory.AdvisoryLocks;
import io.kindb.txn.sequence.SequenceGenerator;
import java.util.Optional;

/** Runs transactions on the cluster's partitions. One event loop owns each instance. */
public final class ClusterDatabase implements Database {
  private final Gateway gateway;
  private final NodeResources resources;
  private final ChainMonitor chains;
  private final SequenceGenerator sequences;
  private final AdvisoryLocks advisoryLocks;

  public ClusterDatabase(Gateway gateway, NodeResources resources) {
    this.gateway = gateway;
    this.resources = resources;
    chains = new ChainMonitor(gateway, resources.getErrors());
    sequences = new SequenceGenerator(gateway, resources.getSequenceCache());
    advisoryLocks = new AdvisoryLocks(gateway);
  }

  @Override
  public <T> Promise<T> executeAutocommit(StatementSettings settings, StatementBody<T> body) {
    var state = new TransactionState(gateway, resources, chains, IsolationLevel.READ_COMMITTED);
    return new StatementRun<>(state, StatementKind.AUTOCOMMIT, settings, body)
        .execute()
        .andFinally(state::close);
  }

  @Override
  public Transaction beginTransaction(IsolationLevel isolationLevel) {
    return new TransactionBlock(new TransactionState(gateway, resources, chains, isolationLevel));
  }

  @Override
  public Promise<Long> getNextValue(Sequence sequence) {
    return sequences.getNextValue(sequence);
  }

  @Override
  public Promise<Unit> setValue(Sequence sequence, long value, boolean isCalled) {
    return sequences.setValue(sequence, value, isCalled);
  }

  @Override
  public Promise<Optional<AdvisoryLocks.Lock>> tryAdvisoryLock(AdvisoryKey key) {
    return advisoryLocks.tryAcquire(key);
  }
}
