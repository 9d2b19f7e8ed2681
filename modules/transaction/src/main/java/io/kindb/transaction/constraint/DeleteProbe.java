package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.KeyMatches;
import io.kindb.transaction.buffer.RowReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Searches the subtrees of deleted rows for blocking references. It reads only the edges that are
 * blocking or lead to one. Before a commit, the caller holds the {@link SubtreeLocks}: no blocker
 * can then appear below a root (I10), so the walk takes no locks. A row can still leave the
 * subtree, and its key can be reused outside it, so a blocker counts only if the path to it is
 * unchanged afterwards.
 *
 * <p>Where an entry names the key of the next level, the walk does not read its row. The entries
 * lead to every descendant (I1), and a path is confirmed only when it ends at a reference.
 *
 * <p>Pages are read in parallel from a stack, so memory grows with the depth of the subtree and not
 * with its size. The exceptions are a cycle of tables, and rows that very many paths can reach.
 * Their visited keys count towards the transaction's memory, and give SQLSTATE 54000 if they exceed
 * it.
 */
final class DeleteProbe {
  private static final int MAX_ENTRIES_PER_ROUND = 16_384;
  private static final int MAX_VISITED_KEY_COUNT = 2_000_000;
  private static final long HEAP_BYTES_PER_VISITED_KEY = 96;

  /** A row that more paths can reach is remembered, so that not each of them is followed. */
  private static final int MAX_FOLLOWED_PATH_COUNT = 64;

  /**
   * The references to {@code parent} on one edge: those in {@code remainder}, or else all.
   *
   * @param pathCount see {@link #estimatePathCount}, for the referencing rows
   */
  private record Task(
      Edge edge,
      ProbePath parent,
      @Nullable KeyRange remainder,
      int statementNumber,
      int pathCount) {}

  private final WriteScope scope;
  private final CheckRequest request;
  private final BlockHistory history;
  private final RowReader reader;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final Map<Integer, Boolean> cyclicByTableId = new HashMap<>();
  private final Map<ByteBuffer, Integer> statementNumbersByVisitedKey = new HashMap<>();
  private long visitedBytes;

  DeleteProbe(WriteScope scope, CheckRequest request, BlockHistory history) {
    this.history = history;
    this.scope = scope;
    this.request = request;
    reader = scope.createRowReader();
  }

  /** Returns whether the probe needs to descend through {@code edge}. */
  static boolean leadsToBlockingEdge(Edge edge) {
    return edge.getDeleteBehavior() == DeleteBehavior.CASCADE
        && edge.getChild().reachesBlockingEdge();
  }

  /**
   * Adds a row that statement {@code statementNumber} deletes. Its first edge is searched first.
   */
  void addRow(TableSchema table, Row row, int statementNumber) {
    addPath(table, new ProbePath.Confirmed(new RowPath(row, null)), statementNumber, 1);
  }

  /** As {@link #addRow}, for a row whose searched edges all reference its primary {@code key}. */
  void addPendingRow(TableSchema table, byte[] key, Promise<Row> row, int statementNumber) {
    addPath(table, new ProbePath.PendingRoot(key, row), statementNumber, 1);
  }

  private void addPath(TableSchema table, ProbePath path, int statementNumber, int pathCount) {
    for (Edge edge : table.getChildEdges().reversed()) {
      if (isSearched(edge, statementNumber)) {
        tasks.push(new Task(edge, path, null, statementNumber, estimatePathCount(edge, pathCount)));
      }
    }
  }

  /**
   * Returns the product of the numbers of CASCADE keys of the tables on a path that ends with
   * {@code edge}, since its last cyclic table. At most {@code n} paths from one row to another have
   * a product of up to {@code n}.
   */
  private int estimatePathCount(Edge edge, int parentPathCount) {
    if (!leadsToBlockingEdge(edge) || isCyclic(edge.getChild())) {
      return 1;
    }
    int pathCount = 0;
    for (Edge parentEdge : edge.getChild().getParentEdges()) {
      pathCount += leadsToBlockingEdge(parentEdge) ? parentPathCount : 0;
    }
    return Math.min(pathCount, MAX_FOLLOWED_PATH_COUNT + 1);
  }

  /** A later check of a delete, as by COMMIT, may have other settings than its statement. */
  private boolean evaluatesMutableChecks(int statementNumber) {
    return statementNumber == scope.buffer().getStatementCount();
  }

  private boolean isSearched(Edge edge, int statementNumber) {
    return request.isBlocking(edge, scope.timing().getDeleteBehavior(edge))
        || (evaluatesMutableChecks(statementNumber)
            ? edge.mayViolateCheck()
            : edge.mayViolateUnvalidatedCheck())
        || leadsToBlockingEdge(edge);
  }

  /** Fails with the violation or the {@link RetryException} of the first blocker. */
  Promise<Unit> run() {
    return Promise.repeatWhile(
        () -> {
          var group = new CheckGroup(scope);
          var pages = new ArrayList<Promise<Unit>>();
          for (int entryCount = 0; entryCount < MAX_ENTRIES_PER_ROUND && !tasks.isEmpty(); ) {
            Task task = tasks.pop();
            entryCount +=
                task.remainder == null ? RowReader.FIRST_PAGE_SIZE : KeyCursor.MAX_PAGE_SIZE;
            pages.add(group.startCheck(member -> runTask(task, member)));
          }
          return Promise.all(pages).map(_ -> !tasks.isEmpty());
        });
  }

  private Promise<Unit> runTask(Task task, CheckGroup.Member member) {
    TableSchema childTable = task.edge.getChild();
    IndexSchema index = task.edge.getReverseIndex();
    if (task.remainder != null) {
      return skipsRows(task)
          ? followEntries(task, task.remainder, KeyCursor.MAX_PAGE_SIZE)
          : reader
              .matchNextPage(childTable, index, task.remainder)
              .then(page -> handlePage(task, page, member));
    }
    byte[] prefix = task.parent.computeChildrenPrefix(task.edge);
    if (prefix == null) {
      return Promise.done();
    }
    return skipsRows(task) && scope.buffer().findChildren(task.edge, prefix).isEmpty()
        ? followEntries(
            task, KeyRange.forPrefix(prefix, childTable.getId()), RowReader.FIRST_PAGE_SIZE)
        : reader
            .matchFirstPage(childTable, index, prefix)
            .then(page -> handlePage(task, page, member));
  }

  /**
   * Co-located rows come with their entries. Where visited rows are remembered, a stale entry would
   * mark a row as visited, and hide the true path to it.
   */
  private boolean skipsRows(Task task) {
    Edge edge = task.edge;
    if (task.pathCount > MAX_FOLLOWED_PATH_COUNT
        || !leadsToBlockingEdge(edge)
        || edge.isColocated()
        || isCyclic(edge.getChild())) {
      return false;
    }
    for (Edge childEdge : edge.getChild().getChildEdges()) {
      if (isSearched(childEdge, task.statementNumber)
          && !childEdge.getForeignKey().referencesPrimaryKey()) {
        return false;
      }
    }
    return true;
  }

  /** A row that the transaction has written hides the entries of the stored row. */
  private Promise<Unit> followEntries(Task task, KeyRange range, int limit) {
    TableSchema childTable = task.edge.getChild();
    return scope
        .keys()
        .readPage(range, limit)
        .map(
            page -> {
              addRemainder(task, range.getRemainder(page));
              for (byte[] entryKey : page.keys()) {
                if (scope.buffer().findChange(Keys.getRowKey(entryKey, childTable.getId()))
                    == null) {
                  var path = new ProbePath.Unconfirmed(task.parent, task.edge, entryKey);
                  addPath(childTable, path, task.statementNumber, task.pathCount);
                }
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> handlePage(Task task, KeyMatches page, CheckGroup.Member member) {
    addRemainder(task, page.getRemainder());
    if (page.getRows().isEmpty() && !history.hasReleases(task.edge)) {
      return Promise.done();
    }
    return task.parent
        .confirmRows(reader)
        .then(path -> path.isEmpty() ? Promise.done() : handleRows(task, path.get(), page, member));
  }

  private Promise<Unit> handleRows(
      Task task, RowPath parent, KeyMatches page, CheckGroup.Member member) {
    DeleteBehavior behavior = scope.timing().getDeleteBehavior(task.edge);
    if (behavior.isBlocking()) {
      history.checkCascadedParent(task.edge, parent.getRow(), task.statementNumber);
      return new DeletedAncestorCheck(scope, member)
          .checkBlockers(task.edge, behavior, parent, page.getRows(), task.statementNumber);
    }
    if (task.edge.mayViolateCheck()) {
      return new DeletedAncestorCheck(scope, member)
          .checkBlockers(
              task.edge,
              DeleteBehavior.NOT_NULL_VIOLATION,
              parent,
              scope
                  .errors()
                  .selectCheckViolations(
                      task.edge.getChild().getTable(),
                      page.getRows(),
                      evaluatesMutableChecks(task.statementNumber)),
              task.statementNumber);
    }
    for (Row child : page.getRows()) {
      if (markVisited(task, child)) {
        var path = new ProbePath.Confirmed(new RowPath(child, parent));
        addPath(task.edge.getChild(), path, task.statementNumber, task.pathCount);
      }
    }
    return Promise.done();
  }

  private void addRemainder(Task task, @Nullable KeyRange remainder) {
    if (remainder != null) {
      tasks.push(new Task(task.edge, task.parent, remainder, task.statementNumber, task.pathCount));
    }
  }

  private boolean isCyclic(TableSchema table) {
    return cyclicByTableId.computeIfAbsent(table.getId(), _ -> Edges.isCyclic(table));
  }

  /**
   * Returns whether {@code row} still has to be searched. It is searched again for an earlier
   * statement, for which fewer references are exempted.
   */
  private boolean markVisited(Task task, Row row) {
    int statementNumber = task.statementNumber;
    if (!isCyclic(task.edge.getChild()) && task.pathCount <= MAX_FOLLOWED_PATH_COUNT) {
      return true;
    }
    if (statementNumbersByVisitedKey.size() >= MAX_VISITED_KEY_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "delete must search more than %d rows on cyclic or repeated CASCADE paths for blocking references"
              .formatted(MAX_VISITED_KEY_COUNT));
    }
    ByteBuffer key = ByteBuffer.wrap(row.key());
    if (statementNumbersByVisitedKey.getOrDefault(key, Integer.MAX_VALUE) <= statementNumber) {
      return false;
    }
    if (statementNumbersByVisitedKey.put(key, statementNumber) == null) {
      visitedBytes += HEAP_BYTES_PER_VISITED_KEY + row.key().length;
      scope.buffer().checkCapacity(0, 0, visitedBytes);
    }
    return true;
  }
}
