package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.catalog.View;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.RoutineCommand;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adapts functions, triggers and their callers to what one command has changed. Each that has lost
 * a dependency is dropped under CASCADE, and otherwise fails the command.
 */
final class RoutineDependents {
  private final CatalogDraft draft;
  private final Catalog base;
  private final boolean cascade;

  private RoutineDependents(CatalogDraft draft, boolean cascade) {
    this.draft = draft;
    this.cascade = cascade;
    base = draft.getBase().selectDatabase(draft.getScope().databaseId());
  }

  static void adaptDependents(CatalogDraft draft, DdlCommand command) {
    if (draft.getBase().streamObjects(Routine.class).findAny().isEmpty()) {
      return;
    }
    var dependents = new RoutineDependents(draft, cascades(command));
    Catalog catalog = draft.getCatalog();
    catalog
        .streamObjects(Routine.class)
        .forEach(routine -> dependents.adaptRoutine(routine, catalog));
    Map<Integer, Routine> routinesById =
        draft
            .getCatalog()
            .streamObjects(Routine.class)
            .collect(Collectors.toMap(Routine::id, Function.identity()));
    dependents
        .base
        .streamObjects(Routine.class)
        .forEach(old -> dependents.adaptCallers(old, routinesById.get(old.id())));
    routinesById.values().forEach(dependents::checkNewOverload);
    for (Table old : dependents.base.tables()) {
      Table table = draft.findTable(old.id());
      if (table != null && !table.triggers().isEmpty()) {
        dependents.adaptTriggers(old, table, routinesById);
      }
    }
  }

  private static boolean cascades(DdlCommand command) {
    return switch (command) {
      case DdlCommand.Drop drop -> drop.cascade();
      case DdlCommand.DropSchemas drop -> drop.cascade();
      case DdlCommand.TypeCommand.DropTypes drop -> drop.cascade();
      case DdlCommand.OfRoutine(RoutineCommand.DropFunctions drop) -> drop.cascade();
      case DdlCommand.AlterTable alter ->
          alter.actions().stream()
              .anyMatch(action -> action instanceof AlterAction.DropColumn drop && drop.cascade());
      default -> false;
    };
  }

  private void adaptRoutine(Routine routine, Catalog catalog) {
    Table oldTable =
        routine.returnTableName().isEmpty()
            ? null
            : RoutineTypes.findTable(
                base,
                draft.getScope(),
                CatalogRelation.qualifyName(
                    routine.getReturnNamespace(), routine.returnTableName()));
    Table table = oldTable == null ? null : draft.findTable(oldTable.id());
    boolean hasTypes =
        Stream.concat(
                routine.parameters().stream().map(Routine.Parameter::typeOid),
                Stream.of(routine.returnTypeOid()))
            .allMatch(
                oid ->
                    oid == Routine.TRIGGER_TYPE_OID
                        || SqlType.findByOid(oid, catalog::listEnumTypes) != null);
    if (!hasTypes
        || !catalog.hasNamespace(routine.namespace())
        || (oldTable != null && table == null)) {
      reportDependent("function " + RoutineTypes.formatSignature(routine, base));
      draft.removeObject(routine.id());
    } else if (oldTable != null && table != null) {
      draft.putObject(routine.withNames(routine.name(), table.name()));
      checkSelectedFields(routine, oldTable, table);
    }
  }

  /** A default such as {@code (routine()).name} names a column of the function's table. */
  private void checkSelectedFields(Routine routine, Table oldTable, Table table) {
    Set<String> lostNames =
        oldTable.columns().stream()
            .filter(Column::isVisible)
            .filter(
                old -> {
                  Column column = table.columns().get(old.id());
                  return !column.isVisible() || !column.name().equals(old.name());
                })
            .map(Column::name)
            .collect(Collectors.toSet());
    if (lostNames.isEmpty()) {
      return;
    }
    for (StoredText stored : StoredText.listTexts(draft)) {
      if (stored.containsNode(node -> RoutineResolver.isStoredCall(node, routine))
          && stored.containsNode(
              node ->
                  node instanceof Expression.FieldSelection selection
                      && lostNames.contains(selection.field()))) {
        throw SqlException.createUnsupported(
            "renaming or dropping a column that the %s selects from the result of %s"
                .formatted(stored.description(), routine.name()));
      }
    }
  }

  /** Defaults and views name a function by its schema and name, which its overloads share. */
  private void adaptCallers(Routine old, @Nullable Routine routine) {
    if (routine != null && routine.name().equals(old.name())) {
      return;
    }
    Catalog catalog = draft.getCatalog();
    boolean isCertain =
        routine == null
            && catalog
                .streamObjects(Routine.class)
                .noneMatch(
                    other ->
                        other.name().equals(old.name())
                            && other.namespace().equals(old.namespace()));
    Predicate<Expression> callsRoutine =
        node -> {
          boolean calls = RoutineResolver.isStoredCall(node, old);
          if (calls && !isCertain) {
            throw SqlException.createUnsupported(
                "renaming or overloading the function %s, or dropping one of several, while a default or a view names it"
                    .formatted(old.name()));
          }
          return calls;
        };
    for (StoredText stored : StoredText.listTexts(draft)) {
      if (stored.containsNode(callsRoutine)) {
        reportDependent(stored.description());
        stored.dropText();
      }
    }
    List<QualifiedName> viewNames =
        catalog
            .streamObjects(View.class)
            .filter(view -> ViewCommands.containsNode(view, callsRoutine))
            .map(view -> CatalogRelation.qualifyName(view.namespace(), view.name()))
            .toList();
    if (!viewNames.isEmpty()) {
      viewNames.forEach(name -> reportDependent("view " + name.name()));
      new DropCommands(draft, cascade)
          .dropRelations(
              new DdlCommand.Drop(DdlCommand.RelationKind.VIEW, viewNames, false, cascade));
    }
  }

  /** It could take the calls of an older function. */
  private void checkNewOverload(Routine routine) {
    List<Routine> overloads =
        base.streamObjects(Routine.class)
            .filter(
                old ->
                    old.name().equals(routine.name())
                        && old.namespace().equals(routine.namespace()))
            .toList();
    if (!overloads.isEmpty() && overloads.stream().noneMatch(old -> old.id() == routine.id())) {
      adaptCallers(overloads.getFirst(), null);
    }
  }

  private void adaptTriggers(Table old, Table table, Map<Integer, Routine> routinesById) {
    var adapted = new ArrayList<Trigger>();
    for (Trigger trigger : table.triggers()) {
      var usedIds = new ArrayList<>(trigger.columnIds());
      String condition =
          trigger.condition() == null
              ? null
              : TriggerConditions.renameColumns(
                  trigger.condition(),
                  name -> {
                    usedIds.add(ColumnCommands.resolveColumn(old, name).id());
                    return table.columns().get(usedIds.getLast()).name();
                  });
      Routine routine = routinesById.get(trigger.routineId());
      if (routine == null
          || !usedIds.stream().allMatch(id -> table.columns().get(id).isVisible())) {
        reportDependent("trigger %s on table %s".formatted(trigger.name(), table.name()));
      } else if (usedIds.stream()
          .anyMatch(id -> isRetyped(old.columns().get(id), table.columns().get(id)))) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot alter type of a column used in the definition of trigger " + trigger.name());
      } else {
        adapted.add(
            trigger.withExpressions(
                condition, TriggerCommands.listTimestampColumnIds(table, trigger, routine)));
      }
    }
    if (!adapted.equals(table.triggers())) {
      draft.editTable(
          table.id(),
          builder -> {
            builder.triggers.clear();
            builder.triggers.addAll(adapted);
          });
    }
  }

  /** An enum's labels are part of its columns' types, but their change leaves the OID. */
  private static boolean isRetyped(Column old, Column column) {
    return SqlType.of(old.type()).getOid() != SqlType.of(column.type()).getOid();
  }

  private void reportDependent(String description) {
    if (!cascade) {
      throw new SqlException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop desired object(s) because other objects depend on them")
          .withField(SqlException.Field.DETAIL, description + " depends on a dropped object")
          .withField(
              SqlException.Field.HINT, "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    draft.addNotice(
        new SqlException(SqlState.SUCCESSFUL_COMPLETION, "drop cascades to " + description));
  }
}
