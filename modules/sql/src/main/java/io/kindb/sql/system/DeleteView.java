package io.kindb.sql.system;

import io.kindb.catalog.Role;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.undo.DeleteIds;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines {@code kindb.deletes}, which has a row for each root of a delete that can be undone. */
final class DeleteView {
  record RootRow(
      DeleteSummary delete, Table table, DeletePage.Root root, @Nullable String roleName) {}

  static final RelationDefinition<RootRow> DEFINITION =
      RelationDefinition.defineStreamed(Namespace.KINDB, "deletes", DeleteView::openScan)
          .addColumn("delete_id", SqlType.TEXT, row -> DeleteIds.formatId(row.delete.deleteId()))
          .addColumn("table_name", SqlType.TEXT, row -> row.table.name())
          .addComputedColumn(
              "key",
              SqlType.TEXT,
              (row, context) ->
                  CascadeKeys.formatKey(
                      row.table,
                      row.table.decodePrimaryKeyValues(row.root.primaryKeyValues()),
                      context.getTimeZone()))
          .addColumn(
              "deleted_at",
              SqlType.TIMESTAMPTZ,
              row ->
                  DateTimes.fromUnixMicros(
                      row.delete.deleteId().timestamp() >> HybridClock.LOGICAL_BITS))
          .addColumn("role_name", SqlType.TEXT, RootRow::roleName)
          .addColumn("row_count", SqlType.BIGINT, row -> row.delete.rowCount())
          .addColumn("reference_count", SqlType.BIGINT, row -> row.delete.referenceCount())
          .addColumn("schema_name", SqlType.TEXT, row -> row.table.namespace().schemaName());

  private static final int MAX_PAGE_ROW_COUNT = 1_024;

  private DeleteView() {}

  private static Supplier<Promise<List<RootRow>>> openScan(
      SystemSources sources, RowAccess rows, EvaluationContext context) {
    Privileges.of(context).checkPrivilege(Role.Privilege.SUPERUSER, "view kindb.deletes");
    Schema schema = rows.getSchema();
    var roleNamesById = new HashMap<>(Map.of(Privileges.ADMINISTRATOR_ID, Privileges.OWNER_NAME));
    schema
        .getCatalog()
        .streamObjects(Role.class)
        .forEach(role -> roleNamesById.put(role.id(), role.name()));
    Supplier<Promise<List<DeleteSummary>>> scan = sources.deletes().scanDeletes();
    var pendingRows = new ArrayDeque<RootRow>();
    Predicate<List<DeleteSummary>> addRows =
        deletes -> {
          for (DeleteSummary delete : deletes) {
            for (DeletePage.Root root : delete.roots()) {
              TableSchema table = schema.findTable(root.tableId());
              if (table != null
                  && table.getTable().namespace().databaseId()
                      == context.getNameScope().databaseId()) {
                pendingRows.add(
                    new RootRow(
                        delete, table.getTable(), root, roleNamesById.get(delete.roleId())));
              }
            }
          }
          return !deletes.isEmpty();
        };
    return () ->
        Promise.repeatWhile(
                () ->
                    pendingRows.isEmpty()
                        ? rows.interruptOnCancel(scan.get()).map(addRows::test)
                        : Promise.of(false))
            .map(
                _ ->
                    Stream.generate(pendingRows::remove)
                        .limit(Math.min(pendingRows.size(), MAX_PAGE_ROW_COUNT))
                        .toList());
  }
}
