package io.kindb.bench.load;

import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.model.DatabaseContents;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Share;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.TableMapping;
import io.kindb.bench.schema.WorkspaceKey;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Loads generated workspaces with parallel COPY statements, parents first. */
public final class Loader {
  /** The most workspaces that one task generates and loads: about 75,000 rows. */
  private static final int MAX_WORKSPACES_PER_TASK = 1000;

  private final SessionPool pool;
  private final Dataset dataset;
  private final Collection<TableMapping> mappings;
  private final LongAdder loadedRowCount = new LongAdder();

  public Loader(SessionPool pool, Dataset dataset) {
    this.pool = pool;
    this.dataset = dataset;
    this.mappings = dataset.createMappings().values();
  }

  /** Returns the number of rows that {@link #loadShare} has loaded so far. Thread-safe. */
  public long getLoadedRowCount() {
    return loadedRowCount.sum();
  }

  /** Loads the workspaces of {@code share}. Memory use is independent of their number. */
  public void loadShare(Share share) throws SQLException, InterruptedException {
    int workspaceCount = share.countWorkspaces(dataset);
    int workspacesPerTask =
        Math.clamp(Math.ceilDiv(workspaceCount, pool.sessionCount()), 1, MAX_WORKSPACES_PER_TASK);
    pool.runTasks(
        Math.ceilDiv(workspaceCount, workspacesPerTask),
        (session, taskIndex) -> {
          int startOffset = taskIndex * workspacesPerTask;
          loadRange(
              session,
              share,
              startOffset,
              Math.min(workspaceCount, startOffset + workspacesPerTask));
        });
  }

  private void loadRange(Session session, Share share, int startOffset, int endOffset)
      throws SQLException {
    var workspaces = new LinkedHashMap<WorkspaceKey, RowStore>();
    for (int offset = startOffset; offset < endOffset; offset++) {
      int index = share.toWorkspaceIndex(offset);
      workspaces.put(
          new WorkspaceKey(index, WorkspaceGenerator.ROOT_ID),
          WorkspaceGenerator.generateWorkspace(dataset, index));
    }
    for (TableMapping mapping : mappings) {
      for (CopyBatch batch : CopyBatch.encodeTable(mapping, workspaces)) {
        batch.copyRows(session);
      }
    }
    workspaces.values().forEach(rows -> loadedRowCount.add(rows.getRowCount()));
  }

  /** Loads one large workspace, with the batches of each table in parallel. */
  public void loadWorkspace(WorkspaceKey key, RowStore rows)
      throws SQLException, InterruptedException {
    for (TableMapping mapping : mappings) {
      List<CopyBatch> batches = CopyBatch.encodeTable(mapping, Map.of(key, rows));
      pool.runTasks(batches.size(), (session, index) -> batches.get(index).copyRows(session));
    }
  }

  /** Reads {@code share} back and reports every difference from the generated rows. */
  public void verifyShare(Share share, ViolationLog violations)
      throws SQLException, InterruptedException {
    DatabaseContents actual =
        DatabaseContents.readFrom(pool.database(), dataset, share, violations);
    IntStream.range(0, share.countWorkspaces(dataset))
        .parallel()
        .forEach(
            offset ->
                actual.compareWorkspace(
                    offset,
                    WorkspaceGenerator.generateWorkspace(dataset, share.toWorkspaceIndex(offset))));
  }

  /** Gives PostgreSQL its planner statistics and visibility map. KinDB needs neither. */
  public void analyzeTables() throws SQLException, InterruptedException {
    List<Table> tables = dataset.listTables();
    pool.runTasks(
        tables.size(),
        (session, index) ->
            session.executeStatement("VACUUM ANALYZE " + tables.get(index).getSqlName()));
  }
}
