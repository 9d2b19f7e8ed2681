package io.kindb.integrity.transaction;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.Cancellation;
import io.kindb.integrity.SchemaStaging;
import io.kindb.integrity.buffer.BufferConverter;
import io.kindb.integrity.buffer.WriteBuffer;
import io.kindb.integrity.constraint.WriteScope;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.CommitRequest;
import io.kindb.txn.RetryException;
import io.kindb.txn.RetrySchedule;
import io.kindb.txn.read.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The catalog under which a transaction's statements run.
 *
 * <p>Each attempt uses the node's newest version, so an idle transaction never delays a schema
 * change, and {@link SchemaAdoption} moves the buffered writes along. From its first own schema
 * change on, the transaction has a private catalog instead.
 */
final class TransactionSchema implements SchemaStaging {
  private final TransactionState state;

  /** The schema to which the buffered rows conform. */
  private @Nullable Schema current;

  /** The published schema under which the REPEATABLE READ snapshot was taken. */
  private @Nullable Schema snapshotSchema;

  /** The published schema on which the private catalog builds, if there is one. */
  private @Nullable Schema base;

  private Set<Integer> changedTableIds = Set.of();
  private @Nullable Schema commitSchema;
  private @Nullable Consumer<CommitRequest> decision;

  TransactionSchema(TransactionState state) {
    this.state = state;
  }

  boolean isStaging() {
    return base != null;
  }

  /** Returns the schema of the REPEATABLE READ snapshot, or null before the first statement. */
  @Nullable Schema findSnapshotSchema() {
    return snapshotSchema;
  }

  /** Returns the schema of the next attempt at a statement of {@code kind}. */
  Schema selectSchema(StatementKind kind) {
    if (retainsCatalog() && hasRepeatableSnapshot()) {
      return requireNonNull(snapshotSchema);
    }
    Schema latest = state.getGateway().getLatestSchema();
    if (!isStaging()) {
      return latest;
    }
    Schema schema = commitSchema != null ? commitSchema : requireNonNull(current);
    if (latest.getVersion() > schema.getVersion()) {
      throw SchemaStaging.createReversedError();
    }
    return kind == StatementKind.RECHECK
        ? compileCatalog(schema.getCatalog(), changedTableIds)
        : schema;
  }

  /** Moves the buffered writes to a result of {@link #selectSchema}, or throws SQLSTATE 40001. */
  void adoptSchema(Schema schema) {
    if (isStaging()) {
      return;
    }
    if (retainsCatalog() && schema.getCatalog().transitional()) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
    if (current != null && current.getVersion() != schema.getVersion()) {
      SchemaAdoption.moveWrites(current, state.createWriteScope(schema, new Cancellation()));
    }
    current = schema;
    if (!hasRepeatableSnapshot()) {
      snapshotSchema = schema;
    }
  }

  /** Throws if {@code table} must wait for a later version, or does not fit the snapshot. */
  void checkReadable(Schema schema, TableSchema table) {
    if (table.getTable().state() == ElementState.LOCKED) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
    Schema published = base != null ? base : schema;
    if (state.getRepeatableSnapshot() != null
        && requireNonNull(snapshotSchema).getVersion() != published.getVersion()) {
      TableSchema publishedTable = published.findTable(table.getId());
      if (publishedTable != null) {
        SchemaAdoption.checkUnchanged(publishedTable, snapshotSchema);
      }
    }
  }

  /** Adds the record of the decision to the commit of a transaction that has changed the schema. */
  CommitRequest completeRequest(CommitRequest request) {
    if (decision != null) {
      decision.accept(request);
    }
    return request;
  }

  /** Completes when the deletes that reach a changed table need no tombstone. */
  Promise<Unit> expandDeletes(Cancellation cancellation) {
    return isStaging() ? expandDeletes(changedTableIds, cancellation) : Promise.done();
  }

  @Override
  public @Nullable Schema findStagedSchema() {
    return isStaging() ? current : null;
  }

  @Override
  public void beginStaging(Catalog catalog) {
    Schema schema = compileCatalog(catalog, Set.of());
    adoptSchema(schema);
    base = schema;
  }

  @Override
  public Promise<Unit> expandDeletes(Set<Integer> tableIds, Cancellation cancellation) {
    Schema schema = requireNonNull(current);
    WriteBuffer buffer = state.getBuffer();
    return retryReads(
            () ->
                state
                    .getExpander()
                    .expandIf(schema, cancellation, cascades -> cascades.reachesAny(tableIds)),
            cancellation)
        .map(
            unit -> {
              for (int tableId : List.copyOf(buffer.getTombstoneTableIds())) {
                if (tableIds.contains(tableId)) {
                  new BufferConverter(buffer, schema.getTable(tableId)).replaceTombstones();
                }
              }
              return unit;
            });
  }

  @Override
  public void setCatalog(Catalog catalog, Set<Integer> tableIds) {
    Schema previous = requireNonNull(current);
    current = compileCatalog(catalog, Set.of());
    changedTableIds = tableIds;

    for (TableSchema table : current.getTables()) {
      TableSchema previousTable = previous.findTable(table.getId());
      if (state.getBuffer().mayHaveChanges(table.getId())
          && (previousTable == null || !previousTable.getTable().equals(table.getTable()))) {
        new BufferConverter(state.getBuffer(), table)
            .convertRows(state.getGateway().loop().getRandom());
      }
    }
  }

  @Override
  public void setCommitCatalog(Catalog catalog, Consumer<CommitRequest> commitDecision) {
    commitSchema = compileCatalog(catalog, changedTableIds);
    decision = commitDecision;
  }

  @Override
  public void exemptEarlierWrites(int foreignKeyId) {
    state.getBuffer().exemptStatements(foreignKeyId);
  }

  @Override
  public Promise<Unit> checkWrittenRows(Cancellation cancellation) {
    WriteScope scope = state.createWriteScope(requireNonNull(current), cancellation);
    return retryReads(() -> new OutdatedChangeCheck(scope).checkAllKeys(), cancellation);
  }

  @Override
  public SortedSet<Integer> listWrittenTableIds() {
    return state.getBuffer().listChangedTableIds();
  }

  @Override
  public boolean hasRepeatableSnapshot() {
    Snapshot snapshot = state.getRepeatableSnapshot();
    return snapshot != null && snapshot.isCertain();
  }

  private boolean retainsCatalog() {
    Snapshot snapshot = state.getRepeatableSnapshot();
    return snapshot != null && snapshot.retainsCatalog();
  }

  /** Repeats {@code operation}, which is not a statement, while a partition asks for that. */
  private Promise<Unit> retryReads(Supplier<Promise<Unit>> operation, Cancellation cancellation) {
    var retries = new RetrySchedule(state.getGateway());
    return Promise.repeatWhile(
        () -> {
          cancellation.throwIfCancelled();
          long version = selectSchema(StatementKind.IN_BLOCK).getVersion();
          return Promise.start(operation)
              .handle(
                  _ -> Promise.of(false),
                  failure -> {
                    if (!(failure instanceof RetryException retry)) {
                      return Promise.failed(failure);
                    }
                    return retry.getReason() == RetryException.Reason.WRITE_CONFLICT
                        ? Promise.failed(retry.toSqlException())
                        : retries.awaitRetry(retry, version).map(_ -> true);
                  });
        });
  }

  private Schema compileCatalog(Catalog catalog, Set<Integer> netEffectTableIds) {
    return new Schema(
        catalog, state.getGateway().getLatestSchema().getPartitionCount(), netEffectTableIds);
  }
}
