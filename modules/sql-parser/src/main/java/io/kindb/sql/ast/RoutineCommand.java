package io.kindb.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The statements on functions and triggers. */
public sealed interface RoutineCommand {
  /** {@code mode} is in, out, inout or table, and {@code name} is empty if there is none. */
  record Parameter(String mode, String name, TypeName type, @Nullable String defaultExpression) {}

  /** A function as DROP and ALTER name it. {@code parameters} is null without a list. */
  record Reference(QualifiedName name, @Nullable List<Parameter> parameters) {}

  /** The clauses of CREATE FUNCTION that follow its result type. */
  record Options(
      String language,
      String body,
      String volatility,
      boolean isStrict,
      boolean isSecurityDefiner,
      Map<String, String> settings) {}

  /** CREATE FUNCTION. {@code returnType} is null if the output parameters decide it. */
  record CreateFunction(
      QualifiedName name,
      boolean replaces,
      List<Parameter> parameters,
      @Nullable TypeName returnType,
      boolean returnsSet,
      Options options)
      implements RoutineCommand {}

  /** DROP FUNCTION. */
  record DropFunctions(List<Reference> functions, boolean ifExists, boolean cascade)
      implements RoutineCommand {}

  /** ALTER FUNCTION with RENAME TO or OWNER TO. */
  record AlterFunction(Reference function, @Nullable String newName, @Nullable String ownerName)
      implements RoutineCommand {}

  /** When a trigger fires. {@code events} are insert, update, delete and truncate. */
  record Firing(
      boolean isBefore,
      List<String> events,
      List<String> columnNames,
      @Nullable String condition,
      boolean isConstraint,
      boolean isDeferrable,
      boolean isInitiallyDeferred,
      boolean isForStatement,
      List<TransitionTable> transitionTables) {}

  /** An item of REFERENCING. */
  record TransitionTable(boolean isNew, String name) {}

  /** CREATE TRIGGER. */
  record CreateTrigger(
      String name,
      QualifiedName table,
      boolean replaces,
      Firing firing,
      QualifiedName function,
      List<String> arguments)
      implements RoutineCommand {}

  /** DROP TRIGGER. */
  record DropTrigger(String name, QualifiedName table, boolean ifExists)
      implements RoutineCommand {}

  /** ALTER TRIGGER with RENAME TO. */
  record RenameTrigger(String name, QualifiedName table, String newName)
      implements RoutineCommand {}

  default String getCommandTag() {
    return switch (this) {
      case CreateFunction _ -> "CREATE FUNCTION";
      case DropFunctions _ -> "DROP FUNCTION";
      case AlterFunction _ -> "ALTER FUNCTION";
      case CreateTrigger _ -> "CREATE TRIGGER";
      case DropTrigger _ -> "DROP TRIGGER";
      case RenameTrigger _ -> "ALTER TRIGGER";
    };
  }
}
