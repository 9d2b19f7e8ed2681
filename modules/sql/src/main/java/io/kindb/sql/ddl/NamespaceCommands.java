package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.UserType;
import io.kindb.catalog.View;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.QualifiedName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Creates and drops databases and schemas. */
record NamespaceCommands(CatalogDraft draft, StoredExpressions expressions, RoleCommands roles) {
  private static final int MAX_DATABASE_COUNT = 256;

  void createDatabase(DdlCommand.DatabaseCommand.Create command) {
    roles.checkNewOwner(command.owner());
    if (draft.getBase().findDatabase(command.name()).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_DATABASE, "database \"%s\" already exists".formatted(command.name()));
    }
    if (draft.getBase().streamDatabases().count() >= MAX_DATABASE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most " + MAX_DATABASE_COUNT + " databases");
    }
    draft.putObject(new DatabaseEntry(draft.allocateId(), command.name()));
  }

  void dropDatabase(DdlCommand.DatabaseCommand.Remove command) {
    DatabaseEntry database = draft.getBase().findDatabase(command.name()).orElse(null);
    if (database == null) {
      draft.skipOrThrow(
          command.ifExists(),
          new SqlException(
              SqlState.INVALID_CATALOG_NAME,
              "database \"%s\" does not exist".formatted(command.name())));
      return;
    }
    if (DatabaseEntry.BUILT_IN.contains(database)) {
      throw SqlException.createUnsupported("dropping the built-in database " + database.name());
    }
    // Only its abort removes the slot that an import holds in its source.
    if (DatabaseLock.findLock(draft.getBase(), database.id())
        .filter(lock -> lock.token().startsWith(DatabaseLock.IMPORT_TOKEN_PREFIX))
        .isPresent()) {
      throw new SqlException(
              SqlState.OBJECT_IN_USE, "database \"%s\" is being loaded".formatted(database.name()))
          .withField(SqlException.Field.HINT, "Run 'kindb import abort' first.");
    }
    Catalog contents = draft.getBase().selectDatabase(database.id());
    contents.tables().forEach(table -> draft.removeTable(table.id()));
    draft.removeForeignKeys(Set.copyOf(contents.foreignKeys())::contains);
    contents.sequences().forEach(sequence -> draft.removeSequence(sequence.id()));
    Stream.of(
            EnumType.class,
            NamespaceEntry.class,
            DatabaseLock.class,
            Publication.class,
            Routine.class,
            View.class,
            Domain.class)
        .flatMap(contents::streamObjects)
        .forEach(object -> draft.removeObject(object.id()));
    draft.removeObject(database.id());
  }

  /** A new lock needs a database without tables, so unchecked writes reach no existing one. */
  void lockDatabase(DdlCommand.LockDatabase command) {
    draft.checkDatabaseWritable();
    int databaseId = draft.getScope().databaseId();
    if (draft
        .getBase()
        .findDatabase(command.name())
        .filter(entry -> entry.id() == databaseId)
        .isEmpty()) {
      throw SqlException.createUnsupported("locking another database than the session's");
    }
    Optional<Integer> lockId =
        DatabaseLock.findLock(draft.getBase(), databaseId).map(DatabaseLock::id);
    if (command.token() == null) {
      lockId.ifPresent(draft::removeObject);
    } else if (lockId.isEmpty() && !draft.getCatalog().tables().isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "database \"%s\" already has tables".formatted(command.name()));
    } else {
      draft.putObject(
          new DatabaseLock(
              lockId.orElseGet(draft::allocateId),
              databaseId,
              command.token(),
              command.allowsReads()));
    }
  }

  void createSchema(DdlCommand.CreateSchema command) {
    String name = command.name();
    roles.checkNewOwner(command.owner());
    if (name.startsWith("pg_")) {
      throw new SqlException(
          SqlState.RESERVED_NAME, "unacceptable schema name \"%s\"".formatted(name));
    }
    if (hasSchema(name)) {
      draft.skipOrThrow(
          command.ifNotExists(),
          new SqlException(
              SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(name)));
    } else {
      setExistence(draft.getScope().getNamespace(name), true);
    }
  }

  void checkSchemaOwner(DdlCommand.SetSchemaOwner command) {
    if (!hasSchema(command.name())) {
      throw createUndefinedError(command.name());
    }
    roles.checkNewOwner(command.owner());
  }

  void dropSchemas(DdlCommand.DropSchemas command) {
    for (String name : new LinkedHashSet<>(command.names())) {
      if (CatalogDraft.SYSTEM_SCHEMAS.contains(name)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop schema %s because it is required by the database system".formatted(name));
      }
      if (hasSchema(name)) {
        dropSchema(draft.getScope().getNamespace(name), command.cascade());
      } else {
        draft.skipOrThrow(command.ifExists(), createUndefinedError(name));
      }
    }
  }

  private void dropSchema(NamespaceKey namespace, boolean cascade) {
    List<QualifiedName> typeNames = listTypeNames(EnumType.class, namespace);
    List<QualifiedName> domainNames = listTypeNames(Domain.class, namespace);
    if (!cascade
        && (!typeNames.isEmpty()
            || !domainNames.isEmpty()
            || streamRelations(namespace).findAny().isPresent())) {
      throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop schema %s because other objects depend on it"
                  .formatted(namespace.schemaName()))
          .withField(
              SqlException.Field.HINT, "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    for (DdlCommand.RelationKind kind :
        List.of(
            DdlCommand.RelationKind.VIEW,
            DdlCommand.RelationKind.TABLE,
            DdlCommand.RelationKind.SEQUENCE)) {
      List<QualifiedName> names =
          streamRelations(namespace)
              .filter(relation -> relation.getKind() == kind)
              .map(relation -> CatalogRelation.qualifyName(namespace, relation.getName()))
              .toList();
      new DropCommands(draft, true).dropRelations(new DdlCommand.Drop(kind, names, false, true));
    }
    new EnumCommands(draft, expressions)
        .applyCommand(new DdlCommand.TypeCommand.DropTypes(typeNames, false, true), roles);
    new DomainCommands(draft, expressions, roles)
        .applyCommand(new DdlCommand.DomainCommand.Remove(domainNames, false, true));
    setExistence(namespace, false);
  }

  /** An entry exists where the schema's existence differs from that in a new database. */
  private void setExistence(NamespaceKey namespace, boolean exists) {
    draft.checkDatabaseWritable();
    draft
        .getCatalog()
        .findNamespaceEntry(namespace)
        .ifPresentOrElse(
            entry -> draft.removeObject(entry.id()),
            () -> draft.putObject(new NamespaceEntry(draft.allocateId(), namespace, !exists)));
  }

  private <T extends CatalogObject & UserType> List<QualifiedName> listTypeNames(
      Class<T> kind, NamespaceKey namespace) {
    return draft
        .getCatalog()
        .streamObjects(kind)
        .filter(type -> type.getNamespace().equals(namespace))
        .map(type -> CatalogRelation.qualifyName(namespace, type.name()))
        .toList();
  }

  private Stream<CatalogRelation> streamRelations(NamespaceKey namespace) {
    return CatalogRelation.streamRelations(draft.getCatalog())
        .filter(relation -> relation.getNamespace().equals(namespace));
  }

  private boolean hasSchema(String name) {
    return CatalogDraft.SYSTEM_SCHEMAS.contains(name)
        || draft.getCatalog().hasNamespace(draft.getScope().getNamespace(name));
  }

  private static SqlException createUndefinedError(String name) {
    return new SqlException(
        SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(name));
  }
}
