package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.DdlCommand.CreateIndex;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.IndexKey;
import java.util.List;
import java.util.stream.Stream;

/** Binds CREATE INDEX. */
final class IndexCommands {
  /** PostgreSQL's {@code max_index_keys}. */
  private static final int MAX_COLUMN_COUNT = 32;

  private final CatalogDraft draft;
  private final StoredExpressions expressions;

  IndexCommands(CatalogDraft draft, StoredExpressions expressions) {
    this.expressions = expressions;
    this.draft = draft;
  }

  static void checkColumnCount(List<?> keyParts) {
    if (keyParts.size() > MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot use more than %d columns in an index".formatted(MAX_COLUMN_COUNT));
    }
  }

  void createIndex(CreateIndex command) {
    Table table = draft.resolveTable(command.table());
    checkColumnCount(command.key().parts());
    Index.Kind kind = chooseKind(command);
    IndexExpressions definition =
        new IndexDefinitions(draft, expressions, table)
            .defineExpressions(command.key(), command.ginClasses())
            .withNullsNotDistinct(command.nullsNotDistinct());
    List<Integer> includedIds = resolveIncludedColumns(draft, table, command.includedNames());

    String name =
        command.name() != null
            ? command.name()
            : ObjectNames.chooseRelationName(
                draft, table, listKeyNames(command.key(), command.includedNames()), "idx");
    if (draft.claimRelationName(table.namespace(), name, command.ifNotExists())) {
      var index =
          new Index(
              draft.allocateId(),
              name,
              kind,
              listColumnIds(definition),
              false,
              ElementState.PUBLIC,
              isPlain(definition) ? null : definition,
              includedIds,
              null,
              null);
      draft.editTable(table.id(), builder -> builder.indexes.add(index));
    }
  }

  static boolean isPlain(IndexExpressions definition) {
    return definition.listComputedTexts().isEmpty()
        && !definition.isInverted()
        && !definition.nullsNotDistinct();
  }

  /** See {@link Index#columnIds}. */
  static List<Integer> listColumnIds(IndexExpressions definition) {
    return isPlain(definition)
        ? definition.keys().stream().map(IndexExpressions.Key::columnId).toList()
        : definition.columns().stream().map(Column::id).toList();
  }

  /** Returns the parts of an index's default name. */
  static List<String> listKeyNames(IndexKey key, List<String> includedNames) {
    return ObjectNames.deriveKeyNames(
        Stream.<Expression>concat(
                key.parts().stream(),
                includedNames.stream()
                    .map(included -> new Expression.ColumnReference(null, included)))
            .toList());
  }

  static List<Integer> resolveIncludedColumns(CatalogDraft draft, Table table, List<String> names) {
    checkColumnCount(names);
    return ColumnCommands.resolveColumnIds(table, names, "column \"%s\" does not exist");
  }

  static Index.Kind chooseKind(CreateIndex command) {
    if (!command.ginClasses().isEmpty()) {
      if (command.unique() || !command.includedNames().isEmpty()) {
        throw SqlException.createUnsupported("a GIN index with UNIQUE or INCLUDE");
      }
      StorageParameters.checkGinParameters(command.storageParameters());
      return Index.Kind.SECONDARY;
    }
    Index.Kind kind = StorageParameters.parseIndexKind(command.storageParameters());
    if (command.unique() && kind != Index.Kind.SECONDARY) {
      throw SqlException.createUnsupported(
          (kind == Index.Kind.LOCAL ? "a local" : "an ordered") + " UNIQUE index");
    }
    return command.unique() ? Index.Kind.UNIQUE : kind;
  }
}
