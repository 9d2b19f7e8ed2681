package io.kindb.sql.system;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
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
import java.util.function.BiConsumer;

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
              return Optional.of(JsonText.format(new JsonValue.JsonArray(lines)));
            });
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
