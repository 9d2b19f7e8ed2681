package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTERNAL_CHAR;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.VARCHAR;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the relations and functions that describe triggers. */
final class TriggerCatalogs {
  private record Entry(Table table, Trigger trigger) {}

  private record EventEntry(Table table, Trigger trigger, Trigger.Event event) {}

  private record TimestampEntry(ForeignKey key, Column column) {}

  private TriggerCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        RelationDefinition.defineCatalog(
                Namespace.KINDB, "set_null_timestamps", TriggerCatalogs::streamTimestamps)
            .addColumn("constraint_oid", OID, entry -> entry.key.id())
            .addColumn("column_name", NAME, entry -> entry.column.name()),
        RelationDefinition.defineCatalog("pg_trigger", TriggerCatalogs::streamTriggers)
            .addColumn("oid", OID, entry -> entry.trigger.id())
            .addColumn("tgrelid", OID, entry -> entry.table.getOid())
            .addConstants(OID, 0, "tgparentid")
            .addColumn("tgname", NAME, entry -> entry.trigger.name())
            .addColumn("tgfoid", OID, entry -> entry.trigger.routineId())
            .addColumn("tgtype", SMALLINT, entry -> encodeType(entry.trigger))
            .addColumn("tgenabled", INTERNAL_CHAR, entry -> entry.trigger.isEnabled() ? "O" : "D")
            .addConstants(BOOLEAN, false, "tgisinternal")
            .addConstants(OID, 0, "tgconstrrelid", "tgconstrindid", "tgconstraint")
            .addColumn("tgdeferrable", BOOLEAN, entry -> entry.trigger.isDeferrable())
            .addColumn(
                "tginitdeferred",
                BOOLEAN,
                entry -> entry.trigger.timing() == Trigger.Timing.INITIALLY_DEFERRED)
            .addColumn("tgnargs", SMALLINT, entry -> entry.trigger.arguments().size())
            .addColumn("tgoldtable", NAME, entry -> entry.trigger.oldTableName())
            .addColumn("tgnewtable", NAME, entry -> entry.trigger.newTableName()),
        InformationSchema.addUserObjectName(
                InformationSchema.defineView("triggers", TriggerCatalogs::streamEvents),
                "trigger",
                entry -> entry.table.namespace(),
                entry -> entry.trigger.name())
            .addColumn("event_manipulation", VARCHAR, entry -> entry.event.name())
            .addContextColumn("event_object_catalog", NAME, EvaluationContext::getDatabaseName)
            .addColumn("event_object_schema", NAME, entry -> entry.table.namespace().schemaName())
            .addColumn("event_object_table", NAME, entry -> entry.table.name())
            .addColumn(
                "action_orientation",
                VARCHAR,
                entry -> entry.trigger.isForStatement() ? "STATEMENT" : "ROW")
            .addColumn(
                "action_timing", VARCHAR, entry -> entry.trigger.isBefore() ? "BEFORE" : "AFTER")
            .addColumn("action_reference_old_table", NAME, entry -> entry.trigger.oldTableName())
            .addColumn("action_reference_new_table", NAME, entry -> entry.trigger.newTableName()));
  }

  static void register(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("pg_get_triggerdef", TEXT, OID), TriggerCatalogs::findDefinition);
    registry.addStable(
        Signature.of("pg_get_triggerdef", TEXT, OID, BOOLEAN), TriggerCatalogs::findDefinition);
  }

  private static @Nullable String findDefinition(Arguments arguments) {
    EvaluationContext context = arguments.getContext();
    return streamTriggers(context.getCatalog())
        .filter(entry -> entry.trigger.id() == arguments.getLong(0))
        .findFirst()
        .map(entry -> RoutineDefinitions.formatTrigger(context, entry.table, entry.trigger))
        .orElse(null);
  }

  /** The bits stand for ROW, BEFORE, INSERT, DELETE, UPDATE and TRUNCATE. */
  private static int encodeType(Trigger trigger) {
    return (trigger.isForStatement() ? 0 : 1)
        + (trigger.isBefore() ? 2 : 0)
        + trigger.events().stream()
            .mapToInt(
                event ->
                    switch (event) {
                      case INSERT -> 4;
                      case DELETE -> 8;
                      case UPDATE -> 16;
                      case TRUNCATE -> 32;
                    })
            .sum();
  }

  private static Stream<Entry> streamTriggers(Catalog catalog) {
    return catalog.tables().stream()
        .filter(Table::isVisible)
        .flatMap(table -> table.triggers().stream().map(trigger -> new Entry(table, trigger)));
  }

  /** A dump completes the running SET NULL actions, and so their timestamp triggers. */
  private static Stream<TimestampEntry> streamTimestamps(Catalog catalog) {
    Map<Integer, Table> tablesById =
        catalog.tables().stream().collect(Collectors.toMap(Table::id, table -> table));
    return catalog.foreignKeys().stream()
        .filter(key -> key.onDelete() == ReferentialAction.SET_NULL)
        .flatMap(
            key -> {
              Table child = requireNonNull(tablesById.get(key.childTableId()));
              return ActionTriggers.listTimestampColumnIds(child, key).stream()
                  .map(columnId -> new TimestampEntry(key, child.columns().get(columnId)));
            });
  }

  private static Stream<EventEntry> streamEvents(Catalog catalog) {
    return streamTriggers(catalog)
        .flatMap(
            entry ->
                entry.trigger.events().stream()
                    .filter(event -> event != Trigger.Event.TRUNCATE)
                    .map(event -> new EventEntry(entry.table, entry.trigger, event)));
  }
}
