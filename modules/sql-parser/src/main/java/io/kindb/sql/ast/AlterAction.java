package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE. */
public sealed interface AlterAction {
  record AddColumn(ColumnDefinition column, List<TableConstraint> constraints, boolean ifNotExists)
      implements AlterAction {}

  record DropColumn(String columnName, boolean ifExists, boolean cascade) implements AlterAction {}

  record RenameColumn(String columnName, String newName) implements AlterAction {}

  /** SET NOT NULL, or DROP NOT NULL if {@code notNull} is false. */
  record SetNotNull(String columnName, boolean notNull) implements AlterAction {}

  /** SET DEFAULT, or DROP DEFAULT if {@code expression} is null. */
  record SetDefault(String columnName, @Nullable Expression expression) implements AlterAction {}

  record SetType(String columnName, TypeName type, @Nullable Expression using)
      implements AlterAction {}

  record AddIdentity(String columnName, ColumnDefinition.Identity identity)
      implements AlterAction {}

  record DropIdentity(String columnName, boolean ifExists) implements AlterAction {}

  record DropExpression(String columnName, boolean ifExists) implements AlterAction {}

  record AddConstraint(TableConstraint constraint) implements AlterAction {}

  record DropConstraint(String name, boolean ifExists, boolean cascade) implements AlterAction {}

  record ValidateConstraint(String name) implements AlterAction {}

  record RenameConstraint(String name, String newName) implements AlterAction {}

  /** {@code SET (parameters)}. */
  record SetStorageParameters(List<Option> parameters) implements AlterAction {}

  /** {@code REPLICA IDENTITY FULL} or {@code DEFAULT}. */
  record SetReplicaIdentity(boolean isFull) implements AlterAction {}

  /** ENABLE or DISABLE TRIGGER. {@code name} is null for USER. */
  record SetTriggerState(@Nullable String name, boolean isEnabled) implements AlterAction {}

  /** {@code SET STATISTICS} or {@code SET STORAGE}, which have no effect. */
  record SetColumnHint(String columnName) implements AlterAction {}

  /** Changes an identity column's sequence and, unless {@code always} is null, its kind. */
  record ChangeIdentity(String columnName, @Nullable Boolean always, SequenceChange change)
      implements AlterAction {}
}
