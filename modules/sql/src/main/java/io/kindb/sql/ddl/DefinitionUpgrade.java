package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One schema change that converts a definition of an earlier release.
 *
 * @param statement the text in {@code kindb.schema_changes} and in the log
 * @param fallback the change that runs if the rows or the expression make this one fail
 */
record DefinitionUpgrade(
    String statement, Consumer<CatalogDraft> edit, @Nullable DefinitionUpgrade fallback) {
  /** Matches a function's alias with one column, and a name of three parts. */
  private static final Pattern OUTDATED_NAME_CANDIDATE =
      Pattern.compile(
          "\\) AS NAME\\(NAME\\)|\\.NAME\\.".replace("NAME", "(?:\"[^\"]*+\"|[^\\s\"().,]++)++"));

  /** A test that needs no binding, and has false positives. */
  static boolean mayHaveOutdatedNames(View view) {
    return OUTDATED_NAME_CANDIDATE.matcher(view.definition()).find();
  }

  /**
   * Returns the change after which a dump of {@code view} has the same meaning in PostgreSQL, or
   * null if it needs none. The change applies only to a catalog that has {@code view} unchanged.
   */
  static @Nullable DefinitionUpgrade findViewUpgrade(
      Schema schema, View view, QueryAnalyzer analyzer) {
    if (!mayHaveOutdatedNames(view)
        || !new ViewCommands(createDraft(schema.getCatalog(), view.namespace()), analyzer)
            .hasOutdatedNames(view, schema)) {
      return null;
    }
    return new DefinitionUpgrade(
        "CREATE OR REPLACE VIEW " + formatName(view.namespace(), view.name()),
        draft -> new ViewCommands(draft, analyzer).convertView(view),
        null);
  }

  /** Each change applies only to a catalog that has {@code table} unchanged. */
  static List<DefinitionUpgrade> listUpgrades(Catalog catalog, Table table) {
    var upgrades = new ArrayList<DefinitionUpgrade>();
    for (Index index : table.indexes()) {
      if (index.state() == ElementState.PUBLIC
          && ChangedExpressions.affectsIndex(index.expressions())) {
        upgrades.add(createIndexUpgrade(table, index, null));
      }
    }
    for (Column column : table.columns()) {
      String text =
          qualifyNames(
              catalog, table, column.defaultExpression(), column.defaultSemanticsVersion());
      if (text != null && column.isVisible()) {
        upgrades.add(createDefaultUpgrade(table, column, text));
      }
    }
    for (CheckConstraint check : table.checks()) {
      DefinitionUpgrade upgrade =
          check.state() == ElementState.PUBLIC ? findCheckUpgrade(catalog, table, check) : null;
      if (upgrade != null) {
        upgrades.add(upgrade);
      }
    }
    return upgrades;
  }

  /**
   * As {@link #listUpgrades}, for the indexes of release 0.4.0 that compute with text search. A
   * bulk load needs its table unchanged, so those of a hidden database wait until it is readable.
   */
  static List<DefinitionUpgrade> listSearchUpgrades(Catalog catalog, Table table) {
    return table.indexes().stream()
        .filter(
            index ->
                index.state() == ElementState.PUBLIC
                    && ChangedExpressions.affectsSearchIndex(index.expressions())
                    && DatabaseLock.isReadable(catalog, table))
        .map(index -> createIndexUpgrade(table, index, createInvalidation(table, index)))
        .toList();
  }

  /** After a failed rebuild, the old entries would hide rows, and admit duplicates. */
  private static DefinitionUpgrade createInvalidation(Table table, Index index) {
    Index stale =
        index.withExpressions(
            requireNonNull(index.expressions())
                .withSemanticsVersion(IndexExpressions.STALE_SEMANTICS_VERSION));
    return new DefinitionUpgrade(
        "-- Stop using the index " + formatName(table.namespace(), index.name()),
        draft ->
            draft.editTable(
                table.id(), builder -> builder.indexes.set(builder.indexes.indexOf(index), stale)),
        null);
  }

  private static DefinitionUpgrade createIndexUpgrade(
      Table table, Index index, @Nullable DefinitionUpgrade fallback) {
    return new DefinitionUpgrade(
        "REINDEX INDEX " + formatName(table.namespace(), index.name()),
        draft -> replaceIndex(draft, table, index),
        fallback);
  }

  /** A name without a schema means a relation of {@code namespace}, or else of {@code public}. */
  static CatalogDraft createDraft(Catalog catalog, NamespaceKey namespace) {
    return new CatalogDraft(
        catalog,
        new NameScope(namespace.databaseId(), List.of(namespace.schemaName(), "public")),
        _ -> {});
  }

  /**
   * Returns null unless {@code text} is of release 0.2.0, and names a relation without its schema.
   */
  private static @Nullable String qualifyNames(
      Catalog catalog, Table table, @Nullable String text, int semanticsVersion) {
    if (text == null || semanticsVersion >= IndexExpressions.SEMANTICS_VERSION) {
      return null;
    }
    String qualified =
        RegclassConstants.qualifyStoredNames(
            text, name -> createDraft(catalog, table.namespace()).findRelation(name));
    return qualified.equals(text) ? null : qualified;
  }

  private static DefinitionUpgrade createDefaultUpgrade(Table table, Column column, String text) {
    return new DefinitionUpgrade(
        formatAlteration(
            table,
            "ALTER COLUMN %s SET DEFAULT %s"
                .formatted(Identifiers.quoteIdentifier(column.name()), text)),
        draft ->
            draft.editColumn(
                table.id(),
                column.id(),
                builder -> {
                  builder.defaultExpression = text;
                  builder.defaultSemanticsVersion = IndexExpressions.SEMANTICS_VERSION;
                }),
        null);
  }

  private static @Nullable DefinitionUpgrade findCheckUpgrade(
      Catalog catalog, Table table, CheckConstraint check) {
    String qualified = qualifyNames(catalog, table, check.expression(), check.semanticsVersion());
    boolean isAffected = ChangedExpressions.affectsCheck(table, check);
    if (qualified == null && !isAffected) {
      return null;
    }
    String text =
        ImplicitCasts.addArrayCasts(table, qualified == null ? check.expression() : qualified);
    String name = Identifiers.quoteIdentifier(check.name());
    String statement =
        formatAlteration(
            table, "DROP CONSTRAINT %s, ADD CONSTRAINT %s CHECK (%s)".formatted(name, name, text));
    if (!isAffected) {
      return new DefinitionUpgrade(
          statement,
          draft -> replaceCheck(draft, table, check, check.id(), text, check.validated()),
          null);
    }
    var invalidation =
        new DefinitionUpgrade(
            statement + " NOT VALID",
            draft -> replaceCheck(draft, table, check, check.id(), text, /* validated= */ false),
            null);
    // Only a constraint with a new id is validated against the rows.
    return check.validated()
        ? new DefinitionUpgrade(
            statement,
            draft ->
                replaceCheck(draft, table, check, draft.allocateId(), text, /* validated= */ true),
            invalidation)
        : invalidation;
  }

  private static void replaceCheck(
      CatalogDraft draft,
      Table table,
      CheckConstraint check,
      int id,
      String text,
      boolean validated) {
    var replacement =
        new CheckConstraint(
            id,
            check.name(),
            text,
            check.columnIds(),
            validated,
            ElementState.PUBLIC,
            IndexExpressions.SEMANTICS_VERSION);
    draft.editTable(
        table.id(), builder -> builder.checks.set(builder.checks.indexOf(check), replacement));
  }

  private static void replaceIndex(CatalogDraft draft, Table table, Index index) {
    IndexExpressions old =
        requireNonNull(index.expressions())
            .mapTexts(text -> ImplicitCasts.addArrayCasts(table, text));
    ChangedExpressions.checkPatterns(old);
    // Index expressions are immutable, so they never read the clock.
    var expressions =
        new StoredExpressions(draft, BoundIndex.FUNCTIONS, new DetachedContext(() -> 0));
    var replacement =
        new Index(
            draft.allocateId(),
            index.name(),
            index.kind(),
            index.columnIds(),
            index.constraint(),
            ElementState.PUBLIC,
            new IndexDefinitions(draft, expressions, table).rebindExpressions(old));
    draft.editTable(
        table.id(), builder -> builder.indexes.set(builder.indexes.indexOf(index), replacement));
  }

  private static String formatAlteration(Table table, String action) {
    return "ALTER TABLE " + formatName(table.namespace(), table.name()) + " " + action;
  }

  private static String formatName(NamespaceKey namespace, String relationName) {
    return Identifiers.quoteIdentifier(namespace.schemaName())
        + "."
        + Identifiers.quoteIdentifier(relationName);
  }
}
