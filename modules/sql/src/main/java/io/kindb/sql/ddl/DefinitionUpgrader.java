package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.control.SchemaChange;
import io.kindb.control.SchemaChanger;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.StatementSettings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each {@link DefinitionUpgrade} as an ordinary schema change. The catalog is the only record
 * of the progress. Only the metadata leader submits the changes. It belongs to loop 0.
 */
public final class DefinitionUpgrader {
  /**
   * The conversion of a table or view.
   *
   * @param isCurrent tests that no other statement has altered it in a draft
   */
  private record Task(
      int relationId,
      NamespaceKey namespace,
      Predicate<CatalogDraft> isCurrent,
      DefinitionUpgrade upgrade) {}

  private record Failure(int relationId, String statement) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(DefinitionUpgrader.class);
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 5_000;

  /** The SQLSTATE classes of failures that neither the rows, the definition nor a user caused. */
  private static final Set<String> TRANSIENT_ERROR_CLASSES = Set.of("08", "40", "53", "55", "XX");

  private final EventLoop loop;
  private final SchemaRegistry schemas;
  private final SchemaChanger schemaChanger;
  private final QueryAnalyzer analyzer;
  private final BooleanSupplier isMetadataLeader;
  private final Set<Failure> failures = new HashSet<>();

  /** The definitions that need no further change, so that each is bound only once. */
  private Map<Integer, Table> finishedTablesById = Map.of();

  /** The result of each view's inspection, which is empty if the view needs no change. */
  private Map<View, Optional<DefinitionUpgrade>> upgradesByView = Map.of();

  private boolean running;

  public DefinitionUpgrader(
      EventLoop loop,
      SchemaRegistry schemas,
      SchemaChanger schemaChanger,
      QueryAnalyzer analyzer,
      BooleanSupplier isMetadataLeader) {
    this.loop = loop;
    this.schemas = schemas;
    this.schemaChanger = schemaChanger;
    this.analyzer = analyzer;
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
        && (schema.getCatalog().tables().stream()
                .anyMatch(table -> hasOlderDefinition(schema.getCatalog(), table))
            || streamViewCandidates(schema).findAny().isPresent())) {
      loop.execute(this::startPolling);
    }
  }

  private static Stream<View> streamViewCandidates(Schema schema) {
    return schema
        .getCatalog()
        .streamObjects(View.class)
        .filter(DefinitionUpgrade::mayHaveOutdatedNames);
  }

  private static boolean hasOlderDefinition(Catalog catalog, Table table) {
    return Stream.of(
                table.indexes().stream()
                    .flatMap(index -> Stream.ofNullable(index.expressions()))
                    .map(IndexExpressions::semanticsVersion),
                table.checks().stream().map(CheckConstraint::semanticsVersion),
                table.columns().stream()
                    .filter(column -> column.defaultExpression() != null)
                    .map(Column::defaultSemanticsVersion))
            .flatMap(Function.identity())
            .anyMatch(version -> version < IndexExpressions.SEMANTICS_VERSION)
        || !DefinitionUpgrade.listSearchUpgrades(catalog, table).isEmpty();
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
          isMetadataLeader.getAsBoolean() ? runUpgrade(task, task.upgrade) : Promise.done();
      attempt.onValue(_ -> loop.schedule(POLL_INTERVAL_MILLIS, this::runNextTask));
    }
  }

  private @Nullable Task findNextTask() {
    Schema schema = requireNonNull(schemas.findLatestSchema());
    Task task = findTableTask(schema.getCatalog());
    task = task != null ? task : findViewTask(schema);
    return task != null ? task : findSearchTask(schema.getCatalog());
  }

  private @Nullable Task findTableTask(Catalog catalog) {
    Map<Integer, Table> previousTablesById = finishedTablesById;
    finishedTablesById = new HashMap<>();
    for (Table table : catalog.tables()) {
      if (table.isVisible() && !table.equals(previousTablesById.get(table.id()))) {
        for (DefinitionUpgrade upgrade : DefinitionUpgrade.listUpgrades(catalog, table)) {
          if (!hasFailed(table.id(), upgrade)) {
            return createTask(table, upgrade);
          }
        }
        reportDefaults(table);
      }
      finishedTablesById.put(table.id(), table);
    }
    return null;
  }

  private @Nullable Task findViewTask(Schema schema) {
    Map<View, Optional<DefinitionUpgrade>> previousUpgrades = upgradesByView;
    upgradesByView = new LinkedHashMap<>();
    for (View view : streamViewCandidates(schema).toList()) {
      upgradesByView.put(
          view,
          requireNonNullElseGet(
              previousUpgrades.get(view),
              () ->
                  Optional.ofNullable(DefinitionUpgrade.findViewUpgrade(schema, view, analyzer))));
    }
    for (var entry : upgradesByView.entrySet()) {
      View view = entry.getKey();
      DefinitionUpgrade upgrade = entry.getValue().orElse(null);
      if (upgrade != null && !hasFailed(view.id(), upgrade)) {
        return new Task(
            view.id(),
            view.namespace(),
            draft -> draft.getBase().objects().contains(view),
            upgrade);
      }
    }
    return null;
  }

  private @Nullable Task findSearchTask(Catalog catalog) {
    return catalog.tables().stream()
        .filter(Table::isVisible)
        .flatMap(
            table ->
                DefinitionUpgrade.listSearchUpgrades(catalog, table).stream()
                    .filter(upgrade -> !hasFailed(table.id(), upgrade))
                    .map(upgrade -> createTask(table, upgrade)))
        .findFirst()
        .orElse(null);
  }

  private static Task createTask(Table table, DefinitionUpgrade upgrade) {
    return new Task(
        table.id(), table.namespace(), draft -> table.equals(draft.findTable(table.id())), upgrade);
  }

  private boolean hasFailed(int relationId, DefinitionUpgrade upgrade) {
    return failures.contains(
        new Failure(relationId, requireNonNullElse(upgrade.fallback(), upgrade).statement()));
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

  private Promise<Unit> runUpgrade(Task task, DefinitionUpgrade upgrade) {
    LOGGER.info("Converting a definition of an earlier release: {}", upgrade.statement());
    return schemaChanger
        .changeSchema(
            upgrade.statement(),
            base -> bindChange(base, task, upgrade),
            RenameCommands::renameColumns,
            new StatementSettings(0, 0, new Cancellation(), _ -> {}),
            new Promise<>())
        .recover(failure -> handleFailure(task, upgrade, failure));
  }

  /**
   * Changes nothing if another statement has altered the relation. The next poll then sees its
   * result.
   */
  private static SchemaChange bindChange(Catalog base, Task task, DefinitionUpgrade upgrade) {
    CatalogDraft draft = DefinitionUpgrade.createDraft(base, task.namespace);
    if (task.isCurrent.test(draft)) {
      upgrade.edit().accept(draft);
    }
    return draft.buildChange();
  }

  private Promise<Unit> handleFailure(
      Task task, DefinitionUpgrade upgrade, RuntimeException failure) {
    if (failure instanceof SqlException error
        && TRANSIENT_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2))) {
      LOGGER.info("Repeating {}: {}", upgrade.statement(), error.getMessage());
      return loop.sleep(RETRY_DELAY_MILLIS)
          .then(_ -> isMetadataLeader.getAsBoolean() ? runUpgrade(task, upgrade) : Promise.done());
    }
    LOGGER.warn(
        "Cannot convert a definition of an earlier release; drop it and create it again. {} failed: {}",
        upgrade.statement(),
        failure.getMessage());
    DefinitionUpgrade fallback = upgrade.fallback();
    if (fallback != null) {
      return runUpgrade(task, fallback);
    }
    failures.add(new Failure(task.relationId, upgrade.statement()));
    return Promise.done();
  }
}
