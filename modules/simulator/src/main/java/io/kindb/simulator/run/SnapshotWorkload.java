package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.run.WriterHistory.Interval;
import io.kindb.simulator.run.WriterHistory.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Each writer changes rows of its own, in one or several partitions, while others list them. For
 * each query there must be one instant such that it returns every write that was acknowledged
 * before that instant, and none that began after it (I19). It also returns each write whole, and
 * every write that was acknowledged or returned before the query began (I6).
 */
final class SnapshotWorkload implements Workload {
  static final String QUERY_CHECKED = "snapshot checked";
  static final String WRITE_ACKNOWLEDGED = "write beside snapshots";

  private static final int MAX_ROWS_PER_WRITER = 4;

  /** The first notes have an author each, whose delete cascades. The others share one. */
  private static final int AUTHOR_COUNT = 400;

  private static final long FIRST_AUTHOR_ID = 1_000_000;
  private static final int COUNTER_COUNT = 12;
  private static final String NOTES = "SELECT 'notes', id, topic_id, value FROM snapshot_notes";
  private static final String DRAFTS = "SELECT 'drafts', id, topic_id, value FROM snapshot_drafts";

  /** {@code filterFactory} derives from the result which rows the query has read. */
  private record Query(String sql, Function<List<Row>, Predicate<Row>> filterFactory) {}

  private final Choices choices;
  private final RunStatistics statistics;
  private final int limit;
  private final int topicCount;

  /** An update of one row is the fastest write, and spreads the fewest clocks. */
  private final int updatePercent;

  /** Each seed draws its kinds, so that global snapshots do not pace the writers of every seed. */
  private final List<Integer> queryKinds = new ArrayList<>();

  private final Map<Client, WriterHistory> historiesByClient = new HashMap<>();
  private final Set<WriterHistory> histories = new LinkedHashSet<>();
  private final Map<Long, WriterHistory> historiesByRowId = new HashMap<>();
  private Consumer<Client> queryListener = _ -> {};
  private long time;
  private long lastId;

  SnapshotWorkload(Choices choices, RunStatistics statistics) {
    this.choices = choices;
    this.statistics = statistics;
    limit = choices.drawNumber(2, 4, 8);
    topicCount = choices.drawNumber(1, 2);
    updatePercent = choices.drawNumber(0, 50, 90);
    for (int count = choices.drawNumber(1, 2, 4); count > 0; count--) {
      queryKinds.add(choices.drawIndex(12));
    }
  }

  /** {@code listener} runs just before a client sends a query. */
  void setQueryListener(Consumer<Client> listener) {
    queryListener = listener;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query(
        """
        CREATE TABLE snapshot_topics (id bigint PRIMARY KEY);
        CREATE TABLE snapshot_authors (id bigint PRIMARY KEY);
        CREATE TABLE snapshot_counters (id bigint PRIMARY KEY, value bigint);
        CREATE TABLE snapshot_drafts (id bigint PRIMARY KEY, topic_id bigint, value bigint);
        CREATE TABLE snapshot_notes (
          id bigint PRIMARY KEY, topic_id bigint REFERENCES snapshot_topics, value bigint,
          author_id bigint REFERENCES snapshot_authors ON DELETE CASCADE, rank bigint);
        CREATE INDEX ON snapshot_notes (rank)""");
    connection.query(
        """
        INSERT INTO snapshot_topics VALUES (0), (1);
        INSERT INTO snapshot_authors SELECT generate_series(%d, %d);
        INSERT INTO snapshot_counters SELECT generate_series(1, %d), 0"""
            .formatted(FIRST_AUTHOR_ID, FIRST_AUTHOR_ID + AUTHOR_COUNT, COUNTER_COUNT));
  }

  /** The clients hardly pause, so that most queries meet a write. */
  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(
        new ClientRole(choices.drawNumber(1, 2, 4), choices.drawNumber(1, 10, 50), this::runWrite),
        new ClientRole(choices.drawNumber(1, 1, 4), 10, this::runQuery));
  }

  /** After an unknown outcome or an incomplete cascade, the client continues with new rows. */
  private Promise<Unit> runWrite(Client client) {
    WriterHistory history = historiesByClient.computeIfAbsent(client, _ -> new WriterHistory());
    histories.add(history);
    var rowsById = new TreeMap<Long, Row>();
    history.getRows().forEach(row -> rowsById.put(row.id(), row));
    String sql = drawWrite(rowsById);
    rowsById.keySet().forEach(id -> historiesByRowId.put(id, history));
    // One gateway would order the client's writes by its clock.
    return client
        .reconnect()
        .then(_ -> client.execute("SET cascade_wait = '60s'"))
        .then(
            _ -> {
              history.startWrite(List.copyOf(rowsById.values()), ++time);
              return client.execute(sql);
            })
        .map(
            result -> {
              if (result.isOutcomeUnknown() || !result.notices().isEmpty()) {
                historiesByClient.remove(client);
              } else if (result.isTransientFailure()) {
                history.discardWrite();
              } else {
                result.requireSuccess();
                history.acknowledgeWrite(++time);
                statistics.countEvent(WRITE_ACKNOWLEDGED);
              }
              return Unit.VALUE;
            });
  }

  /** Returns one transaction, and applies it to {@code rowsById}. */
  private String drawWrite(Map<Long, Row> rowsById) {
    if (rowsById.size() < 2 || (rowsById.size() < MAX_ROWS_PER_WRITER && choices.drawChance(50))) {
      return drawInsert(rowsById);
    }
    Row row = choices.drawElement(List.copyOf(rowsById.values()));
    return switch (choices.drawChance(updatePercent) ? -1 : choices.drawIndex(7)) {
      case 0, 1 -> {
        rowsById.remove(row.id());
        yield row.table().equals("notes") && row.id() <= AUTHOR_COUNT && choices.drawChance(50)
            ? "DELETE FROM snapshot_authors WHERE id = " + (FIRST_AUTHOR_ID + row.id())
            : "DELETE FROM snapshot_%s WHERE id = %d".formatted(row.table(), row.id());
      }
      case 2 -> {
        long topicId = 1 - row.topicId();
        rowsById.put(row.id(), new Row(row.table(), row.id(), topicId, row.value()));
        yield "UPDATE snapshot_%s SET topic_id = %d WHERE id = %d"
            .formatted(row.table(), topicId, row.id());
      }
      case 3 -> drawUpdate(rowsById) + "; " + drawUpdate(rowsById);
      case 4 -> drawUpdate(rowsById) + "; " + drawInsert(rowsById);
      // The second table gives the commit participants that no query reads.
      case 5 ->
          "%s; UPDATE snapshot_counters SET value = 1 WHERE id %s %d"
              .formatted(
                  drawUpdate(rowsById),
                  choices.drawText("=", "=", "<="),
                  1 + choices.drawIndex(COUNTER_COUNT));
      default -> drawUpdate(rowsById);
    };
  }

  private String drawInsert(Map<Long, Row> rowsById) {
    long id = ++lastId;
    var row =
        new Row(choices.drawChance(85) ? "notes" : "drafts", id, choices.drawIndex(topicCount), 0);
    rowsById.put(id, row);
    return row.table().equals("notes")
        ? "INSERT INTO snapshot_notes VALUES (%d, %d, 0, %d, %d)"
            .formatted(id, row.topicId(), FIRST_AUTHOR_ID + (id <= AUTHOR_COUNT ? id : 0), id)
        : "INSERT INTO snapshot_drafts VALUES (%d, %d, 0)".formatted(id, row.topicId());
  }

  private String drawUpdate(Map<Long, Row> rowsById) {
    Row row = choices.drawElement(List.copyOf(rowsById.values()));
    rowsById.put(row.id(), new Row(row.table(), row.id(), row.topicId(), row.value() + 1));
    return "UPDATE snapshot_%s SET value = value + 1 WHERE id = %d"
        .formatted(row.table(), row.id());
  }

  private Promise<Unit> runQuery(Client client) {
    queryListener.accept(client);
    Query query = drawQuery();
    long startTime = ++time;
    return client
        .execute(query.sql)
        .then(
            result -> {
              if (result.isTransientFailure()) {
                statistics.countEvent("snapshot refused");
                return client.reconnect();
              }
              checkResult(query, new Interval(startTime, ++time), result.requireSuccess());
              return Promise.done();
            });
  }

  private Query drawQuery() {
    long topicId = choices.drawIndex(topicCount);
    Predicate<Row> isNote = row -> row.table().equals("notes");
    Predicate<Row> isInTopic = isNote.and(row -> row.topicId() == topicId);
    String list =
        "%s WHERE topic_id = %d ORDER BY id DESC LIMIT %d".formatted(NOTES, topicId, limit);
    List<Long> ids = drawIds();
    String byIds = ids.stream().map(String::valueOf).collect(joining(", ", " WHERE id IN (", ")"));
    Predicate<Row> hasId = row -> ids.contains(row.id());
    return switch (choices.drawElement(queryKinds)) {
      case 0 -> new Query(NOTES + byIds + " UNION " + DRAFTS + byIds, _ -> hasId);
      // The list is not the first read, and its partition does not choose the timestamp.
      case 1, 2 ->
          new Query(
              "%s%s UNION (%s)".formatted(NOTES, byIds, list),
              rows -> selectNewest(rows, isInTopic).or(isNote.and(hasId)));
      // Each attempt may read other keys.
      case 3 ->
          new Query(
              "WITH listed AS (%s) SELECT * FROM listed UNION %s WHERE id IN (SELECT id - 1 FROM listed)"
                  .formatted(list, NOTES),
              rows -> {
                Predicate<Row> isListed = selectNewest(rows, isInTopic);
                List<Long> joinedIds =
                    rows.stream().filter(isListed).map(row -> row.id() - 1).toList();
                return isListed.or(isNote.and(row -> joinedIds.contains(row.id())));
              });
      case 4, 5 ->
          new Query(
              "%s ORDER BY %s DESC LIMIT %d"
                  .formatted(NOTES, choices.drawText("id", "rank"), limit),
              rows -> selectNewest(rows, isNote));
      case 6 -> new Query(NOTES + " UNION ALL " + DRAFTS, _ -> _ -> true);
      case 7 -> new Query(DRAFTS, _ -> isNote.negate());
      case 8 ->
          new Query(
              "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; %s; COMMIT".formatted(list, DRAFTS),
              rows -> selectNewest(rows, isInTopic).or(isNote.negate()));
      default -> new Query(list, rows -> selectNewest(rows, isInTopic));
    };
  }

  /** Returns some ids of current rows, and the next two ids. */
  private List<Long> drawIds() {
    return LongStream.concat(
            histories.stream()
                .flatMap(history -> history.getRows().stream())
                .mapToLong(Row::id)
                .filter(_ -> choices.drawChance(50)),
            LongStream.of(lastId + 1, lastId + 2))
        .boxed()
        .toList();
  }

  /** Returns the rows of {@code filter} that a descending scan has read to yield {@code rows}. */
  private Predicate<Row> selectNewest(List<Row> rows, Predicate<Row> filter) {
    List<Long> ids = rows.stream().filter(filter).map(Row::id).sorted().toList();
    long minId = ids.size() < limit ? 0 : ids.get(ids.size() - limit);
    return filter.and(row -> row.id() >= minId);
  }

  private void checkResult(Query query, Interval duration, SqlResult result) {
    List<Row> rows = result.rows().stream().map(SnapshotWorkload::parseRow).toList();
    Predicate<Row> filter = query.filterFactory.apply(rows);
    var intervalsByWriter = new ArrayList<List<Interval>>();
    for (WriterHistory history : histories) {
      List<Row> ownRows =
          rows.stream()
              .filter(row -> historiesByRowId.get(row.id()) == history)
              .sorted((first, second) -> Long.compare(first.id(), second.id()))
              .toList();
      List<Interval> intervals = history.recordQuery(duration, filter, ownRows);
      checkInvariant(
          !intervals.isEmpty(),
          "I6: one writer had no state with rows=%s during sql=%s",
          ownRows,
          query.sql);
      intervalsByWriter.add(intervals);
    }
    checkInvariant(
        intervalsByWriter.isEmpty()
            || intervalsByWriter.stream()
                .flatMap(List::stream)
                .anyMatch(interval -> isCommonTime(interval.startTime(), intervalsByWriter)),
        "I19: the writers' states had no common instant: intervals=%s for sql=%s with rows=%s",
        intervalsByWriter,
        query.sql,
        rows);
    statistics.countEvent(QUERY_CHECKED);
  }

  private static boolean isCommonTime(long instant, List<List<Interval>> intervalsByWriter) {
    return intervalsByWriter.stream()
        .allMatch(
            intervals -> intervals.stream().anyMatch(interval -> interval.containsTime(instant)));
  }

  private static Row parseRow(List<@Nullable Object> values) {
    return new Row(
        (String) requireNonNull(values.get(0)),
        (Long) requireNonNull(values.get(1)),
        (Long) requireNonNull(values.get(2)),
        (Long) requireNonNull(values.get(3)));
  }
}
