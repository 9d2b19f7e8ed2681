package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.ColumnBackfill;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.buffer.BufferConverter;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.PendingConstraints;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The catalog under which a transaction's statements run.
 *
 * <p>Each attempt uses the node's newest version, so an idle transaction never delays a schema
 * change, and {@link SchemaAdoption} moves the buffered writes along. From its first own schema
 * change on, the transaction has a private catalog instead.
 */
public final class TransactionSchema {
  private final TransactionState state;
  private final PublicationHistory publicationHistory = new PublicationHistory();
  private final ForeignKeyHistory foreignKeyHistory = new ForeignKeyHistory();

  /** The schema to which the buffered rows conform, or null if {@link #stagedCatalog} is newer. */
  private @Nullable Schema current;

  /** Compiled on demand, since a migration may create hundreds of tables without reading one. */
  private @Nullable Catalog stagedCatalog;

  /** The published schema under which the REPEATABLE READ snapshot was taken. */
  private @Nullable Schema snapshotSchema;

  /** The published schema on which the private catalog builds, if there is one. */
  private @Nullable Schema base;

  private Set<Integer> changedTableIds = Set.of();
  private @Nullable Schema commitSchema;

  /** The only schema of a transaction that is a batch of a block's {@link ColumnBackfill}. */
  private @Nullable Schema batchSchema;

  TransactionSchema(TransactionState state) {
    this.state = state;
  }

  public boolean isStaging() {
    return base != null;
  }

  public @Nullable Schema findStagedSchema() {
    return isStaging() ? getCurrent() : null;
  }

  boolean belongsToStagingBlock() {
    return isStaging() || batchSchema != null;
  }

  boolean followsLatestVersion() {
    return !belongsToStagingBlock() && !retainsCatalog();
  }

  /** Returns the schema of the REPEATABLE READ snapshot, or null before the first statement. */
  public @Nullable Schema findSnapshotSchema() {
    return snapshotSchema;
  }

  /** Returns the schema of the next attempt at a statement of {@code kind}. */
  public Schema selectSchema(CompletionMode kind) {
    if (retainsCatalog() && hasRepeatableSnapshot()) {
      return requireNonNull(snapshotSchema);
    }
    Schema latest = state.getGateway().getLatestSchema();
    if (!belongsToStagingBlock()) {
      return latest;
    }
    Schema schema =
        batchSchema != null ? batchSchema : commitSchema != null ? commitSchema : getCurrent();
    if (latest.getVersion() > schema.getVersion()) {
      throw SchemaStaging.createReversedError();
    }
    return kind == CompletionMode.RECHECK
        ? compileCatalog(schema.getCatalog(), changedTableIds)
        : schema;
  }

  /** Moves the buffered writes to a result of {@link #selectSchema}, or throws SQLSTATE 40001. */
  public void adoptSchema(Schema schema) {
    if (isStaging()) {
      return;
    }
    if (retainsCatalog() && schema.getCatalog().transitional()) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
    if (current != null && current.getVersion() != schema.getVersion()) {
      if (state.holdsLocks()) {
        SchemaAdoption.checkLockedTables(current, schema, state.getLocks().listRelationIds());
      }
      StagedColumnWait.checkAdoption(state, current, schema);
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

  /** Returns whether a statement that failed with {@code error} should wait for a later version. */
  boolean awaitsConstraint(Schema schema, SqlException error) {
    return batchSchema == null && PendingConstraints.isViolation(schema, error);
  }

  void setBatchSchema(Schema schema) {
    batchSchema = schema;
  }

  /** Moves the transaction to the published {@code catalog}, on which its private one builds. */
  public void setBaseCatalog(Catalog catalog) {
    Schema schema = compileCatalog(catalog, Set.of());
    adoptSchema(schema);
    base = schema;
  }

  public Schema getBase() {
    return requireNonNull(base);
  }

  public Set<Integer> getChangedTableIds() {
    return changedTableIds;
  }

  /** Makes later statements run under {@code catalog}, and converts the buffered rows to it. */
  public void setPrivateCatalog(Catalog catalog, Set<Integer> tableIds) {
    WriteBuffer buffer = state.getBuffer();
    Schema previous = buffer.getSize() == 0 ? null : getCurrent();
    current = null;
    stagedCatalog = catalog;
    changedTableIds = tableIds;
    if (previous == null) {
      return;
    }
    buffer.recordDroppedTables(getCurrent());
    publicationHistory.recordSchemaChange(buffer, getBase(), previous, getCurrent());
    foreignKeyHistory.recordSchemaChange(buffer, previous, getCurrent());
    for (TableSchema table : getCurrent().getTables()) {
      if (buffer.mayHaveChanges(table.getId())) {
        new BufferConverter(buffer, table)
            .convertRows(previous.findTable(table.getId()), state.getGateway().loop().getRandom());
      }
    }
  }

  PublicationHistory getPublicationHistory() {
    return publicationHistory;
  }

  ForeignKeyHistory getForeignKeyHistory() {
    return foreignKeyHistory;
  }

  public void setCommitCatalog(Catalog catalog) {
    commitSchema = compileCatalog(catalog, changedTableIds);
  }

  public boolean hasRepeatableSnapshot() {
    Snapshot snapshot = state.getRepeatableSnapshot();
    return snapshot != null && snapshot.hasNoUncertaintyInterval();
  }

  private boolean retainsCatalog() {
    Snapshot snapshot = state.getRepeatableSnapshot();
    return snapshot != null && snapshot.retainsCatalog();
  }

  /** Returns the schema to which the buffered rows conform. */
  public Schema getCurrent() {
    if (current == null) {
      current = compileCatalog(requireNonNull(stagedCatalog), Set.of());
    }
    return current;
  }

  private Schema compileCatalog(Catalog catalog, Set<Integer> netEffectTableIds) {
    return state.getGateway().getLatestSchema().compileCatalog(catalog, netEffectTableIds);
  }
}
