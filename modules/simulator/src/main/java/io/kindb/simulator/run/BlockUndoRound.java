package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.run.UndoModel.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Undoes a random block of writes, deletes and DDL, after later writes. Each removed row and
 * reference must be restored or reported, and nothing else may change. The round has its own
 * tables, so a statement with an unknown outcome only ends it.
 */
final class BlockUndoRound {
  private static final int TABLE_COUNT = 4;
  private static final int ROWS_PER_TABLE = 3;

  private final Client client;
  private final RandomGenerator random;
  private final RunStatistics statistics;
  private final String tablePrefix;
  private final UndoModel model = new UndoModel();

  /** By table and link, the index of the referenced table. */
  private final int[][] linkedTableIndexes = new int[TABLE_COUNT][UndoModel.LINK_COUNT];

  /** Everything that has run, for the message of a failure. */
  private final List<String> statements = new ArrayList<>();

  private int lastId;
  private boolean rewritesTable;
  private boolean overwritesLink;

  BlockUndoRound(Client client, RandomGenerator random, RunStatistics statistics, int number) {
    this.client = client;
    this.random = random;
    this.statistics = statistics;
    tablePrefix = "undo_block_%d_".formatted(number);
  }

  Promise<Unit> run() {
    return execute(joinTables("; ", this::drawTable))
        .then(_ -> tryCommit(drawRows()))
        .then(isLoaded -> isLoaded ? tryCommit(drawBlock()) : Promise.of(false))
        .then(isDeleted -> isDeleted ? writeAndUndo() : Promise.done())
        .then(_ -> execute("DROP TABLE IF EXISTS " + joinTables(", ", this::formatName)))
        .map(_ -> Unit.VALUE);
  }

  private String drawTable(int index) {
    var columns = new ArrayList<>(List.of("id int PRIMARY KEY"));
    columns.add(
        index == 0
            ? "owner int"
            : "owner int REFERENCES %s ON DELETE CASCADE".formatted(formatName(index - 1)));
    for (int link = 0; link < UndoModel.LINK_COUNT; link++) {
      linkedTableIndexes[index][link] = random.nextInt(index + 1);
      columns.add(
          "link%1$d int CONSTRAINT link%1$d REFERENCES %2$s ON DELETE SET NULL"
              .formatted(link, formatName(linkedTableIndexes[index][link])));
    }
    return "CREATE TABLE IF NOT EXISTS %s (%s, value int)"
        .formatted(formatName(index), String.join(", ", columns));
  }

  private String drawRows() {
    return IntStream.range(0, TABLE_COUNT * ROWS_PER_TABLE)
        .mapToObj(number -> drawInsert(number / ROWS_PER_TABLE))
        .collect(Collectors.joining("; "));
  }

  /** Most blocks end with their delete, since a later statement would expand its cascade. */
  private String drawBlock() {
    model.beginBlock();
    var block = new ArrayList<String>();
    for (int count = random.nextInt(8); count > 0; count--) {
      block.add(drawStatement());
    }
    block.add(drawDelete(random.nextInt(2)));
    while (random.nextInt(4) == 0) {
      block.add(drawStatement());
    }
    while (random.nextInt(4) == 0) {
      block.add(drawSchemaChange());
    }
    return String.join("; ", block);
  }

  private String drawStatement() {
    int tableIndex = random.nextInt(TABLE_COUNT);
    Row row = drawRow(tableIndex);
    int kind = random.nextInt(12);
    if (row == null || kind < 2) {
      return drawInsert(tableIndex);
    }
    if (kind == 2) {
      return drawDelete(tableIndex);
    }
    if (kind == 3) {
      return "SAVEPOINT s; DELETE FROM %s; ROLLBACK TO s".formatted(formatName(tableIndex));
    }
    if (kind < 7) {
      int ownerId = random.nextBoolean() ? row.ownerId() : drawId(tableIndex - 1);
      model.putRow(new Row(tableIndex, row.id(), ownerId, row.linkIds(), row.value() + 1));
      return formatUpdate(row, "value = value + 1, owner = " + formatId(ownerId));
    }
    int link = random.nextInt(UndoModel.LINK_COUNT);
    int linkId = random.nextBoolean() ? 0 : drawId(linkedTableIndexes[tableIndex][link]);
    model.putRow(row.withLink(link, linkId));
    return formatUpdate(row, "link%d = %s".formatted(link, formatId(linkId)));
  }

  private String drawInsert(int tableIndex) {
    List<Integer> linkIds =
        IntStream.of(linkedTableIndexes[tableIndex]).mapToObj(this::drawId).toList();
    var row = new Row(tableIndex, ++lastId, drawId(tableIndex - 1), linkIds, 0);
    model.putRow(row);
    return "INSERT INTO %s VALUES (%d, %s, %s, %s, 0)"
        .formatted(
            formatName(tableIndex),
            row.id(),
            formatId(row.ownerId()),
            formatId(linkIds.get(0)),
            formatId(linkIds.get(1)));
  }

  private String drawDelete(int tableIndex) {
    int id = drawId(tableIndex);
    if (id != 0) {
      model.deleteRow(id);
    }
    return "DELETE FROM %s WHERE id = %d".formatted(formatName(tableIndex), id);
  }

  /** The statements can be repeated. */
  private String drawSchemaChange() {
    int kind = random.nextInt(3);
    rewritesTable |= kind == 0;
    return "ALTER TABLE %s %s"
        .formatted(
            formatName(random.nextInt(TABLE_COUNT)),
            switch (kind) {
              case 0 -> "ALTER value TYPE numeric USING value + 0";
              case 1 -> "DROP CONSTRAINT IF EXISTS link" + random.nextInt(UndoModel.LINK_COUNT);
              default -> "ADD IF NOT EXISTS extra int DEFAULT 1";
            });
  }

  private Promise<Unit> writeAndUndo() {
    var writes = new ArrayList<String>();
    while (random.nextInt(3) == 0) {
      Row row = drawRow(random.nextInt(TABLE_COUNT));
      if (row == null || random.nextInt(3) == 0) {
        writes.add(drawSchemaChange());
      } else {
        int link = random.nextInt(UndoModel.LINK_COUNT);
        model.overwriteLink(row, link);
        overwritesLink = true;
        writes.add(formatUpdate(row, "link%d = NULL".formatted(link)));
      }
    }
    return Parallel.forEach(writes, /* windowSize= */ 1, sql -> execute(sql).map(_ -> Unit.VALUE))
        .then(
            _ ->
                execute(
                    "SELECT DISTINCT delete_id FROM kindb.deletes WHERE starts_with(table_name, '%s')"
                        .formatted(tablePrefix)))
        .then(
            result -> {
              checkInvariant(
                  result.rows().size() == (model.removesOriginalRow() ? 1 : 0)
                      || (result.rows().isEmpty() && (rewritesTable || hasHadFullDisk())),
                  "deleteIds=%s follow %s",
                  result.rows(),
                  statements);
              return result.rows().isEmpty()
                  ? Promise.done()
                  : undoDelete(String.valueOf(result.rows().getFirst().getFirst()));
            });
  }

  private Promise<Unit> undoDelete(String deleteId) {
    return client
        .executeUntilAnswered(
            """
            SELECT coalesce(sum((line ->> 'count')::int) FILTER (WHERE line ->> 'outcome' = 'skipped'), 0)::int,
              jsonb_agg(line)::text FROM jsonb_array_elements(kindb.undo_delete('%s', true)) line"""
                .formatted(deleteId))
        .then(
            result -> {
              if (result.error() != null && hasHadFullDisk()) {
                return Promise.done();
              }
              List<@Nullable Object> report = result.requireSuccess().rows().getFirst();
              statements.add("-- " + report.getLast());
              return readRows().map(rows -> checkRows(rows, getInt(report, 0)));
            });
  }

  private Unit checkRows(List<Row> rows, int skippedCount) {
    int omissionCount;
    try {
      omissionCount = model.countOmissions(rows);
    } catch (RuntimeException violation) {
      throw new IllegalStateException(violation.getMessage() + ", after " + statements, violation);
    }
    checkInvariant(
        omissionCount <= skippedCount
            && (omissionCount == 0 || rewritesTable)
            && (skippedCount == 0 || rewritesTable || overwritesLink || model.linksInsertedRow()),
        "an undo has omissionCount=%d and skippedCount=%d, with rows=%s after %s",
        omissionCount,
        skippedCount,
        rows,
        statements);
    statistics.countEvent("undo: block compared with its model");
    return Unit.VALUE;
  }

  private Promise<List<Row>> readRows() {
    return execute(
            joinTables(
                " UNION ALL ",
                index ->
                    "SELECT %d, id, owner, link0, link1, value::int FROM %s"
                        .formatted(index, formatName(index))))
        .map(
            result ->
                result.rows().stream()
                    .map(
                        row ->
                            new Row(
                                getInt(row, 0),
                                getInt(row, 1),
                                getInt(row, 2),
                                List.of(getInt(row, 3), getInt(row, 4)),
                                getInt(row, 5)))
                    .toList());
  }

  /** Yields false if the block has failed, or its outcome is unknown. */
  private Promise<Boolean> tryCommit(String sql) {
    statements.add("BEGIN; %s; COMMIT".formatted(sql));
    return client
        .execute(statements.getLast())
        .then(
            result -> {
              // A block cannot rewrite a table that it has written if another client publishes it.
              if (result.isTransientFailure()
                  || (rewritesTable && result.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED)) {
                return client.reconnect().map(_ -> false);
              }
              result.requireSuccess();
              return Promise.of(true);
            });
  }

  private Promise<SqlResult> execute(String sql) {
    statements.add(sql);
    return client.executeUntilAnswered(sql).map(SqlResult::requireSuccess);
  }

  private boolean hasHadFullDisk() {
    return statistics.getCount(RunStatistics.FULL_DISK) > 0;
  }

  private @Nullable Row drawRow(int tableIndex) {
    List<Row> rows =
        model.listRows().stream().filter(row -> row.tableIndex() == tableIndex).toList();
    return rows.isEmpty() ? null : rows.get(random.nextInt(rows.size()));
  }

  private int drawId(int tableIndex) {
    Row row = drawRow(tableIndex);
    return row == null ? 0 : row.id();
  }

  private String formatName(int tableIndex) {
    return tablePrefix + tableIndex;
  }

  private String formatUpdate(Row row, String assignments) {
    return "UPDATE %s SET %s WHERE id = %d"
        .formatted(formatName(row.tableIndex()), assignments, row.id());
  }

  private static String joinTables(String separator, IntFunction<String> formatter) {
    return IntStream.range(0, TABLE_COUNT)
        .mapToObj(formatter)
        .collect(Collectors.joining(separator));
  }

  private static String formatId(int id) {
    return id == 0 ? "NULL" : String.valueOf(id);
  }

  private static int getInt(List<@Nullable Object> row, int index) {
    return row.get(index) instanceof Long value ? value.intValue() : 0;
  }
}
