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
import io.kindb.sql.type.TypeCodec;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.undo.DeleteHistory;
import io.kindb.transaction.undo.DeleteIds;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the views that have a row for each root of a delete that can be undone. */
final class DeleteView {
  /** {@code table} and {@code root} are null if the tables of all roots are gone. */
  private record RootRow(
      DeleteSummary delete,
      @Nullable Table table,
      DeletePage.@Nullable Root root,
      @Nullable String roleName) {}

  private interface ScanFactory {
    Supplier<Promise<List<DeleteSummary>>> openScan(
        DeleteHistory deletes, EvaluationContext context, long minRowCount);
  }

  /** Turns the consecutive parts of each delete into rows. */
  private static final class RowCollector {
    final ArrayDeque<RootRow> pendingRows = new ArrayDeque<>();
    private final Schema schema;
    private final int databaseId;
    private final Map<Integer, String> roleNamesById =
        new HashMap<>(Map.of(Privileges.ADMINISTRATOR_ID, Privileges.OWNER_NAME));

    /** The last part of the current delete, and whether one of its parts has had a row. */
    private @Nullable DeleteSummary current;

    private boolean isCurrentListed;

    RowCollector(Schema schema, int databaseId) {
      this.schema = schema;
      this.databaseId = databaseId;
      schema
          .getCatalog()
          .streamObjects(Role.class)
          .forEach(role -> roleNamesById.put(role.id(), role.name()));
    }

    /** Returns whether more may follow, which an empty {@code parts} rules out. */
    boolean addParts(List<DeleteSummary> parts) {
      if (parts.isEmpty()) {
        finishDelete();
      }
      for (DeleteSummary part : parts) {
        if (current != null && !current.deleteId().equals(part.deleteId())) {
          finishDelete();
        }
        current = part;
        for (DeletePage.Root root : part.roots()) {
          Table table = findTable(root.tableId());
          // A root has no key if its block has dropped the table, which this catalog may precede.
          if (table != null && root.primaryKeyValues().length > 0) {
            addRow(part, table, root);
          }
        }
      }
      return !parts.isEmpty();
    }

    private void finishDelete() {
      if (current != null
          && !isCurrentListed
          && Stream.concat(current.tableIds().stream(), current.referenceTableIds().stream())
              .anyMatch(tableId -> findTable(tableId) != null)) {
        addRow(current, null, null);
      }
      current = null;
      isCurrentListed = false;
    }

    private void addRow(DeleteSummary part, @Nullable Table table, DeletePage.@Nullable Root root) {
      pendingRows.add(new RootRow(part, table, root, roleNamesById.get(part.roleId())));
      isCurrentListed = true;
    }

    private @Nullable Table findTable(int tableId) {
      TableSchema table = schema.findTable(tableId);
      return table != null && table.getTable().namespace().databaseId() == databaseId
          ? table.getTable()
          : null;
    }
  }

  private static final int MAX_PAGE_ROW_COUNT = 1_024;
  private static final long MAX_UNIX_MICROS = Long.MAX_VALUE >> HybridClock.LOGICAL_BITS;

  private DeleteView() {}

  static RelationDefinition<?> defineRetained() {
    return defineView(
        "deletes",
        (deletes, context, minRowCount) ->
            deletes.scanDeletes(minRowCount, context::throwIfCancelled));
  }

  static RelationDefinition<?> defineArchived() {
    return defineView(
        "archived_deletes",
        (deletes, context, _) ->
            deletes
                .archive()
                .scanDeletes(
                    parseBound(context, "kindb.archive_from", "-infinity"),
                    parseBound(context, "kindb.archive_to", "infinity")
                        + (1 << HybridClock.LOGICAL_BITS)
                        - 1,
                    context::throwIfCancelled));
  }

  /** Returns the first timestamp of the microsecond in {@code settingName}. */
  private static long parseBound(
      EvaluationContext context, String settingName, String defaultText) {
    String text = context.findSetting(settingName);
    long time =
        (Long)
            TypeCodec.of(SqlType.TIMESTAMPTZ)
                .parseText(
                    text == null || text.isEmpty() ? defaultText : text, context.getTimeZone());
    long epoch = DateTimes.fromUnixMicros(0);
    return (Math.clamp(time, epoch, epoch + MAX_UNIX_MICROS) - epoch) << HybridClock.LOGICAL_BITS;
  }

  private static RelationDefinition<RootRow> defineView(String name, ScanFactory scanFactory) {
    return RelationDefinition.<RootRow>defineStreamed(
            Namespace.KINDB,
            name,
            (sources, rows, context, lowerBounds) -> {
              Privileges.of(context).checkPrivilege(Role.Privilege.SUPERUSER, "view kindb." + name);
              long minRowCount = lowerBounds.getOrDefault("row_count", 0L);
              return listRoots(
                  scanFactory.openScan(sources.deletes(), context, minRowCount), rows, context);
            })
        .addColumn("delete_id", SqlType.TEXT, row -> DeleteIds.formatId(row.delete.deleteId()))
        .addColumn("table_name", SqlType.TEXT, row -> row.table == null ? null : row.table.name())
        .addComputedColumn(
            "key",
            SqlType.TEXT,
            (row, context) ->
                row.table == null || row.root == null
                    ? null
                    : CascadeKeys.formatKey(
                        row.table,
                        row.table.decodePrimaryKeyValues(row.root.primaryKeyValues()),
                        context.getTimeZone()))
        .addColumn(
            "deleted_at",
            SqlType.TIMESTAMPTZ,
            row -> DateTimes.fromUnixMicros(row.delete.getTimeMicros()))
        .addColumn("role_name", SqlType.TEXT, RootRow::roleName)
        .addColumn("row_count", SqlType.BIGINT, row -> row.delete.rowCount())
        .addColumn("reference_count", SqlType.BIGINT, row -> row.delete.referenceCount())
        .addColumn(
            "schema_name",
            SqlType.TEXT,
            row -> row.table == null ? null : row.table.namespace().schemaName());
  }

  private static Supplier<Promise<List<RootRow>>> listRoots(
      Supplier<Promise<List<DeleteSummary>>> scan, RowAccess rows, EvaluationContext context) {
    var collector = new RowCollector(rows.getSchema(), context.getNameScope().databaseId());
    ArrayDeque<RootRow> pendingRows = collector.pendingRows;
    return () ->
        Promise.repeatWhile(
                () ->
                    pendingRows.isEmpty()
                        ? rows.interruptOnCancel(scan.get()).map(collector::addParts)
                        : Promise.of(false))
            .map(
                _ ->
                    Stream.generate(pendingRows::remove)
                        .limit(Math.min(pendingRows.size(), MAX_PAGE_ROW_COUNT))
                        .toList());
  }
}
