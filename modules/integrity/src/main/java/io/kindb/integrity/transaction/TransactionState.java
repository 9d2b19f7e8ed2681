package io.kindb.integrity.transaction;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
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
import io.kindb.runtime.Codec;
import io.kindb.runtime.Promise;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import io.kindb.txn.RowLeases;
import io.kindb.txn.read.KeyReader;
import io.kindb.txn.read.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the statements of one transaction share.
 *
 * <p>Each attempt uses the node's newest catalog version, so an idle transaction never delays a
 * schema change. The transaction survives a change unless a table that it has written was altered,
 * or under REPEATABLE READ a table that it goes on to read, or it deletes and a foreign key
 * changed.
 */
final class TransactionState {
  private static final int MAX_LEASES_PER_STATEMENT = 16;
  private static final Codec<Table> TABLE_CODEC = RecordCodec.create(Table.class);

  private final Gateway gateway;
  private final LoopResources resources;
  private final WriteBuffer buffer;
  private final CascadeExpander expander;
  private final @Nullable Snapshot repeatableSnapshot;
  private ConstraintTiming timing = ConstraintTiming.DECLARED;
  private @Nullable Schema bufferSchema;
  private @Nullable Schema snapshotSchema;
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

  /** Moves the buffered writes to {@code schema}, or throws SQLSTATE 40001. */
  void adoptSchema(Schema schema) {
    Schema previous = bufferSchema;
    if (previous != null && previous.getVersion() != schema.getVersion()) {
      buffer.collectDeltas(previous, 0).stream()
          .map(RowDelta::table)
          .distinct()
          .forEach(table -> checkUnchanged(table, schema));
      checkCascadesUnchanged(previous, schema);
    }
    bufferSchema = schema;
    if (repeatableSnapshot != null && !repeatableSnapshot.isCertain()) {
      snapshotSchema = schema;
    }
  }

  /**
   * Throws SQLSTATE 40001 unless {@code schema} has the same definition of {@code table}. That
   * includes its foreign keys, since their actions may have produced the buffered writes.
   */
  static void checkUnchanged(TableSchema table, Schema schema) {
    TableSchema current = schema.findTable(table.getId());
    if (current == null
        || !Arrays.equals(
            TABLE_CODEC.encode(table.getTable()), TABLE_CODEC.encode(current.getTable()))
        || !listForeignKeys(table).equals(listForeignKeys(current))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "table \"%s\" was altered during the transaction".formatted(table.getTable().name()));
    }
  }

  private static List<ForeignKey> listForeignKeys(TableSchema table) {
    return table.getParentEdges().stream().map(Edge::getForeignKey).toList();
  }

  /** A buffered delete must not cascade by other rules than those that its statement ran under. */
  private void checkCascadesUnchanged(Schema previous, Schema schema) {
    if (!buffer.getTombstoneTableIds().isEmpty()
        && !listKeysBelowDeletes(previous).equals(listKeysBelowDeletes(schema))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "a foreign key was changed during a transaction that deletes rows");
    }
  }

  /** Lists the foreign keys that lead to a table with buffered deletes, at any distance. */
  private List<ForeignKey> listKeysBelowDeletes(Schema schema) {
    List<ForeignKey> keys = schema.getCatalog().foreignKeys();
    var tableIds = new HashSet<Integer>(buffer.getTombstoneTableIds());
    int previousCount;
    do {
      previousCount = tableIds.size();
      for (ForeignKey key : keys) {
        if (tableIds.contains(key.parentTableId())) {
          tableIds.add(key.childTableId());
        }
      }
    } while (tableIds.size() > previousCount);
    return keys.stream().filter(key -> tableIds.contains(key.parentTableId())).toList();
  }

  /** Completes when {@code table} can be read: the transaction's own cascades are visible in it. */
  Promise<Unit> prepareRead(Schema schema, TableSchema table, Cancellation cancellation) {
    if (repeatableSnapshot != null
        && requireNonNull(snapshotSchema).getVersion() != schema.getVersion()) {
      checkUnchanged(table, snapshotSchema);
    }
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
