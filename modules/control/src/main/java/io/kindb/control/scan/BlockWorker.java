package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.control.plan.Work;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.Database;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowConverter;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import io.kindb.transaction.constraint.Edges;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs work as statements of a transaction block, and so on the rows as that block sees them. Every
 * other writer enforces the new constraints by then, so one snapshot decides for the stored rows,
 * and the commit checks the buffered ones again.
 */
public record BlockWorker(
    Database database, Transaction transaction, RowEvaluator evaluator, RandomGenerator random) {
  private static final int LOOKUP_CONCURRENCY = 32;

  /** Runs {@code works} in turn. A violation fails with its {@link SqlException}. */
  public Promise<Unit> runWorks(List<Work> works, StatementSettings settings) {
    return Parallel.forEach(
        works,
        1,
        work -> transaction.executeStatement(settings, rows -> runWork(work, rows, settings)));
  }

  private Promise<Unit> runWork(Work work, RowAccess rows, StatementSettings settings) {
    Schema schema = rows.getSchema();
    return switch (work) {
      case Work.ValidateRows validation ->
          validateRows(
              rows, schema.getTable(validation.tableId()), validation, settings.timeZone());
      case Work.ValidateUnique(int tableId, int indexId) ->
          validateUnique(rows, schema.getTable(tableId), indexId);
      case Work.ValidateReferences validation ->
          validateReferences(
              rows, schema.getEdge(validation.foreignKeyId()), settings.cancellation());
      case Work.CopyRows copy -> copyRows(rows, copy);
      case Work.Backfill _,
          Work.MarkChanges _,
          Work.CopyChanges _,
          Work.RemoveStaleEntries _,
          Work.RepairEntries _,
          Work.RepairRows _ ->
          throw new IllegalArgumentException("work=%s does not run in a block".formatted(work));
    };
  }

  private Promise<Unit> validateRows(
      RowAccess rows, TableSchema table, Work.ValidateRows work, ZoneId timeZone) {
    return forEachRow(
        rows.getReads().scanRows(ScanRange.forTable(table)),
        RowValidator.createRowCheck(table, work, evaluator.withTimeZone(timeZone)));
  }

  /** Equal keys are adjacent in the order of the index. */
  private Promise<Unit> validateUnique(RowAccess rows, TableSchema table, int indexId) {
    IndexSchema index = table.getIndex(indexId);
    var range =
        new ScanRange(
            table, index, new Object[0], null, null, ScanRange.Order.ASCENDING, ScanRange.ALL_ROWS);
    var previousKey = new byte[1][];
    return forEachRow(
        rows.getReads().scanRows(range),
        row -> {
          byte[] key = Edges.computeUniqueKey(index.getKeyCodec(), row.values());
          if (key != null && Arrays.equals(key, previousKey[0])) {
            throw new Violations(table.getTable(), evaluator).createDuplicateError(index, row);
          }
          previousKey[0] = key;
        });
  }

  private Promise<Unit> validateReferences(RowAccess rows, Edge edge, Cancellation cancellation) {
    return forEachPage(
        rows.getReads().scanRows(ScanRange.forTable(edge.getChild())),
        page -> validateChildren(rows, edge, page, cancellation));
  }

  /** An older key may still act on deletes, so a cascade may yet remove a row without a parent. */
  private Promise<Unit> validateChildren(
      RowAccess rows, Edge edge, List<Row> children, Cancellation cancellation) {
    return selectWithoutParent(rows, edge, children)
        .then(
            candidates ->
                transaction.getSchemaStaging().confirmOrphans(edge, candidates, cancellation))
        .map(orphans -> requireNoOrphans(edge, orphans));
  }

  private Unit requireNoOrphans(Edge edge, List<Row> orphans) {
    if (!orphans.isEmpty()) {
      throw new Violations(edge.getChild().getTable(), evaluator)
          .createMissingParentError(edge.getForeignKey().name(), edge, orphans.getFirst());
    }
    return Unit.VALUE;
  }

  private static Promise<List<Row>> selectWithoutParent(
      RowAccess rows, Edge edge, List<Row> children) {
    var childrenByParentKey = new TreeMap<byte[], List<Row>>(Bytes.ORDER);
    for (Row child : children) {
      byte[] parentKey = Edges.computeParentKey(edge, child);
      if (parentKey != null) {
        childrenByParentKey.computeIfAbsent(parentKey, _ -> new ArrayList<>()).add(child);
      }
    }
    List<List<Row>> groups = List.copyOf(childrenByParentKey.values());
    KeyCodec codec = edge.getReverseIndex().getKeyCodec();
    return findParents(
            rows,
            edge,
            groups.stream().map(group -> codec.extractValues(group.getFirst().values())).toList())
        .map(
            isPresent ->
                IntStream.range(0, groups.size())
                    .filter(index -> !isPresent.get(index))
                    .mapToObj(groups::get)
                    .flatMap(List::stream)
                    .toList());
  }

  /** Halves {@code keyValues} until their rows fit the memory together. */
  private static Promise<List<Boolean>> findRows(
      RowAccess rows, TableSchema table, List<@Nullable Object[]> keyValues) {
    return rows.getReads()
        .getRows(table, keyValues)
        .map(found -> found.stream().map(Objects::nonNull).toList())
        .recover(
            failure ->
                keyValues.size() > 1 && isSizeLimit(failure)
                    ? findRowsInHalves(rows, table, keyValues)
                    : Promise.failed(failure));
  }

  private static Promise<List<Boolean>> findRowsInHalves(
      RowAccess rows, TableSchema table, List<@Nullable Object[]> keyValues) {
    int middle = keyValues.size() / 2;
    var isPresent = new ArrayList<Boolean>(keyValues.size());
    return findRows(rows, table, keyValues.subList(0, middle))
        .map(isPresent::addAll)
        .then(_ -> findRows(rows, table, keyValues.subList(middle, keyValues.size())))
        .map(isPresent::addAll)
        .map(_ -> isPresent);
  }

  private static boolean isSizeLimit(RuntimeException failure) {
    return failure instanceof SqlException error
        && error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
  }

  /** Yields for each of {@code keyValues} whether it has a parent. */
  private static Promise<List<Boolean>> findParents(
      RowAccess rows, Edge edge, List<@Nullable Object[]> keyValues) {
    IndexSchema parentIndex = Edges.findParentIndex(edge);
    if (parentIndex == null) {
      return findRows(rows, edge.getParent(), keyValues);
    }
    Boolean[] parents = new Boolean[keyValues.size()];
    return Parallel.forEach(
            IntStream.range(0, parents.length).boxed().toList(),
            LOOKUP_CONCURRENCY,
            index ->
                hasIndexEntry(rows, edge.getParent(), parentIndex, keyValues.get(index))
                    .map(
                        isPresent -> {
                          parents[index] = isPresent;
                          return Unit.VALUE;
                        }))
        .map(_ -> Arrays.asList(parents));
  }

  private static Promise<Boolean> hasIndexEntry(
      RowAccess rows, TableSchema table, IndexSchema index, @Nullable Object[] keyValues) {
    var range = new ScanRange(table, index, keyValues, null, null, ScanRange.Order.UNORDERED, 1);
    return rows.getReads().scanRows(range).fetchRows().map(found -> !found.isEmpty());
  }

  private Promise<Unit> copyRows(RowAccess rows, Work.CopyRows work) {
    TableSchema target = rows.getSchema().getTable(work.targetTableId());
    var converter =
        new RowConverter(requireNonNull(work.conversion()), target.getTable(), evaluator, random);
    return forEachPage(
        rows.getReads()
            .scanRows(ScanRange.forTable(rows.getSchema().getTable(work.sourceTableId()))),
        page -> Parallel.forEach(page, 1, row -> copyRow(rows, target, converter, row)));
  }

  private Promise<Unit> copyRow(
      RowAccess rows, TableSchema target, RowConverter converter, Row row) {
    return converter
        .drawSequenceValues(
            sequence -> database.getNextValue(sequence, rows.getSchema().getVersion()))
        .map(drawn -> insertCopy(rows, target, converter.convertRow(row.values(), drawn)));
  }

  private Unit insertCopy(RowAccess rows, TableSchema target, @Nullable Object[] values) {
    for (int columnId : target.getTable().primaryKeyColumnIds()) {
      if (values[columnId] == null) {
        throw new Violations(target.getTable(), evaluator).createNullValueError(columnId, values);
      }
    }
    rows.getWrites().insertRow(target, values);
    return Unit.VALUE;
  }

  private static Promise<Unit> forEachRow(RowCursor cursor, Consumer<Row> action) {
    return forEachPage(
        cursor,
        page -> {
          page.forEach(action);
          return Promise.done();
        });
  }

  private static Promise<Unit> forEachPage(
      RowCursor cursor, Function<List<Row>, Promise<Unit>> action) {
    return Promise.repeatWhile(
        () ->
            cursor
                .fetchRows()
                .then(
                    page ->
                        page.isEmpty() ? Promise.of(false) : action.apply(page).map(_ -> true)));
  }
}
