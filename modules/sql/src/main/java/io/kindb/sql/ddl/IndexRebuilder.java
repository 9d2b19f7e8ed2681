package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import io.kindb.control.SchemaChanger;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.StatementSettings;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces each {@linkplain IndexSchema#isOutdated outdated} index with a new one of the same
 * definition, in an ordinary schema change, once every node evaluates expressions alike. Only the
 * metadata leader submits the changes. It belongs to loop 0.
 */
public final class IndexRebuilder {
  private record TableIndex(Table table, IndexSchema index) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(IndexRebuilder.class);
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 5_000;

  /** The SQLSTATE classes of failures that neither the rows, the definition nor a user caused. */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "40", "53", "55", "XX");

  private final EventLoop loop;
  private final SchemaRegistry schemas;
  private final SchemaChanger schemaChanger;
  private final ClusterVersion clusterVersion;
  private final BooleanSupplier isMetadataLeader;
  private final Set<Integer> failedIndexIds = new HashSet<>();
  private boolean running;

  public IndexRebuilder(
      EventLoop loop,
      SchemaRegistry schemas,
      SchemaChanger schemaChanger,
      ClusterVersion clusterVersion,
      BooleanSupplier isMetadataLeader) {
    this.loop = loop;
    this.schemas = schemas;
    this.schemaChanger = schemaChanger;
    this.clusterVersion = clusterVersion;
    this.isMetadataLeader = isMetadataLeader;
  }

  /** Looks for outdated indexes in the node's cached catalog, and in every later version. */
  public void watchCatalog() {
    schemas.addInstallListener(this::inspectCatalog);
    inspectCatalog();
  }

  /** Called on any thread. */
  private void inspectCatalog() {
    if (schemas.findLatestSchema() != null && streamOlderIndexes().findAny().isPresent()) {
      loop.execute(this::startPolling);
    }
  }

  private void startPolling() {
    if (!running) {
      running = true;
      loop.schedule(POLL_INTERVAL_MILLIS, this::rebuildNextIndex);
    }
  }

  /** Returns the public indexes of an older semantics version, without compiling them. */
  private Stream<TableIndex> streamOlderIndexes() {
    return requireNonNull(schemas.findLatestSchema()).getTables().stream()
        .flatMap(
            table ->
                table.getIndexes().stream()
                    .filter(index -> isOlderIndex(index.getIndex()))
                    .map(index -> new TableIndex(table.getTable(), index)));
  }

  private static boolean isOlderIndex(Index index) {
    IndexExpressions expressions = index.expressions();
    return index.state() == ElementState.PUBLIC
        && expressions != null
        && expressions.hasOlderSemantics();
  }

  private void rebuildNextIndex() {
    Optional<TableIndex> next =
        streamOlderIndexes()
            .filter(
                older ->
                    !failedIndexIds.contains(older.index.getIndex().id())
                        && older.index.isOutdated())
            .min(Comparator.comparingInt(older -> older.index.getIndex().id()));
    running = next.isPresent();
    if (next.isPresent()) {
      boolean canRebuild =
          isMetadataLeader.getAsBoolean()
              && clusterVersion.getActive() >= IndexExpressions.SEMANTICS_VERSION;
      Promise<Unit> attempt =
          canRebuild ? rebuildIndex(next.get().table, next.get().index.getIndex()) : Promise.done();
      attempt.onValue(_ -> loop.schedule(POLL_INTERVAL_MILLIS, this::rebuildNextIndex));
    }
  }

  private Promise<Unit> rebuildIndex(Table table, Index index) {
    LOGGER.info("Rebuilding index {} of table {} for this release", index.name(), table.name());
    return schemaChanger
        .changeSchema(
            "REINDEX INDEX " + index.name(),
            base -> bindReplacement(base, table, index.id()),
            RenameCommands::renameColumns,
            new StatementSettings(0, 0, new Cancellation(), IndexRebuilder::logNotice),
            new Promise<>())
        .recover(
            failure -> {
              if (failure instanceof SqlException error
                  && TRANSIENT_ERROR_CLASSES.contains(
                      error.getSqlState().getCode().substring(0, 2))) {
                LOGGER.info(
                    "Repeating the rebuild of index {}: {}", index.name(), error.getMessage());
                return loop.sleep(RETRY_DELAY_MILLIS);
              }
              LOGGER.warn(
                  "Cannot rebuild index {} of table {}; drop it and create it again",
                  index.name(),
                  table.name(),
                  failure);
              failedIndexIds.add(index.id());
              return Promise.done();
            });
  }

  /** Changes nothing if {@code base} no longer has the index. */
  private static SchemaChange bindReplacement(Catalog base, Table table, int indexId) {
    var scope = new NameScope(table.namespace().databaseId(), List.of());
    var draft = new CatalogDraft(base, scope, IndexRebuilder::logNotice);
    if (draft.findTable(table.id()) != null) {
      draft.editTable(
          table.id(),
          builder ->
              builder.indexes.replaceAll(
                  index ->
                      index.id() == indexId ? createReplacement(draft, table.id(), index) : index));
    }
    return draft.buildChange();
  }

  private static Index createReplacement(CatalogDraft draft, int tableId, Index index) {
    ChangedExpressions.checkPatterns(requireNonNull(index.expressions()));
    // Index expressions are immutable, so they never read the clock.
    var expressions =
        new StoredExpressions(
            draft,
            BoundIndex.FUNCTIONS,
            new DetachedContext(() -> 0),
            IndexExpressions.SEMANTICS_VERSION);
    return new Index(
        draft.allocateId(),
        index.name(),
        index.kind(),
        index.columnIds(),
        index.constraint(),
        ElementState.PUBLIC,
        new IndexDefinitions(draft, expressions, draft.getTable(tableId))
            .rebindExpressions(
                requireNonNull(index.expressions()), IndexExpressions.SEMANTICS_VERSION));
  }

  private static void logNotice(SqlException notice) {
    LOGGER.info("Notice of an index rebuild: {}", notice.getMessage());
  }
}
