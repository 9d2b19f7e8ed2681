package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.execution.SourceHistory.Destination;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@linkplain CopySources copy sources} that one attempt reads, and where their values go. */
final class SourceAccess {
  private final CopySources sources;
  private final Function<TableSchema, SourceReader> readerFactory;
  private final Map<Integer, SourceReader> readersByTableId = new TreeMap<>();

  /** The target of an UPDATE, or 0 for any other statement. */
  private int updatedTableId;

  private List<Integer> assignedIds = List.of();
  private boolean isUpdateWithoutResult;
  private boolean hasReadTarget;

  SourceAccess(CopySources sources, Function<TableSchema, SourceReader> readerFactory) {
    this.sources = sources;
    this.readerFactory = readerFactory;
  }

  SourceReader getReader(TableSchema table) {
    return readersByTableId.computeIfAbsent(table.getId(), _ -> readerFactory.apply(table));
  }

  /** Precedes the reads of an UPDATE. */
  void beginUpdate(TableSchema table, IntPredicate isAssigned, boolean returnsRows) {
    updatedTableId = table.getId();
    assignedIds =
        IntStream.range(0, table.getTable().columns().size()).filter(isAssigned).boxed().toList();
    isUpdateWithoutResult = !returnsRows;
  }

  /** Precedes each read of {@code table}. */
  void recordRead(TableSchema table) {
    SourceReader reader = getReader(table);
    if (isUpdateWithoutResult && table.getId() == updatedTableId && !hasReadTarget) {
      hasReadTarget = true;
    } else {
      reader.recordExport(isUpdateWithoutResult);
    }
  }

  /** Applies {@link SourceReader#selectVersion} to the result of locking {@code rows}. */
  Promise<List<@Nullable Row>> selectVersions(
      List<RowToLock> rows, List<@Nullable Row> lockedRows) {
    List<@Nullable Row> versions = new ArrayList<>(lockedRows);
    return Parallel.forEach(
            IntStream.range(0, rows.size()).boxed().toList(),
            index -> selectVersion(rows.get(index), versions, index))
        .map(_ -> versions);
  }

  private Promise<Unit> selectVersion(RowToLock target, List<@Nullable Row> versions, int index) {
    SourceReader reader = readersByTableId.get(target.table().getId());
    if (reader == null) {
      return Promise.done();
    }
    List<Integer> columnIds = listAssignedIds(target.table());
    Row version = reader.selectVersion(target.row(), versions.get(index), columnIds);
    versions.set(index, version);
    return version == null
        ? Promise.done()
        : reader
            .replaceDanglingReferences(version, columnIds)
            .map(
                row -> {
                  versions.set(index, row);
                  return Unit.VALUE;
                });
  }

  RowWrite.Put createUpdate(TableSchema table, Row row, @Nullable Object[] values) {
    return getReader(table).createUpdate(row, values, listAssignedIds(table));
  }

  /** Ends the body, which has asked for {@code writes}. */
  void finishStatement(List<RowWrite> writes) {
    List<Destination> destinations =
        updatedTableId != 0
            ? assignedIds.stream()
                .map(id -> new Destination(resolveTableId(updatedTableId), id))
                .toList()
            : writes.stream()
                .map(write -> Destination.forRows(resolveTableId(write.table().getId())))
                .distinct()
                .toList();
    readersByTableId.values().forEach(reader -> reader.recordDestinations(destinations));
  }

  /** A rewritten table is the same destination as its original. */
  private int resolveTableId(int viewedId) {
    return sources.isTracked(viewedId) ? sources.getBaseId(viewedId) : viewedId;
  }

  private List<Integer> listAssignedIds(TableSchema table) {
    return table.getId() == updatedTableId ? assignedIds : List.of();
  }
}
