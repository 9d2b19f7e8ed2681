package io.kindb.transaction.audit;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.IndexWork;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkScheduler;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.constraint.OrphanSearch;
import io.kindb.transaction.constraint.WriteScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the references, index entries and unique keys of one table at a pinned snapshot. */
final class TableAudit {
  private final WorkScheduler scheduler;
  private final WriteScope scope;
  private final OrphanSearch orphanSearch;
  private final TableSchema table;
  private final AuditTally tally;
  private final List<IndexSchema> publicIndexes;

  /** The validated edges whose parents {@link IndexAudit} finds beside their entries. */
  private final List<Edge> digestedEdges = new ArrayList<>();

  private final List<Edge> undigestedEdges = new ArrayList<>();
  private byte @Nullable [] previousUniqueKey;

  TableAudit(
      WorkScheduler scheduler,
      WriteScope scope,
      OrphanSearch orphanSearch,
      TableSchema table,
      AuditTally tally) {
    this.scheduler = scheduler;
    this.scope = scope;
    this.orphanSearch = orphanSearch;
    this.table = table;
    this.tally = tally;
    publicIndexes =
        table.getIndexes().stream()
            .filter(index -> index.getIndex().state() == ElementState.PUBLIC)
            .toList();
    for (Edge edge : table.getParentEdges()) {
      if (edge.isEnforcedOnWrites() && !edge.allowsDanglingReferences()) {
        boolean digested =
            edge.getForeignKey().referencesPrimaryKey()
                && publicIndexes.contains(edge.getReverseIndex());
        (digested ? digestedEdges : undigestedEdges).add(edge);
      }
    }
  }

  /** Checks the partition to which the scope restricts its scans. */
  Promise<Unit> runPass(@Nullable EntryDigest mismatches) {
    if (mismatches != null) {
      return visitPages(ScanRange.forTable(table), rows -> checkMismatchedRows(rows, mismatches));
    }
    Promise<Unit> checked = visitPages(ScanRange.forTable(table), this::digestRows);
    for (IndexSchema index : publicIndexes) {
      List<Edge> edges =
          digestedEdges.stream().filter(edge -> edge.getReverseIndex().equals(index)).toList();
      var indexAudit =
          new IndexAudit(scheduler, scope.keys(), table.getId(), index, edges, tally.digest);
      checked = checked.then(_ -> indexAudit.scanEntries());
      if (index.isUnique()) {
        var range =
            new ScanRange(
                table,
                index,
                new Object[0],
                null,
                null,
                ScanRange.Order.ASCENDING,
                ScanRange.ALL_ROWS);
        checked = checked.then(_ -> visitPages(range, rows -> checkUniqueKeys(index, rows)));
      }
    }
    return checked;
  }

  /** The next page is fetched while the current one is checked. */
  private Promise<Unit> visitPages(ScanRange range, Function<List<Row>, Promise<Unit>> visitor) {
    RowCursor cursor = scope.createRowReader().openCursor(range);
    var pages = new ArrayDeque<>(List.of(cursor.fetchRows()));
    return Promise.repeatWhile(
        () ->
            pages
                .remove()
                .then(
                    rows -> {
                      if (rows.isEmpty()) {
                        return Promise.of(false);
                      }
                      return scheduler.runOperation(
                          WorkClass.AUDIT,
                          () -> {
                            pages.add(cursor.fetchRows());
                            return visitor.apply(rows).map(_ -> true);
                          });
                    }));
  }

  private Promise<Unit> digestRows(List<Row> rows) {
    tally.rowCount += rows.size();
    Stream.concat(digestedEdges.stream(), undigestedEdges.stream())
        .filter(edge -> edge.getForeignKey().matchFull())
        .forEach(edge -> checkMixedNulls(edge, rows));
    tally.referenceCount +=
        Stream.concat(digestedEdges.stream(), undigestedEdges.stream())
            .mapToLong(edge -> selectChildren(edge, rows).size())
            .sum();
    return visitEntries(
            publicIndexes,
            rows,
            (entryKey, row) -> tally.digest.addRequiredEntry(row.key(), entryKey))
        .then(_ -> Parallel.forEach(undigestedEdges, edge -> checkReferences(edge, rows)));
  }

  private Promise<Unit> visitEntries(
      List<IndexSchema> indexes, List<Row> rows, BiConsumer<byte[], Row> visitor) {
    return IndexWork.forEach(
        scope.buffer().getLoop(),
        rows,
        row -> IndexSchema.estimateKeyWork(indexes, row.values()),
        row -> {
          var entryKeys = new ArrayList<byte[]>(indexes.size());
          indexes.forEach(index -> entryKeys.addAll(index.computeEntryKeys(row)));
          return entryKeys;
        },
        (row, entryKeys) -> entryKeys.forEach(entryKey -> visitor.accept(entryKey, row)));
  }

  private Promise<Unit> checkMismatchedRows(List<Row> page, EntryDigest mismatches) {
    var rows = new ArrayList<Row>();
    return visitEntries(
            publicIndexes,
            page.stream().filter(row -> mismatches.hasMismatchAtRow(row.key())).toList(),
            (entryKey, row) -> {
              if (mismatches.mayLackEntry(entryKey)
                  && (rows.isEmpty() || !Arrays.equals(rows.getLast().key(), row.key()))) {
                rows.add(row);
              }
            })
        .then(_ -> checkRows(rows));
  }

  private Promise<Unit> checkRows(List<Row> rows) {
    return Promise.all(
            List.of(
                Parallel.forEach(digestedEdges, edge -> checkReferences(edge, rows)),
                Parallel.forEach(publicIndexes, index -> checkEntries(index, rows))))
        .map(_ -> Unit.VALUE);
  }

  private static List<Row> selectChildren(Edge edge, List<Row> rows) {
    List<Integer> columnIds = edge.getForeignKey().childColumnIds();
    return rows.stream()
        .filter(row -> columnIds.stream().allMatch(id -> row.values()[id] != null))
        .toList();
  }

  private void checkMixedNulls(Edge edge, List<Row> rows) {
    List<Integer> columnIds = edge.getForeignKey().childColumnIds();
    for (Row row : rows) {
      long nullCount = columnIds.stream().filter(id -> row.values()[id] == null).count();
      if (nullCount > 0 && nullCount < columnIds.size()) {
        String detail =
            "Key %s is partly NULL, which MATCH FULL does not allow."
                .formatted(formatKey(columnIds, row));
        addFinding(Finding.Kind.ORPHAN, edge.getForeignKey().name(), row, detail);
      }
    }
  }

  private Promise<Unit> checkReferences(Edge edge, List<Row> rows) {
    return orphanSearch
        .findOrphans(edge, selectChildren(edge, rows))
        .map(
            orphans -> {
              for (Row orphan : orphans) {
                String detail =
                    scope
                        .errors()
                        .createRowErrors(table.getTable(), orphan.values())
                        .formatMissingParent(edge);
                addFinding(Finding.Kind.ORPHAN, edge.getForeignKey().name(), orphan, detail);
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> checkEntries(IndexSchema index, List<Row> rows) {
    var rowsByEntryKey = new TreeMap<byte[], Row>(Bytes.ORDER);
    return visitEntries(List.of(index), rows, rowsByEntryKey::put)
        .then(_ -> scope.keys().getRows(List.copyOf(rowsByEntryKey.keySet())))
        .map(
            storedEntries -> {
              Iterator<StoredRow> stored = storedEntries.iterator();
              for (Row row : rowsByEntryKey.values()) {
                if (stored.next().value() == null) {
                  String detail =
                      "Key %s has no index entry."
                          .formatted(formatKey(index.getIndex().columnIds(), row));
                  addFinding(
                      Finding.Kind.MISSING_INDEX_ENTRY, table.getIndexName(index), row, detail);
                }
              }
              return Unit.VALUE;
            });
  }

  /** {@code rows} are in index order, so equal keys are adjacent. */
  private Promise<Unit> checkUniqueKeys(IndexSchema index, List<Row> rows) {
    for (Row row : rows) {
      byte[] uniqueKey = Edges.computeUniqueKey(index.getKeyCodec(), row.values());
      if (uniqueKey != null && Arrays.equals(uniqueKey, previousUniqueKey)) {
        String detail =
            "Key %s is duplicated.".formatted(formatKey(index.getIndex().columnIds(), row));
        addFinding(Finding.Kind.DUPLICATE_KEY, table.getIndexName(index), row, detail);
      }
      previousUniqueKey = uniqueKey;
    }
    return Promise.done();
  }

  private void addFinding(Finding.Kind kind, String constraintName, Row row, String detail) {
    Table definition = table.getTable();
    tally.addFinding(
        new Finding(
            kind,
            definition.name(),
            constraintName,
            formatKey(definition.primaryKeyColumnIds(), row),
            detail));
  }

  private String formatKey(List<Integer> columnIds, Row row) {
    return scope.errors().formatKey(table.getTable(), columnIds, row.values());
  }
}
