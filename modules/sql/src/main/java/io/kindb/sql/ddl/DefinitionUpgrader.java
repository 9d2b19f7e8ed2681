package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import io.kindb.control.SchemaChanger;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.StatementSettings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each {@link DefinitionUpgrade} as an ordinary schema change. The catalog is the only record
 * of the progress. Only the metadata leader submits the changes. It belongs to loop 0.
 */
public final class DefinitionUpgrader {
  private record Task(Table table, DefinitionUpgrade upgrade) {}

  private record Failure(int tableId, String statement) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(DefinitionUpgrader.class);
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 5_000;

  /** The SQLSTATE classes of failures that neither the rows, the definition nor a user caused. */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "40", "53", "55", "XX");

  private final EventLoop loop;
  private final SchemaRegistry schemas;
  private final SchemaChanger schemaChanger;
  private final BooleanSupplier isMetadataLeader;
  private final Set<Failure> failures = new HashSet<>();

  /** The definitions that need no further change, so that each is bound only once. */
  private Map<Integer, Table> finishedTablesById = Map.of();

  private boolean running;

  public DefinitionUpgrader(
      EventLoop loop,
      SchemaRegistry schemas,
      SchemaChanger schemaChanger,
      BooleanSupplier isMetadataLeader) {
    this.loop = loop;
    this.schemas = schemas;
    this.schemaChanger = schemaChanger;
    this.isMetadataLeader = isMetadataLeader;
  }

  /** Inspects the node's cached catalog, and every later version. */
  public void watchCatalog() {
    schemas.addInstallListener(this::inspectCatalog);
    inspectCatalog();
  }

  /** Called on any thread. */
  private void inspectCatalog() {
    Schema schema = schemas.findLatestSchema();
    if (schema != null
        && schema.getCatalog().tables().stream().anyMatch(DefinitionUpgrader::hasOlderDefinition)) {
      loop.execute(this::startPolling);
    }
  }

  private static boolean hasOlderDefinition(Table table) {
    return Stream.of(
            table.indexes().stream()
                .flatMap(index -> Stream.ofNullable(index.expressions()))
                .map(IndexExpressions::semanticsVersion),
            table.checks().stream().map(CheckConstraint::semanticsVersion),
            table.columns().stream()
                .filter(column -> column.defaultExpression() != null)
                .map(Column::defaultSemanticsVersion))
        .flatMap(Function.identity())
        .anyMatch(version -> version < IndexExpressions.SEMANTICS_VERSION);
  }

  private void startPolling() {
    if (!running) {
      running = true;
      loop.schedule(POLL_INTERVAL_MILLIS, this::runNextTask);
    }
  }

  private void runNextTask() {
    Task task = findNextTask();
    running = task != null;
    if (task != null) {
      Promise<Unit> attempt =
          isMetadataLeader.getAsBoolean() ? runUpgrade(task.table, task.upgrade) : Promise.done();
      attempt.onValue(_ -> loop.schedule(POLL_INTERVAL_MILLIS, this::runNextTask));
    }
  }

  private @Nullable Task findNextTask() {
    Catalog catalog = requireNonNull(schemas.findLatestSchema()).getCatalog();
    Map<Integer, Table> previousTablesById = finishedTablesById;
    finishedTablesById = new HashMap<>();
    for (Table table : catalog.tables()) {
      if (table.isVisible() && !table.equals(previousTablesById.get(table.id()))) {
        for (DefinitionUpgrade upgrade : DefinitionUpgrade.listUpgrades(catalog, table)) {
          String lastStatement = requireNonNullElse(upgrade.fallback(), upgrade).statement();
          if (!failures.contains(new Failure(table.id(), lastStatement))) {
            return new Task(table, upgrade);
          }
        }
        reportDefaults(table);
      }
      finishedTablesById.put(table.id(), table);
    }
    return null;
  }

  private static void reportDefaults(Table table) {
    for (Column column : table.columns()) {
      if (column.isVisible() && ChangedExpressions.affectsDefault(column)) {
        LOGGER.warn(
            "The default of column {} of table {} may give another result than in release 0.2.0; check it and set it again",
            column.name(),
            table.name());
      }
    }
  }

  private Promise<Unit> runUpgrade(Table table, DefinitionUpgrade upgrade) {
    LOGGER.info("Converting a definition of release 0.2.0: {}", upgrade.statement());
    return schemaChanger
        .changeSchema(
            upgrade.statement(),
            base -> bindChange(base, table, upgrade),
            RenameCommands::renameColumns,
            new StatementSettings(0, 0, new Cancellation(), _ -> {}),
            new Promise<>())
        .recover(failure -> handleFailure(table, upgrade, failure));
  }

  /**
   * Changes nothing if another statement has altered {@code table}. The next poll then sees its
   * result.
   */
  private static SchemaChange bindChange(Catalog base, Table table, DefinitionUpgrade upgrade) {
    CatalogDraft draft = DefinitionUpgrade.createDraft(base, table);
    if (table.equals(draft.findTable(table.id()))) {
      upgrade.edit().accept(draft);
    }
    return draft.buildChange();
  }

  private Promise<Unit> handleFailure(
      Table table, DefinitionUpgrade upgrade, RuntimeException failure) {
    if (failure instanceof SqlException error
        && TRANSIENT_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2))) {
      LOGGER.info("Repeating {}: {}", upgrade.statement(), error.getMessage());
      return loop.sleep(RETRY_DELAY_MILLIS)
          .then(_ -> isMetadataLeader.getAsBoolean() ? runUpgrade(table, upgrade) : Promise.done());
    }
    LOGGER.warn(
        "Cannot convert a definition of release 0.2.0; drop it and create it again. {} failed: {}",
        upgrade.statement(),
        failure.getMessage());
    DefinitionUpgrade fallback = upgrade.fallback();
    if (fallback != null) {
      return runUpgrade(table, fallback);
    }
    failures.add(new Failure(table.id(), upgrade.statement()));
    return Promise.done();
  }
}
