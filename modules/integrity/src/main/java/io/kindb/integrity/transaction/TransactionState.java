package io.kindb.integrity.transaction;

import static java.util.Objects.requireNonNull;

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
import io.kindb.integrity.constraint.ChainMonitor;
import io.kindb.integrity.constraint.ConstraintErrors;
import io.kindb.integrity.constraint.ConstraintTiming;
import io.kindb.integrity.constraint.PendingCascades;
import io.kindb.integrity.constraint.WriteApplier;
import io.kindb.integrity.constraint.WriteScope;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Promise;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Unit;
import io.kindb.txn.Gateway;
import io.kindb.txn.read.KeyReader;
import io.kindb.txn.read.Snapshot;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the statements of one transaction share.
 *
 * <p>Each attempt uses the node's newest catalog version, so an idle transaction never delays a
 * schema change. The transaction survives a change unless a table that it has written was altered,
 * or under REPEATABLE READ a table that it goes on to read.
 */
final class TransactionState {
  private static final Codec<Table> TABLE_CODEC = RecordCodec.create(Table.class);

  private final Gateway gateway;
  private final ConstraintErrors errors;
  private final ChainMonitor chains;
  private final WriteBuffer buffer;
  private final @Nullable Snapshot repeatableSnapshot;
  private ConstraintTiming timing = ConstraintTiming.DECLARED;
  private @Nullable Schema bufferSchema;
  private @Nullable Schema snapshotSchema;
  private @Nullable TransactionId age;
  private Promise<Unit> expansion = Promise.done();

  private boolean usedConflictLookup;
  private boolean closed;

  TransactionState(
      Gateway gateway,
      NodeResources resources,
      ChainMonitor chains,
      IsolationLevel isolationLevel) {
    this.chains = chains;
    this.gateway = gateway;
    errors = resources.getErrors();
    buffer = resources.createWriteBuffer();
    repeatableSnapshot =
        isolationLevel == IsolationLevel.REPEATABLE_READ ? new Snapshot(gateway, true) : null;
  }

  Gateway getGateway() {
    return gateway;
  }

  ChainMonitor getChains() {
    return chains;
  }

  WriteBuffer getBuffer() {
    return buffer;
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
    var keys = new KeyReader(gateway, schema, null, createCancellationCheck(cancellation));
    return new WriteScope(schema, buffer, keys, errors, gateway.loop().getRandom());
  }

  /** Moves the buffered writes to {@code schema}, or throws SQLSTATE 40001. */
  void adoptSchema(Schema schema) {
    Schema previous = bufferSchema;
    if (previous != null && previous.getVersion() != schema.getVersion()) {
      buffer.collectDeltas(previous, 0).stream()
          .map(RowDelta::table)
          .distinct()
          .forEach(table -> checkUnchanged(table, schema));
    }
    bufferSchema = schema;
    if (repeatableSnapshot != null && !repeatableSnapshot.isCertain()) {
      snapshotSchema = schema;
    }
  }

  /** Throws SQLSTATE 40001 unless {@code schema} has the same definition of {@code table}. */
  static void checkUnchanged(TableSchema table, Schema schema) {
    TableSchema current = schema.findTable(table.getId());
    if (current == null
        || !Arrays.equals(
            TABLE_CODEC.encode(table.getTable()), TABLE_CODEC.encode(current.getTable()))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "table \"%s\" was altered during the transaction".formatted(table.getTable().name()));
    }
  }

  /** Completes when {@code table} can be read: the transaction's own cascades are visible in it. */
  Promise<Unit> prepareRead(Schema schema, TableSchema table, Cancellation cancellation) {

    if (repeatableSnapshot != null
        && requireNonNull(snapshotSchema).getVersion() != schema.getVersion()) {
      checkUnchanged(table, snapshotSchema);
    }
    return expandCascadesIf(schema, cancellation, cascades -> cascades.affectsRead(table));
  }

  Promise<Unit> prepareWrites(Schema schema, List<RowWrite> writes, Cancellation cancellation) {
    return expandCascadesIf(
        schema, cancellation, cascades -> writes.stream().anyMatch(cascades::affectsWrite));
  }

  void close() {
    closed = true;
    buffer.close();
    if (repeatableSnapshot != null) {
      repeatableSnapshot.close();
    }
  }

  /**
   * An expansion is atomic, and other reads wait for it. It outlives the statement that needs it.
   */
  private Promise<Unit> expandCascadesIf(
      Schema schema, Cancellation cancellation, Predicate<PendingCascades> isNeeded) {
    if (!expansion.isDone()) {
      return expansion;
    }
    if (buffer.getTombstoneTableIds().isEmpty()
        || !isNeeded.test(new PendingCascades(schema, buffer))) {
      return Promise.done();
    }
    int size = buffer.getSize();
    expansion =
        WriteApplier.expandCascades(createWriteScope(schema, cancellation))
            .recover(
                failure -> {
                  buffer.truncate(size);
                  return Promise.failed(failure);
                });
    return expansion;
  }
}
