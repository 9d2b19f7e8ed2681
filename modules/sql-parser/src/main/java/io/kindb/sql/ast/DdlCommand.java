package io.kindb.sql.ast;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link DdlStatement} does. */
public sealed interface DdlCommand {
  /** CREATE TABLE. {@code constraints} includes the key and CHECK constraints of its columns. */
  record CreateTable(
      QualifiedName name,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      List<LikeClause> likeClauses,
      List<TableConstraint> constraints,
      List<Option> storageParameters)
      implements DdlCommand {}

  /**
   * {@code LIKE source}, whose columns precede the written one at {@code columnIndex}.
   *
   * @param includedOptions the words after INCLUDING, in lower case, with ALL expanded
   */
  record LikeClause(QualifiedName source, int columnIndex, Set<String> includedOptions) {}

  /** {@code CREATE TABLE name [(columnNames)] AS query [WITH [NO] DATA]}. */
  record CreateTableAs(
      QualifiedName name,
      boolean ifNotExists,
      List<String> columnNames,
      List<Option> storageParameters,
      Query query,
      boolean withData)
      implements DdlCommand {}

  /** {@code CREATE [OR REPLACE] VIEW name [(columnNames)] AS query}. */
  record CreateView(QualifiedName name, boolean replaces, List<String> columnNames, Query query)
      implements DdlCommand {}

  record RenameViewColumn(QualifiedName name, boolean ifExists, AlterAction.RenameColumn action)
      implements DdlCommand {}

  record AlterTable(QualifiedName name, boolean ifExists, List<AlterAction> actions)
      implements DdlCommand {}

  /**
   * CREATE INDEX. Every index is built as if CONCURRENTLY were given.
   *
   * @param ginClasses for a GIN index, the operator class of each part of the key, which is empty
   *     for the default. Otherwise none.
   */
  record CreateIndex(
      @Nullable String name,
      QualifiedName table,
      boolean unique,
      boolean ifNotExists,
      IndexKey key,
      List<String> ginClasses,
      List<String> includedNames,
      boolean nullsNotDistinct,
      List<Option> storageParameters)
      implements DdlCommand {}

  record CreateSequence(QualifiedName name, boolean ifNotExists, SequenceOptions options)
      implements DdlCommand {}

  /** {@code ALTER SEQUENCE name [AS type] [CACHE cacheSize] [OWNED BY owner]}. */
  record AlterSequence(
      QualifiedName name, boolean ifExists, SequenceChange change, @Nullable Owner owner)
      implements DdlCommand {
    public record Owner(QualifiedName table, String columnName) {}
  }

  /** {@code CREATE SCHEMA [IF NOT EXISTS] name [AUTHORIZATION owner]}. */
  record CreateSchema(String name, boolean ifNotExists, @Nullable String owner)
      implements DdlCommand {}

  record DropSchemas(List<String> names, boolean ifExists, boolean cascade) implements DdlCommand {}

  /**
   * {@code ALTER DATABASE name SET kindb.lock = token, hidden | readable}, or with a null {@code
   * token}, {@code RESET kindb.lock}.
   */
  record LockDatabase(String name, @Nullable String token, boolean allowsReads)
      implements DdlCommand {}

  /** CREATE, ALTER or DROP of a publication. {@code publish} is that option's value, or null. */
  sealed interface PublicationCommand extends DdlCommand {
    record Create(
        String name, boolean hasAllTables, List<QualifiedName> tables, @Nullable String publish)
        implements PublicationCommand {}

    enum TableAction {
      ADD,
      SET,
      DROP
    }

    record AlterTables(String name, TableAction action, List<QualifiedName> tables)
        implements PublicationCommand {}

    record SetProperties(String name, String newName, @Nullable String publish)
        implements PublicationCommand {}

    record Remove(List<String> names, boolean ifExists) implements PublicationCommand {}
  }

  /** CREATE or DROP of a database. */
  sealed interface DatabaseCommand extends DdlCommand {
    record Create(String name, @Nullable String owner) implements DatabaseCommand {}

    /** {@code force} terminates the database's sessions. */
    record Remove(String name, boolean ifExists, boolean force) implements DatabaseCommand {}
  }

  /** {@code ALTER kind name RENAME TO newName}. */
  record Rename(RelationKind kind, QualifiedName name, boolean ifExists, String newName)
      implements DdlCommand {}

  /** {@code ALTER kind name OWNER TO owner}; {@code owner} is null for CURRENT_USER. */
  record SetOwner(RelationKind kind, QualifiedName name, boolean ifExists, @Nullable String owner)
      implements DdlCommand {}

  /** {@code ALTER SCHEMA name OWNER TO owner}; {@code owner} is null for CURRENT_USER. */
  record SetSchemaOwner(String name, @Nullable String owner) implements DdlCommand {}

  /**
   * COMMENT ON.
   *
   * @param name that of the object or, if {@code member} is not empty, of its relation or domain
   * @param function not null exactly for a function
   * @param text empty to remove the comment
   */
  record SetComment(
      ObjectKind kind,
      QualifiedName name,
      String member,
      RoutineCommand.@Nullable Reference function,
      String text)
      implements DdlCommand {
    /** The keyword after ON. */
    public enum ObjectKind {
      TABLE,
      VIEW,
      INDEX,
      SEQUENCE,
      COLUMN,
      CONSTRAINT,
      DOMAIN_CONSTRAINT,
      TRIGGER,
      TYPE,
      DOMAIN,
      FUNCTION,
      SCHEMA,
      PUBLICATION,
      DATABASE,
      ROLE
    }
  }

  /** A statement such as CREATE EXTENSION, which has no effect but {@code notice}. */
  record Skipped(String commandTag, String notice) implements DdlCommand {}

  record Drop(RelationKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements DdlCommand {}

  /** TRUNCATE. With {@code skipsTriggers}, the session fires those itself. */
  record Truncate(
      List<QualifiedName> tables, boolean restartIdentity, boolean cascade, boolean skipsTriggers)
      implements DdlCommand {}

  /** LOCK TABLE, in a mode that excludes other writers. */
  record LockTable(List<QualifiedName> tables) implements DdlCommand {}

  /** A statement that changes roles. */
  sealed interface RoleCommand extends DdlCommand {
    String getCommandTag();

    /** A null component was not given. An empty {@code password} removes it. */
    record Attributes(
        @Nullable Boolean canLogin,
        @Nullable Boolean superuser,
        @Nullable Boolean replication,
        @Nullable String password,
        @Nullable Integer connectionLimit) {}

    record Create(String name, Attributes attributes, List<String> grantedNames)
        implements RoleCommand {
      @Override
      public String getCommandTag() {
        return "CREATE ROLE";
      }
    }

    /** {@code name} is null for CURRENT_USER. */
    record Alter(@Nullable String name, Attributes attributes) implements RoleCommand {
      @Override
      public String getCommandTag() {
        return "ALTER ROLE";
      }
    }

    /**
     * ALTER ROLE with SET or RESET.
     *
     * @param name null for CURRENT_USER
     * @param settingName null for RESET ALL
     * @param values empty for RESET and DEFAULT
     */
    record Configure(@Nullable String name, @Nullable String settingName, List<String> values)
        implements RoleCommand {
      @Override
      public String getCommandTag() {
        return "ALTER ROLE";
      }
    }

    record Remove(List<String> names, boolean ifExists) implements RoleCommand {
      @Override
      public String getCommandTag() {
        return "DROP ROLE";
      }
    }

    /**
     * GRANT or REVOKE of privileges on relations.
     *
     * @param privilegeNames empty for ALL
     * @param objectKind table, sequence, schema or database, or tables or sequences for all those
     *     in the schemas {@code names}
     */
    record SetPrivileges(
        boolean grants,
        List<String> privilegeNames,
        String objectKind,
        List<QualifiedName> names,
        List<String> roleNames)
        implements RoleCommand {
      @Override
      public String getCommandTag() {
        return grants ? "GRANT" : "REVOKE";
      }
    }

    /** GRANT or REVOKE of membership. */
    record SetMembership(boolean grants, List<String> grantedNames, List<String> memberNames)
        implements RoleCommand {
      @Override
      public String getCommandTag() {
        return grants ? "GRANT ROLE" : "REVOKE ROLE";
      }
    }
  }

  /** CREATE, ALTER or DROP of an enum type. */
  sealed interface TypeCommand extends DdlCommand {
    record Create(QualifiedName name, List<String> labels) implements TypeCommand {}

    /** {@code ADD VALUE label [BEFORE | AFTER neighbor]}. */
    record AddLabel(
        QualifiedName name,
        boolean ifNotExists,
        String label,
        boolean before,
        @Nullable String neighbor)
        implements TypeCommand {}

    record RenameLabel(QualifiedName name, String label, String newLabel) implements TypeCommand {}

    record RenameType(QualifiedName name, String newName) implements TypeCommand {}

    /** {@code owner} is null for CURRENT_USER. */
    record SetTypeOwner(QualifiedName name, @Nullable String owner) implements TypeCommand {}

    record DropTypes(List<QualifiedName> names, boolean ifExists, boolean cascade)
        implements TypeCommand {}
  }

  /** CREATE, ALTER or DROP of a domain. Its parts are expressed as those of a column. */
  sealed interface DomainCommand extends DdlCommand {
    record Create(QualifiedName name, TypeName type, List<AlterAction> actions)
        implements DomainCommand {}

    record Alter(QualifiedName name, AlterAction action) implements DomainCommand {}

    record RenameDomain(QualifiedName name, String newName) implements DomainCommand {}

    /** {@code owner} is null for CURRENT_USER. */
    record SetDomainOwner(QualifiedName name, @Nullable String owner) implements DomainCommand {}

    record Remove(List<QualifiedName> names, boolean ifExists, boolean cascade)
        implements DomainCommand {}
  }

  /** The objects that share the namespace of relations. */
  enum RelationKind {
    TABLE,
    INDEX,
    SEQUENCE,
    VIEW
  }

  /** A statement on functions or triggers. */
  record OfRoutine(RoutineCommand command) implements DdlCommand {}
}
