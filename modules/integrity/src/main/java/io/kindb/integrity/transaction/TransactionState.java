package io.kindb.integrity.transaction;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.Cancellation;
import io.kindb.integrity.IsolationLevel;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.integrity.buffer.RowWrite;
import io.kindb.integrity.buffer.WriteBuffer;
import io.kindb.integrity.constraint.ConstraintTiming;
import io.kindb.integrity.constraint.WriteScope;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import io.kindb.txn.RowLeases;
import io.kindb.txn.read.KeyReader;
import io.kindb.txn.read.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the statements of one transaction share. */
final class TransactionState {
  private static final int MAX_LEASES_PER_STATEMENT = 16;

  private final Gateway gateway;
  private final LoopResources resources;
  private final WriteBuffer buffer;
  private final CascadeExpander expander;
  private final TransactionSchema transactionSchema = new TransactionSchema(this);
  private final @Nullable Snapshot repeatableSnapshot;
  private ConstraintTiming timing = ConstraintTiming.DECLARED;

  private @Nullable TransactionId age;
  private @Nullable RowLeases leases;
  private @Nullable BlockPatches patches;
  private boolean usedConflictLookup;
  private boolean closed;

  TransactionState(LoopResources resources, IsolationLevel isolationLevel) {
    this.resources = resources;
    gateway = resources.gateway();
    buffer = resources.node().createWriteBuffer();
    expander = new CascadeExpander(this, buffer);
    repeatableSnapshot =
        isolationLevel == IsolationLevel.REPEATABLE_READ ? new Snapshot(gateway, true) : null;
  }

  Gateway getGateway() {
    return gateway;
  }

  LoopResources getResources() {
    return resources;
  }

  WriteBuffer getBuffer() {
    return buffer;
  }

  CascadeExpander getExpander() {
    return expander;
  }

  TransactionSchema getTransactionSchema() {
    return transactionSchema;
  }

  ConstraintTiming getTiming() {
    return timing;
  }

  void setTiming(ConstraintTiming timing) {
    this.timing = timing;
  }

  /** Returns the snapshot of all statements, or null under READ COMMITTED. */
  @Nullable Snapshot getRepeatableSnapshot() {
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

  void addPatch(Write.PatchRow patch) {
    if (patches == null) {
      patches = new BlockPatches(resources.leasedPatchKeys());
    }
    patches.addPatch(patch);
  }

  Write.@Nullable PatchRow findPatch(byte[] key) {
    return patches == null ? null : patches.findPatch(key);
  }

  void discardPatches() {
    if (patches != null) {
      patches.recordDiscard();
      patches = null;
    }
  }

  /** Returns a check that stops the requests of a statement that was cancelled or abandoned. */
  Runnable createCancellationCheck(Cancellation cancellation) {
    return () -> {
      cancellation.throwIfCancelled();
      if (closed) {
        throw new SqlException(SqlState.QUERY_CANCELED, "the statement's transaction has ended");
      }
    };
  }

  WriteScope createWriteScope(Schema schema, Cancellation cancellation) {
    return createWriteScope(schema, createCancellationCheck(cancellation));
  }

  WriteScope createWriteScope(Schema schema, Runnable cancellationCheck) {
    var keys = new KeyReader(gateway, schema, null, cancellationCheck);
    return new WriteScope(
        schema, buffer, keys, resources.node().getErrors(), gateway.loop().getRandom());
  }

  /** Completes when {@code table} can be read: the transaction's own cascades are visible in it. */
  Promise<Unit> prepareRead(Schema schema, TableSchema table, Cancellation cancellation) {
    transactionSchema.checkReadable(schema, table);
    return expander.expandIf(schema, cancellation, cascades -> cascades.affectsRead(table));
  }

  Promise<Unit> prepareWrites(Schema schema, List<RowWrite> writes, Cancellation cancellation) {
    return expander.expandIf(schema, cancellation, cascades -> cascades.affectsWrites(writes));
  }

  /** Queues for those committed rows of {@code writes} on which conflicts are likely. */
  Promise<Unit> leaseContendedRows(Schema schema, List<RowWrite> writes) {
    var rows = new ArrayList<Row>(0);
    for (RowWrite write : writes) {
      Row row = write.getOldRow();
      if (row != null
          && rows.size() < MAX_LEASES_PER_STATEMENT
          && resources.contendedKeys().isContended(row.key())
          && buffer.findChange(row.key()) == null
          && (patches == null || !patches.avoidsConflict(row.key()))) {
        rows.add(row);
      }
    }
    if (rows.isEmpty()) {
      return Promise.done();
    }
    if (leases == null) {
      leases = new RowLeases(gateway, resources.contendedKeys(), getAge());
    }
    return leases.leaseRows(FenceTag.forTransaction(schema.getVersion()), rows);
  }

  /** Records one change of the committed transaction. */
  void recordCommit(Schema schema, RowDelta delta) {
    resources.chains().recordCommit(schema, delta);
    if (leases != null) {
      leases.recordConsumed(delta.change().key());
    }
  }

  void close() {
    closed = true;
    if (leases != null) {
      leases.release();
    }
    buffer.close();
    if (repeatableSnapshot != null) {
      repeatableSnapshot.close();
    }
  }
}
