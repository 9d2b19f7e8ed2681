package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.JsonText;
import io.kindb.sql.type.JsonValue;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.undo.DeleteIds;
import io.kindb.transaction.undo.UndoReport;
import io.kindb.transaction.undo.UndoRequest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Defines {@code kindb.undo_delete(delete_id, apply)}, which returns its report as {@code jsonb}.
 */
final class UndoFunction {
  static final String NAME = "kindb.undo_delete";

  private UndoFunction() {}

  static ClusterFunction createFunction(SystemSources sources) {
    return new ClusterFunction(
        List.of(SqlType.TEXT, SqlType.BOOLEAN),
        SqlType.JSONB,
        /* isIrreversible= */ true,
        (arguments, context) ->
            undoDelete(sources, (String) arguments.get(0), (Boolean) arguments.get(1), context));
  }

  private static Promise<Optional<Object>> undoDelete(
      SystemSources sources, String deleteId, boolean applies, EvaluationContext context) {
    Privileges.of(context).checkPrivilege(Role.Privilege.SUPERUSER, "function " + NAME);
    if (applies && "on".equals(context.findSetting("transaction_read_only"))) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + NAME + " in a read-only transaction");
    }
    var request =
        new UndoRequest(
            DeleteIds.parseId(deleteId),
            context.getNameScope().databaseId(),
            applies,
            context.getTimeZone(),
            context::throwIfCancelled);
    return sources
        .deletes()
        .undoDelete(request)
        .map(
            report -> {
              var lines = new ArrayList<JsonValue>();
              report
                  .getTallies()
                  .forEach((category, tally) -> lines.add(describeTally(category, tally, context)));
              context
                  .getCatalog()
                  .tables()
                  .forEach(table -> addTriggers(table, report, context.getCatalog(), lines));
              return Optional.of(JsonText.format(new JsonValue.JsonArray(lines)));
            });
  }

  /**
   * Reports the triggers of {@code table} as skipped: those that its delete has fired, and those
   * that its restored rows and references would fire.
   */
  private static void addTriggers(
      Table table, UndoReport report, Catalog catalog, List<JsonValue> lines) {
    var names = new TreeSet<String>();
    Consumer<List<Trigger>> addNames =
        triggers -> triggers.forEach(trigger -> names.add(trigger.name()));
    for (UndoReport.Category category : report.getTallies().keySet()) {
      if (category.tableId() != table.id() || category.outcome() == UndoReport.Outcome.SKIPPED) {
        continue;
      }
      if (category.isReference()) {
        addNames.accept(
            Trigger.selectTriggers(table, Trigger.Event.UPDATE, listReferenceIds(table, catalog)));
      } else {
        addNames.accept(Trigger.selectTriggers(table, Trigger.Event.INSERT, Set.of()));
        addNames.accept(Trigger.selectTriggers(table, Trigger.Event.DELETE, Set.of()));
      }
    }
    if (names.isEmpty()) {
      return;
    }
    var line = JsonValue.JsonObject.createEmpty();
    BiConsumer<String, String> putString =
        (name, value) -> line.members().put(name, new JsonValue.JsonString(value));
    putString.accept("table_name", table.name());
    putString.accept("schema_name", table.namespace().schemaName());
    putString.accept("kind", "trigger");
    putString.accept("outcome", "skipped");
    putString.accept("reason", "an undo neither fires triggers nor reverts their writes");
    line.members().put("count", new JsonValue.JsonNumber(BigDecimal.valueOf(names.size())));
    line.members()
        .put(
            "keys",
            new JsonValue.JsonArray(
                names.stream().<JsonValue>map(JsonValue.JsonString::new).toList()));
    lines.add(line);
  }

  private static Set<Integer> listReferenceIds(Table table, Catalog catalog) {
    return catalog.foreignKeys().stream()
        .filter(key -> key.childTableId() == table.id())
        .flatMap(key -> key.childColumnIds().stream())
        .collect(Collectors.toSet());
  }

  private static JsonValue describeTally(
      UndoReport.Category category, UndoReport.Tally tally, EvaluationContext context) {
    Optional<Table> table =
        context.getCatalog().tables().stream()
            .filter(found -> found.id() == category.tableId())
            .findAny();
    var line = JsonValue.JsonObject.createEmpty();
    BiConsumer<String, String> putString =
        (name, value) -> line.members().put(name, new JsonValue.JsonString(value));
    table.ifPresent(found -> putString.accept("table_name", found.name()));
    table.ifPresent(found -> putString.accept("schema_name", found.namespace().schemaName()));
    putString.accept("kind", category.isReference() ? "reference" : "row");
    putString.accept("outcome", category.outcome().name().toLowerCase(Locale.ROOT));
    line.members().put("count", new JsonValue.JsonNumber(BigDecimal.valueOf(tally.getCount())));
    if (category.outcome() == UndoReport.Outcome.SKIPPED) {
      putString.accept("reason", category.reason());
      var keys = new ArrayList<JsonValue>();
      table.ifPresent(
          found ->
              tally
                  .getKeys()
                  .forEach(
                      key ->
                          keys.add(
                              new JsonValue.JsonString(
                                  CascadeKeys.formatKey(found, key, context.getTimeZone())))));
      line.members().put("keys", new JsonValue.JsonArray(keys));
    }
    return line;
  }
}
