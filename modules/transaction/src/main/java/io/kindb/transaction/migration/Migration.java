package io.kindb.transaction.migration;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.MigrationJob;
import io.kindb.transaction.ReplacedKey;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementBody;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.buffer.BufferConverter;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.EarlierReferences;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.OrphanSearch;
import io.kindb.transaction.constraint.WriteScope;
import io.kindb.transaction.execution.CascadeWait;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.StaleChangeCheck;
import io.kindb.transaction.execution.StatementRun;
import io.kindb.transaction.execution.TransactionSchema;
import io.kindb.transaction.execution.TransactionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The transaction's side of a block's schema changes. It is idle until the first of them. */
public final class Migration implements SchemaStaging {
  private final TransactionState state;
  private final TransactionSchema schemas;
  private @Nullable TableLockRule lockRule;
  private List<byte[]> cascadeRootKeys = List.of();

  public Migration(TransactionState state) {
    this.state = state;
    schemas = state.getTransactionSchema();
  }

  /** Takes the table locks that {@code body} needs, and yields the body to run in its place. */
  public <T> Promise<StatementBody<T>> prepareStatement(
      StatementBody<T> body, StatementSettings settings) {
    TableAccess access = body.describeAccess(schemas.selectSchema(CompletionMode.IN_BLOCK));
    // A backfill must not store references to rows that a buffered cascade deletes.
    Promise<Unit> expanded =
        access.modification() == null ? Promise.done() : expandDeletes(settings);
    return expanded.then(_ -> getLockRule().prepareStatement(body, access, settings));
  }

  public void recordSavepoint() {
    if (lockRule != null) {
      lockRule.recordSavepoint();
    }
  }

  /** Runs {@link EarlierReferences#checkRemovedKeys} in a statement with {@code mode}. */
  public Promise<Unit> checkEarlierReferences(CompletionMode mode, Cancellation cancellation) {
    return schemas.isStaging()
        ? EarlierReferences.checkRemovedKeys(
            state.createWriteScope(schemas.selectSchema(mode), cancellation), mode.commits())
        : Promise.done();
  }

  /** Completes when the deletes that reach a changed table need no tombstone. */
  public Promise<Unit> expandDeletes(StatementSettings settings) {
    return schemas.isStaging()
        ? expandDeletes(schemas.getChangedTableIds(), settings)
        : Promise.done();
  }

  @Override
  public Promise<Unit> expandDeletes(Set<Integer> tableIds, StatementSettings settings) {
    if (state.getBuffer().getSize() == 0) {
      return Promise.done();
    }
    Schema schema = schemas.getCurrent();
    Cancellation cancellation = settings.cancellation();
    state.setLockSettings(settings.lockSettings());
    return ReadRetries.runReads(
            state, cancellation, () -> state.expandCascades(schema, tableIds, cancellation))
        .map(_ -> replaceTombstones(schema, tableIds));
  }

  private Unit replaceTombstones(Schema schema, Set<Integer> tableIds) {
    WriteBuffer buffer = state.getBuffer();
    for (int tableId : List.copyOf(buffer.getTombstoneTableIds())) {
      if (tableIds.contains(tableId)) {
        new BufferConverter(buffer, schema.getTable(tableId)).replaceTombstones();
      }
    }
    return Unit.VALUE;
  }

  @Override
  public @Nullable Schema findStagedSchema() {
    return schemas.findStagedSchema();
  }

  @Override
  public void beginStaging(Catalog catalog, MigrationJob job) {
    schemas.setBaseCatalog(catalog);
    lockRule = new TableLockRule(state, job);
  }

  @Override
  public void setCatalog(
      Catalog catalog, Set<Integer> tableIds, Map<Integer, Integer> baseIdsByTableId) {
    schemas.setPrivateCatalog(catalog, tableIds);
    getLockRule().getSources().setTables(baseIdsByTableId);
  }

  @Override
  public void setCommitCatalog(Catalog catalog, Consumer<CommitRequest> decision) {
    schemas.setCommitCatalog(catalog);
    state.setCommitListener(
        (request, deltas) -> {
          cascadeRootKeys =
              deltas.stream()
                  .filter(CascadeWait::isRoot)
                  .map(delta -> delta.change().key())
                  .toList();
          decision.accept(request);
        });
  }

  @Override
  public Promise<Unit> lockForDdl(
      Set<Integer> alteredTableIds, Catalog view, StatementSettings settings) {
    return getLockRule().lockForDdl(alteredTableIds, view, settings);
  }

  @Override
  public Promise<Unit> finishBackfills(StatementSettings settings) {
    return getLockRule().finishBackfills(settings);
  }

  @Override
  public boolean locksAlteredTables() {
    return getLockRule().isLocking();
  }

  @Override
  public Promise<Unit> drainWriters(
      List<Integer> tableIds, long lockVersion, StatementSettings settings) {
    return new WriterDrain(state.getGateway(), settings).drainWriters(tableIds, lockVersion);
  }

  @Override
  public Set<Integer> listCopySourceIds() {
    return getLockRule().getSources().getTableIds();
  }

  @Override
  public <T> Promise<T> awaitSchemaChange(Function<Promise<Unit>, Promise<T>> wait) {
    return state.awaitSchemaChange(wait);
  }

  @Override
  public boolean hasRepeatableSnapshot() {
    return schemas.hasRepeatableSnapshot();
  }

  @Override
  public Promise<Unit> exemptEarlierWrites(int foreignKeyId, StatementSettings settings) {
    state.getBuffer().exemptStatements(foreignKeyId);
    return checkBuffer(
        settings,
        scope -> EarlierReferences.lockParents(scope, scope.schema().getEdge(foreignKeyId)));
  }

  @Override
  public Promise<Unit> runDeferredChecks(int foreignKeyId, StatementSettings settings) {
    return checkBuffer(settings, scope -> EarlierReferences.runDeferredChecks(scope, foreignKeyId));
  }

  @Override
  public void replaceKey(ReplacedKey key) {
    state.setTiming(state.getTiming().withReplacedKey(key.oldId(), key.newId()));
  }

  @Override
  public Promise<List<Row>> confirmOrphans(
      Edge edge, List<Row> children, Cancellation cancellation) {
    WriteScope scope = state.createWriteScope(schemas.getCurrent(), cancellation);
    var orphans = new ArrayList<Row>();
    return ReadRetries.runReads(
            state,
            cancellation,
            () ->
                new OrphanSearch(scope, scope).confirmOrphans(edge, children).map(orphans::addAll))
        .map(_ -> orphans);
  }

  @Override
  public Promise<Unit> checkWrittenRows(Cancellation cancellation) {
    WriteScope scope = state.createWriteScope(schemas.getCurrent(), cancellation);
    return ReadRetries.runReads(
        state, cancellation, () -> new StaleChangeCheck(scope).checkAllKeys());
  }

  @Override
  public SortedSet<Integer> listWrittenTableIds() {
    return state.getBuffer().listChangedTableIds();
  }

  @Override
  public boolean holdsRowLocks() {
    return state.holdsLocks();
  }

  @Override
  public Set<Integer> listRepointedTableIds() {
    var tableIds = new TreeSet<Integer>();
    for (RowChange change : state.getBuffer().listChanges()) {
      Row oldRow = change.base();
      Row row = change.row();
      TableSchema parent = schemas.getBase().findTable(change.tableId());
      if (oldRow != null && parent != null) {
        parent.getChildEdges().stream()
            .filter(edge -> edge.getForeignKey().isDeferrable())
            .filter(edge -> row == null || Edges.changesReferencedValues(edge, oldRow, row))
            .forEach(edge -> tableIds.add(edge.getChild().getId()));
      }
    }
    tableIds.retainAll(schemas.getChangedTableIds());
    return tableIds;
  }

  @Override
  public Set<Integer> listTimestampedTableIds() {
    return getLockRule().getTimestampedTableIds();
  }

  @Override
  public Promise<Unit> awaitCascades(StatementSettings settings) {
    return new CascadeWait(state.getGateway(), settings).awaitCascades(cascadeRootKeys);
  }

  /** Runs {@code check} as a statement, unless the buffer is empty. */
  private Promise<Unit> checkBuffer(
      StatementSettings settings, Function<WriteScope, Promise<Unit>> check) {
    return state.getBuffer().getSize() == 0
        ? Promise.done()
        : new StatementRun<>(
                state,
                CompletionMode.IN_BLOCK,
                settings,
                _ ->
                    check.apply(
                        state.createWriteScope(schemas.getCurrent(), settings.cancellation())))
            .execute();
  }

  private TableLockRule getLockRule() {
    return requireNonNull(lockRule);
  }
}
