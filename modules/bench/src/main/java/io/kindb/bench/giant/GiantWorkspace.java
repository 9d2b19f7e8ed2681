package io.kindb.bench.giant;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.load.Loader;
import io.kindb.bench.load.WorkspaceGenerator;
import io.kindb.bench.mix.CascadeView;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.RowStatement;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.TableMapping;
import io.kindb.bench.schema.WorkspaceKey;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** One workspace outside the data set, which the traffic mix neither uses nor checks. */
public final class GiantWorkspace {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(10);
  private static final WorkspaceKey KEY =
      new WorkspaceKey(WorkspaceKey.GIANT_INDEX, WorkspaceGenerator.ROOT_ID);
  private static final Row WORKSPACE =
      new Row(Table.WORKSPACES, KEY.rootId(), Row.NONE, Row.NONE, 0);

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
  public record DeleteTimes(double acknowledgementMs, double completionMs) {}

  private final SessionPool pool;
  private final Dataset dataset;
  private final ViolationLog violations;
  private final Map<Table, TableMapping> mappings;
  private Row root = WORKSPACE;
  private int survivingRowCount;

  public GiantWorkspace(SessionPool pool, Dataset dataset, ViolationLog violations) {
    this.violations = violations;
    this.pool = pool;
    this.dataset = dataset;
    this.mappings = dataset.createMappings();
  }

  /** Loads the workspace, replacing any that an interrupted run left. */
  public void loadRows(Shape shape, int descendantCount) throws SQLException, InterruptedException {
    deleteRow(WORKSPACE);
    RowStore rows =
        switch (shape) {
          case TREE -> WorkspaceGenerator.generateTree(dataset, descendantCount);
          case DIRECT -> WorkspaceGenerator.generateDirectChildren(dataset, descendantCount);
        };
    survivingRowCount = rows.getRowCount() - descendantCount - 1;
    root = rows.getRow(survivingRowCount);
    var loader = new Loader(pool, dataset);
    loader.loadWorkspace(KEY, rows);
    loader.analyzeTables();
    verifyRowCount(rows.getRowCount());
  }

  /** Deletes the root of the descendants and waits until its cascade is complete. */
  public DeleteTimes deleteRoot() throws SQLException, InterruptedException {
    return deleteRow(root);
  }

  private DeleteTimes deleteRow(Row row) throws SQLException, InterruptedException {
    TableMapping mapping = requireNonNull(mappings.get(row.table()));
    RowStatement delete = mapping.getStatements().buildDelete();
    try (var session = new Session(pool.database(), 0)) {
      session.runWithRetry(_ -> session.getConnection());
      long startNanos = System.nanoTime();
      boolean complete =
          session.runWithRetry(
              _ -> {
                PreparedStatement statement = delete.bindRow(session, KEY, row);
                return statement.executeUpdate() == 1 && statement.getWarnings() == null;
              });
      long acknowledgementNanos = System.nanoTime();
      if (!complete) {
        waitForCascade(session, mapping.formatId(KEY, row));
      }
      long completionNanos = complete ? acknowledgementNanos : System.nanoTime();
      return new DeleteTimes(
          (acknowledgementNanos - startNanos) / 1e6, (completionNanos - startNanos) / 1e6);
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

  /** Counts the workspace's rows by scanning every table, and reports an unexpected total. */
  private void verifyRowCount(long expectedCount) throws SQLException, InterruptedException {
    var rowCount = new LongAdder();
    List<String> queries =
        mappings.values().stream().map(mapping -> mapping.buildCount(KEY)).toList();
    pool.runTasks(
        queries.size(), (session, index) -> rowCount.add(session.queryLong(queries.get(index))));
    if (rowCount.sum() != expectedCount) {
      violations.recordViolation(
          "the giant workspace has %d rows, expected %d".formatted(rowCount.sum(), expectedCount));
    }
  }
}
