package io.kindb.bench.giant;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.load.Loader;
import io.kindb.bench.load.WorkspaceGenerator;
import io.kindb.bench.mix.CascadeView;
import io.kindb.bench.model.Model;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.RowStatement;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.TableMapping;
import io.kindb.bench.schema.WorkspaceKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One workspace outside the data set, which the traffic mix neither uses nor checks. */
public final class GiantWorkspace {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The delete is acknowledged early, so that this is timed apart from its completion. */
  private static final String CASCADE_WAIT = "100ms";

  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(10);
  private static final int KEYS_PER_QUERY = 10_000;
  private static final Row WORKSPACE =
      new Row(Table.WORKSPACES, WorkspaceGenerator.ROOT_ID, Row.NONE, Row.NONE, 0);

  /** How the descendants are arranged. */
  public enum Shape {
    /**
     * A workspace with users, projects, tasks, comments and attachments in the usual proportions.
     */
    TREE,
    /** A task whose descendants are all attachments. */
    DIRECT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Times from the first send of the DELETE. */
  public record DeleteTimes(long startUnixMs, double acknowledgementMs, double completionMs) {
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "acknowledged after %,.0f ms, complete after %,.0f ms",
          acknowledgementMs,
          completionMs);
    }
  }

  private final SessionPool pool;
  private final Dataset dataset;
  private final ViolationLog violations;
  private final Map<Table, TableMapping> mappings;
  private final RowStore rows;
  private final int survivingRowCount;
  private WorkspaceKey key;

  /**
   * @param number distinguishes giant workspaces that exist at the same time, from 0
   */
  public GiantWorkspace(
      SessionPool pool,
      Dataset dataset,
      ViolationLog violations,
      Shape shape,
      int descendantCount,
      int number) {
    this.violations = violations;
    this.pool = pool;
    this.dataset = dataset;
    this.mappings = dataset.createMappings();
    this.key = new WorkspaceKey(WorkspaceKey.GIANT_INDEX + number, WORKSPACE.id());
    this.rows =
        switch (shape) {
          case TREE -> WorkspaceGenerator.generateTree(dataset, descendantCount);
          case DIRECT -> WorkspaceGenerator.generateDirectChildren(dataset, descendantCount);
        };
    this.survivingRowCount = rows.getRowCount() - descendantCount - 1;
  }

  /**
   * Gives the descendants ids among those of the data set. A scan of the tables by the mix would
   * report them as malformed, so none may run while they are loaded.
   */
  public void interleaveIds(Model model) {
    key = new WorkspaceKey(key.index(), key.rootId(), InterleavedIds.chooseIds(model, rows));
  }

  /** Loads the workspace, replacing any that an interrupted run left. */
  public void loadRows() throws SQLException, InterruptedException {
    deleteRow(WORKSPACE);
    var loader = new Loader(pool, dataset);
    loader.loadWorkspace(key, rows);
    loader.analyzeTables();
    verifyRowCount(rows.getRowCount());
  }

  /** Fails unless the root that {@link #deleteRoot} deletes exists. */
  public void verifyRootExists() throws SQLException {
    Row root = rows.getRow(survivingRowCount);
    String query =
        requireNonNull(mappings.get(root.table())).buildCount(key, IntList.of(root.id()));
    try (var session = new Session(pool.database(), 0)) {
      if (session.queryLong(query) == 0) {
        throw new SQLException("the giant workspace " + key + " is not loaded");
      }
    }
  }

  /** Deletes the root of the descendants and waits until its cascade is complete. */
  public DeleteTimes deleteRoot() throws SQLException, InterruptedException {
    return deleteRow(rows.getRow(survivingRowCount));
  }

  private DeleteTimes deleteRow(Row row) throws SQLException, InterruptedException {
    TableMapping mapping = requireNonNull(mappings.get(row.table()));
    RowStatement delete = mapping.getStatements().buildDelete();
    try (var session = new Session(pool.database().withDefaultCascadeWait(CASCADE_WAIT), 0)) {
      session.runWithRetry(_ -> session.getConnection());
      long startUnixMs = System.currentTimeMillis();
      long startNanos = System.nanoTime();
      boolean complete =
          session.runWithRetry(
              _ -> {
                PreparedStatement statement = delete.bindRow(session, key, row);
                return statement.executeUpdate() == 1 && statement.getWarnings() == null;
              });
      long acknowledgementNanos = System.nanoTime();
      if (!complete) {
        waitForCascade(session, mapping.formatId(key, row));
      }
      long completionNanos = complete ? acknowledgementNanos : System.nanoTime();
      return new DeleteTimes(
          startUnixMs,
          (acknowledgementNanos - startNanos) / 1e6,
          (completionNanos - startNanos) / 1e6);
    }
  }

  private static void waitForCascade(Session session, String id)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + COMPLETION_TIMEOUT.toNanos();
    while (CascadeView.readKeyValues(session).contains(id)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new SQLException(
            "the cascade from row id=%s is unfinished after %d s"
                .formatted(id, COMPLETION_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Reports any descendant that is left, then removes the ancestors of the deleted root. */
  public void verifyDeleted() throws SQLException, InterruptedException {
    verifyRowCount(survivingRowCount);
    deleteRow(WORKSPACE);
  }

  /** Counts the workspace's rows by their primary keys, and reports an unexpected total. */
  private void verifyRowCount(long expectedCount) throws SQLException, InterruptedException {
    var rowCount = new LongAdder();
    List<String> queries = mappings.values().stream().flatMap(this::buildCountQueries).toList();
    pool.runTasks(
        queries.size(), (session, index) -> rowCount.add(session.queryLong(queries.get(index))));
    if (rowCount.sum() != expectedCount) {
      violations.recordViolation(
          "the giant workspace has %d rows, expected %d".formatted(rowCount.sum(), expectedCount));
    }
  }

  private Stream<String> buildCountQueries(TableMapping mapping) {
    return IntStream.range(0, rows.getRowCount())
        .filter(index -> rows.getTable(index) == mapping.getTable())
        .mapToObj(rows::getId)
        .gather(Gatherers.windowFixed(KEYS_PER_QUERY))
        .map(ids -> mapping.buildCount(key, new IntArrayList(ids)));
  }
}
