package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Publication;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.StreamProperties;
import io.kindb.catalog.Table;
import io.kindb.control.BlockRequiredException;
import io.kindb.control.SchemaChange;
import io.kindb.sql.ast.DdlCommand.PublicationCommand;
import io.kindb.sql.ast.QualifiedName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Binds the statements on publications, and maintains the {@link StreamProperties} of tables. */
record PublicationCommands(CatalogDraft draft) {
  private static final int MAX_PUBLICATION_COUNT = 1_000;

  void applyCommand(PublicationCommand command) {
    switch (command) {
      case PublicationCommand.Create create -> createPublication(create);
      case PublicationCommand.AlterTables alter -> alterTables(alter);
      case PublicationCommand.SetProperties(String name, String newName, String publish) -> {
        Publication old = getPublication(name);
        if (!newName.equals(name)) {
          checkNameAvailable(newName);
        }
        draft.putObject(
            new Publication(
                old.id(),
                old.databaseId(),
                newName,
                old.hasAllTables(),
                old.streamIds(),
                publish == null ? old.operations() : parseOperations(publish)));
      }
      case PublicationCommand.Remove(List<String> names, boolean ifExists) ->
          names.stream()
              .distinct()
              .forEach(
                  name ->
                      findPublication(name)
                          .ifPresentOrElse(
                              publication -> draft.removeObject(publication.id()),
                              () ->
                                  draft.skipOrThrow(
                                      ifExists, Publication.createUndefinedError(name))));
    }
  }

  static void setReplicaIdentity(CatalogDraft draft, Table table, boolean isFull) {
    StreamProperties old = table.streamProperties();
    if (old.hasFullIdentity() != isFull) {
      draft.putTable(
          table.withStreamProperties(
              new StreamProperties(
                  old.id(), isFull, old.truncationVersion(), old.truncationName())));
    }
  }

  static void recordTruncation(CatalogDraft draft, Table table) {
    if (Publication.isPublished(draft.getBase(), table)) {
      StreamProperties old = table.streamProperties();
      draft.putTable(
          table.withStreamProperties(
              new StreamProperties(
                  old.id(),
                  old.hasFullIdentity(),
                  draft.getBase().version(),
                  StreamProperties.TableName.of(table))));
    }
  }

  /**
   * Only a block has a commit in a partition's log, which orders its TRUNCATE among the row
   * changes.
   */
  static SchemaChange requireBlockForTruncation(Catalog base, SchemaChange change) {
    if (base.tables().stream()
        .anyMatch(
            table ->
                change.truncatedTableIds().contains(table.id())
                    && Publication.isPublished(base, table))) {
      throw new BlockRequiredException();
    }
    return change;
  }

  private void createPublication(PublicationCommand.Create create) {
    draft.checkDatabaseWritable();
    checkNameAvailable(create.name());
    if (draft.getBase().streamObjects(Publication.class).count() >= MAX_PUBLICATION_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most " + MAX_PUBLICATION_COUNT + " publications");
    }
    draft.putObject(
        new Publication(
            draft.allocateId(),
            draft.getScope().databaseId(),
            create.name(),
            create.hasAllTables(),
            create.tables().stream().map(this::assignStreamId).distinct().toList(),
            create.publish() == null
                ? List.of(Publication.Operation.values())
                : parseOperations(create.publish())));
  }

  private void alterTables(PublicationCommand.AlterTables alter) {
    Publication old = getPublication(alter.name());
    if (old.hasAllTables()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "publication \"%s\" is defined as FOR ALL TABLES".formatted(old.name()));
    }
    boolean drops = alter.action() == PublicationCommand.TableAction.DROP;
    List<Integer> keptIds =
        alter.action() == PublicationCommand.TableAction.SET ? List.of() : old.streamIds();
    var streamIds = new LinkedHashSet<>(keptIds);
    for (QualifiedName name : alter.tables()) {
      int streamId = assignStreamId(name);
      if (keptIds.contains(streamId) != drops) {
        throw new SqlException(
            drops ? SqlState.UNDEFINED_OBJECT : SqlState.DUPLICATE_OBJECT,
            "relation \"%s\" is %s of publication \"%s\""
                .formatted(name.name(), drops ? "not part" : "already member", old.name()));
      }
      if (drops) {
        streamIds.remove(streamId);
      } else {
        streamIds.add(streamId);
      }
    }
    draft.putObject(
        new Publication(
            old.id(),
            old.databaseId(),
            old.name(),
            false,
            List.copyOf(streamIds),
            old.operations()));
  }

  private int assignStreamId(QualifiedName tableName) {
    Table table = draft.resolveTable(tableName);
    draft.putTable(table.withStreamProperties(table.streamProperties()));
    return table.streamProperties().id();
  }

  private static List<Publication.Operation> parseOperations(String publish) {
    return Stream.of(publish.split(","))
        .map(String::strip)
        .filter(word -> !word.isEmpty())
        .map(
            word ->
                Stream.of(Publication.Operation.values())
                    .filter(operation -> operation.name().equalsIgnoreCase(word))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new SqlException(
                                SqlState.SYNTAX_ERROR,
                                "unrecognized \"publish\" value: \"%s\"".formatted(word))))
        .distinct()
        .toList();
  }

  private void checkNameAvailable(String name) {
    if (findPublication(name).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "publication \"%s\" already exists".formatted(name));
    }
  }

  private Publication getPublication(String name) {
    return findPublication(name).orElseThrow(() -> Publication.createUndefinedError(name));
  }

  private Optional<Publication> findPublication(String name) {
    return draft.getCatalog().findObject(Publication.class, name);
  }
}
