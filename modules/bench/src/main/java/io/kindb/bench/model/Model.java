package io.kindb.bench.model;

import io.kindb.bench.schema.Share;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The expected state of all workspaces in one generator's share. Thread-safe. */
public final class Model {
  private final List<WorkspaceModel> workspaces = new ArrayList<>();
  private final Queue<WorkspaceModel> deletedWorkspaces = new ConcurrentLinkedQueue<>();

  /**
   * @param initialRows the rows of each workspace, by offset within {@code share}; not copied
   */
  public Model(Share share, List<RowStore> initialRows, ViolationLog violations) {
    for (RowStore rows : initialRows) {
      int index = share.toWorkspaceIndex(workspaces.size());
      var workspace = new WorkspaceModel(index, rows, violations, deletedWorkspaces);
      workspaces.add(workspace);
      if (rows.getRowCount() == 0) {
        deletedWorkspaces.add(workspace);
      }
    }
  }

  public WorkspaceModel getWorkspace(int offset) {
    return workspaces.get(offset);
  }

  public List<WorkspaceModel> listWorkspaces() {
    return Collections.unmodifiableList(workspaces);
  }

  /** Returns a workspace without rows, which the caller must insert again, or null. */
  public @Nullable WorkspaceModel takeDeletedWorkspace() {
    return deletedWorkspaces.poll();
  }

  /** Counts the expected rows. No request may be running. */
  public long countRows() {
    return workspaces.stream().mapToLong(workspace -> workspace.getRows().getRowCount()).sum();
  }

  /**
   * Reports each difference from {@code actual}. Skips a workspace with an unfinished request: the
   * failure of that request has been reported, and it leaves the expected state unknown.
   */
  public void compareWith(DatabaseContents actual) {
    IntStream.range(0, workspaces.size())
        .parallel()
        .filter(offset -> !workspaces.get(offset).hasActiveRequests())
        .forEach(offset -> actual.compareWorkspace(offset, workspaces.get(offset).getRows()));
  }
}
