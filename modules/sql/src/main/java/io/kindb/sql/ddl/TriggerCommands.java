package io.kindb.sql.ddl;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.RoutineCommand;
import io.kindb.sql.parser.RoutineText;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the statements on triggers. */
record TriggerCommands(
    CatalogDraft draft, StoredExpressions expressions, RoutineResolver resolver) {
  private static final int MAX_TRIGGER_COUNT = 100;

  void createTrigger(RoutineCommand.CreateTrigger create) {
    Table table = draft.resolveTable(create.table());
    RoutineCommand.Firing firing = create.firing();
    List<Trigger.Event> events =
        firing.events().stream()
            .map(event -> Trigger.Event.valueOf(event.toUpperCase(Locale.ROOT)))
            .sorted()
            .toList();
    checkLevel(firing, events);
    String condition =
        firing.condition() == null
            ? null
            : expressions.resolveConstants(
                firing.condition(),
                TriggerConditions.createProbe(
                    expressions.getFunctions(), table, events, firing.isForStatement()));
    Routine routine = resolveFunction(create.function());
    Trigger existing = findTrigger(table, create.name());
    if (existing != null && !create.replaces()) {
      throw createDuplicateError(table, create.name());
    }
    if (existing == null && table.triggers().size() == MAX_TRIGGER_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a table can have at most %d triggers".formatted(MAX_TRIGGER_COUNT));
    }
    var bound =
        new Trigger(
            existing == null || existing.isDeferrable() ? draft.allocateId() : existing.id(),
            create.name(),
            selectTiming(firing),
            events,
            firing.columnNames().stream()
                .map(name -> ColumnCommands.resolveColumn(table, name).id())
                .toList(),
            condition,
            routine.id(),
            create.arguments(),
            true,
            List.of(),
            firing.isForStatement(),
            findTransitionName(firing, /* isNew= */ false),
            findTransitionName(firing, /* isNew= */ true));
    Trigger trigger =
        bound.withExpressions(bound.condition(), listTimestampColumnIds(table, bound, routine));
    draft.editTable(
        table.id(),
        builder -> {
          builder.triggers.remove(existing);
          builder.triggers.add(trigger);
        });
    if (draft.getForeignKeys().stream()
        .anyMatch(
            key ->
                key.childTableId() == table.id()
                    && movesActionIntoTransaction(key, draft.getTable(table.id()), trigger))) {
      draft.addNotice(
          new SqlException(
              SqlState.SUCCESSFUL_COMPLETION,
              "a delete that cascades to trigger \"%s\" runs its cascade inside its transaction, within the size limit of a transaction"
                  .formatted(trigger.name())));
    }
  }

  /** Checks the clauses that depend on FOR EACH, and those of REFERENCING. */
  private void checkLevel(RoutineCommand.Firing firing, List<Trigger.Event> events) {
    boolean hasTruncate = events.contains(Trigger.Event.TRUNCATE);
    if (hasTruncate && !firing.isForStatement()) {
      throw SqlException.createUnsupported("a TRUNCATE trigger FOR EACH ROW");
    }
    List<RoutineCommand.TransitionTable> tables = firing.transitionTables();
    if (firing.isForStatement() || !tables.isEmpty()) {
      draft.checkFeature(
          ClusterFeature.STATEMENT_TRIGGERS, "a trigger FOR EACH STATEMENT or with REFERENCING");
    }
    if (tables.isEmpty()) {
      return;
    }
    if (firing.isBefore()) {
      throw createDefinitionError("only an AFTER trigger can have transition tables");
    }
    if (hasTruncate || events.size() > 1 || !firing.columnNames().isEmpty()) {
      throw SqlException.createUnsupported(
          "a transition table in a trigger with TRUNCATE, several events or a column list");
    }
    for (RoutineCommand.TransitionTable table : tables) {
      String clause = table.isNew() ? "NEW TABLE" : "OLD TABLE";
      if (events.contains(table.isNew() ? Trigger.Event.DELETE : Trigger.Event.INSERT)) {
        throw createDefinitionError(
            "a trigger on %s has no %s".formatted(events.getFirst(), clause));
      }
      if (tables.stream().filter(other -> other.isNew() == table.isNew()).count() > 1) {
        throw createDefinitionError(clause + " cannot be specified multiple times");
      }
    }
    if (tables.size() > 1 && tables.getFirst().name().equals(tables.getLast().name())) {
      throw createDefinitionError("OLD TABLE and NEW TABLE need different names");
    }
  }

  private static SqlException createDefinitionError(String message) {
    return new SqlException(SqlState.INVALID_OBJECT_DEFINITION, message);
  }

  private static @Nullable String findTransitionName(RoutineCommand.Firing firing, boolean isNew) {
    return firing.transitionTables().stream()
        .filter(table -> table.isNew() == isNew)
        .map(RoutineCommand.TransitionTable::name)
        .findFirst()
        .orElse(null);
  }

  private boolean movesActionIntoTransaction(ForeignKey key, Table table, Trigger trigger) {
    return key.onDelete() == ReferentialAction.CASCADE
        ? Trigger.selectTriggers(table, Trigger.Event.DELETE, Set.of()).contains(trigger)
        : key.onDelete() == ReferentialAction.SET_NULL
            && Trigger.selectTriggers(
                    table, Trigger.Event.UPDATE, Set.copyOf(key.nulledColumnIds()))
                .contains(trigger)
            && !ActionTriggers.canRunInStep(
                draft.getCatalog(), table, trigger, /* usesUtc= */ true);
  }

  private static Trigger.Timing selectTiming(RoutineCommand.Firing firing) {
    if (!firing.isConstraint()) {
      return firing.isBefore() ? Trigger.Timing.BEFORE : Trigger.Timing.AFTER;
    }
    if (!firing.isDeferrable()) {
      return Trigger.Timing.NOT_DEFERRABLE;
    }
    return firing.isInitiallyDeferred()
        ? Trigger.Timing.INITIALLY_DEFERRED
        : Trigger.Timing.INITIALLY_IMMEDIATE;
  }

  /** Returns the value of {@link Trigger#timestampColumnIds}. */
  static List<Integer> listTimestampColumnIds(Table table, Trigger trigger, Routine routine) {
    List<String> names =
        trigger.isBefore()
                && !trigger.isForStatement()
                && (trigger.condition() == null
                    || RoutineText.holdsForEveryChange(trigger.condition()))
            ? RoutineText.listTimestampColumns(routine.body())
            : List.of();
    return names.stream().allMatch(name -> table.findColumn(name) != null)
        ? names.stream().map(name -> ColumnCommands.resolveColumn(table, name).id()).toList()
        : List.of();
  }

  private Routine resolveFunction(QualifiedName name) {
    if (name.name().matches("suppress_redundant_updates_trigger|tsvector_update_trigger.*")) {
      throw SqlException.createUnsupported("the trigger function " + name.name());
    }
    Routine routine =
        resolver.listCandidates(name).stream()
            .filter(candidate -> candidate.listInputs().isEmpty())
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        "function %s() does not exist".formatted(name)));
    if (routine.returnTypeOid() != Routine.TRIGGER_TYPE_OID) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "function %s must return type trigger".formatted(name));
    }
    return routine;
  }

  void dropTrigger(RoutineCommand.DropTrigger drop) {
    CatalogRelation relation = draft.resolveRelation(drop.table(), drop.ifExists());
    if (relation == null) {
      return;
    }
    Table table = CatalogDraft.requireTable(relation);
    Trigger trigger = findTrigger(table, drop.name());
    if (trigger == null) {
      draft.skipOrThrow(drop.ifExists(), createUndefinedError(table, drop.name()));
    } else {
      draft.editTable(table.id(), builder -> builder.triggers.remove(trigger));
    }
  }

  void renameTrigger(RoutineCommand.RenameTrigger rename) {
    Table table = draft.resolveTable(rename.table());
    if (findTrigger(table, rename.name()) != null && findTrigger(table, rename.newName()) != null) {
      throw createDuplicateError(table, rename.newName());
    }
    editTriggers(
        draft,
        table,
        rename.name(),
        trigger -> trigger.withState(rename.newName(), trigger.isEnabled()));
  }

  static void setState(CatalogDraft draft, int tableId, AlterAction.SetTriggerState change) {
    editTriggers(
        draft,
        draft.getTable(tableId),
        change.name(),
        trigger -> trigger.withState(trigger.name(), change.isEnabled()));
  }

  /** Edits all the triggers if {@code name} is null. */
  private static void editTriggers(
      CatalogDraft draft, Table table, @Nullable String name, UnaryOperator<Trigger> edit) {
    if (name != null && findTrigger(table, name) == null) {
      throw createUndefinedError(table, name);
    }
    draft.editTable(
        table.id(),
        builder ->
            builder.triggers.replaceAll(
                trigger ->
                    name == null || trigger.name().equals(name) ? edit.apply(trigger) : trigger));
  }

  private static @Nullable Trigger findTrigger(Table table, String name) {
    return table.triggers().stream()
        .filter(trigger -> trigger.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  private static SqlException createUndefinedError(Table table, String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "trigger \"%s\" for table \"%s\" does not exist".formatted(name, table.name()));
  }

  private static SqlException createDuplicateError(Table table, String name) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "trigger \"%s\" for relation \"%s\" already exists".formatted(name, table.name()));
  }
}
