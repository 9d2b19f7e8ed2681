package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.ReplacedKey;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The checks of the references that a block wrote before their foreign key had its present id: the
 * block then added the key as NOT VALID, or rewrote one of its tables. The commit cannot derive
 * those checks from the buffer, in which a rewrite leaves only inserts. Stored rows may also
 * reference a parent that exists only in the buffer.
 */
public final class EarlierReferences {
  /**
   * The values of the keys whose deferred check is pending. Ids that were rolled back never recur.
   */
  private final SortedMap<Integer, List<@Nullable Object[]>> pendingValuesByKeyId = new TreeMap<>();

  private final DroppedKeyChecks droppedKeyChecks;

  /** {@code baseIdResolver} maps a table's id to its id before the block's rewrites. */
  public EarlierReferences(IntUnaryOperator baseIdResolver) {
    droppedKeyChecks = new DroppedKeyChecks(baseIdResolver);
  }

  /**
   * Locks the parents that the buffered references on {@code edge} have, as their writes would
   * have.
   */
  public static Promise<Unit> lockParents(WriteScope scope, Edge edge) {
    var keyValues = new ArrayList<@Nullable Object[]>();
    for (RowDelta delta : scope.buffer().collectDeltas(scope.schema(), 0)) {
      addNewReference(edge, delta, keyValues);
    }
    return lockExistingParents(scope, edge, keyValues).map(_ -> Unit.VALUE);
  }

  /**
   * Passes the deferred checks of a key in the scope's schema to its replacement. If the rewrite
   * converts the key's values, they run now.
   */
  public Promise<Unit> transferChecks(WriteScope scope, ReplacedKey key) {
    Edge edge = scope.schema().getEdge(key.oldId());
    if (!scope.timing().isDeferred(edge.getForeignKey())) {
      return Promise.done();
    }
    if (key.convertsValues()) {
      return checkValues(scope, edge, listPendingValues(scope, edge));
    }
    pendingValuesByKeyId.put(key.newId(), listPendingValues(scope, edge));
    return Promise.done();
  }

  /** Adds the deferred checks of a key in the scope's schema to the {@link DroppedKeyChecks}. */
  public void recordDroppedKey(WriteScope scope, int foreignKeyId, int savepoint) {
    Edge edge = scope.schema().getEdge(foreignKeyId);
    if (scope.timing().isDeferred(edge.getForeignKey())) {
      droppedKeyChecks.addChecks(savepoint, edge, listPendingValues(scope, edge));
    }
  }

  public void discardDroppedKeysAfter(int savepoint) {
    droppedKeyChecks.rollbackToSavepoint(savepoint);
  }

  private List<@Nullable Object[]> listPendingValues(WriteScope scope, Edge edge) {
    var keyValues =
        new ArrayList<>(pendingValuesByKeyId.getOrDefault(edge.getForeignKey().id(), List.of()));
    int exemptCount = Math.max(KeySpan.STORED, scope.buffer().countExemptStatements(edge));
    for (RowDelta delta : scope.buffer().collectDeltas(scope.schema(), 0)) {
      if (hasNewReference(edge, delta)
          && BlockHistory.findReferenceStart(edge, delta.change()) > exemptCount) {
        addNewReference(edge, delta, keyValues);
      }
    }
    addRemovedKeys(scope, edge, keyValues);
    return keyValues;
  }

  /** Runs the transferred checks: all for a commit, and otherwise those that are not deferred. */
  public Promise<Unit> runChecks(WriteScope scope, boolean isCommit) {
    Promise<Unit> checked = Promise.done();
    for (ForeignKey key : scope.schema().getCatalog().foreignKeys()) {
      if (key.isDeferrable() && (isCommit || !scope.timing().isDeferred(key))) {
        Edge edge = scope.schema().getEdge(key.id());
        var keyValues = new ArrayList<>(pendingValuesByKeyId.getOrDefault(key.id(), List.of()));
        if (edge.getChild().checksNetEffect()) {
          addRemovedKeys(scope, edge, keyValues);
        }
        checked = checked.then(_ -> checkValues(scope, edge, keyValues));
      }
      if (!key.validated() && !droppedKeyChecks.isEmpty()) {
        checked = checked.then(_ -> runInheritedChecks(scope, key, isCommit));
      }
    }
    return checked;
  }

  /** The checks have the timing of {@code key} if it is deferrable, or else of the dropped key. */
  private Promise<Unit> runInheritedChecks(WriteScope scope, ForeignKey key, boolean isCommit) {
    Edge edge = scope.schema().getEdge(key.id());
    List<@Nullable Object[]> keyValues =
        droppedKeyChecks.listInheritedValues(
            edge,
            droppedKey ->
                isCommit || !scope.timing().isDeferred(key.isDeferrable() ? key : droppedKey));
    return checkValues(scope, edge, keyValues);
  }

  private static Promise<Unit> checkValues(
      WriteScope scope, Edge edge, List<@Nullable Object[]> keyValues) {
    return lockExistingParents(scope, edge, keyValues)
        .then(
            absentKeys ->
                Parallel.forEach(absentKeys, values -> requireNoChildren(scope, edge, values)));
  }

  /** Includes the keys that only a buffered row had, which the net effect does not show. */
  private static void addRemovedKeys(
      WriteScope scope, Edge edge, List<@Nullable Object[]> keyValues) {
    int parentId = edge.getParent().getId();
    if (!scope.buffer().mayHaveChanges(parentId)) {
      return;
    }
    int exemptCount = scope.buffer().countExemptStatements(edge);
    for (RowChange change : scope.buffer().listChanges()) {
      Row oldRow = change.getOldRow();
      if (change.tableId() == parentId
          && change.statementNumber() > exemptCount
          && oldRow != null
          && Edges.computeChangedPrefix(edge, oldRow, change.row()) != null) {
        keyValues.add(
            edge.getForeignKey().parentColumnIds().stream()
                .map(id -> oldRow.values()[id])
                .toArray());
      }
    }
  }

  private static boolean hasNewReference(Edge edge, RowDelta delta) {
    Row row = delta.getNewRow();
    return delta.table().getId() == edge.getChild().getId()
        && row != null
        && Edges.computeParentKey(edge, row) != null
        && delta.changesEntry(edge.getReverseIndex());
  }

  private static void addNewReference(
      Edge edge, RowDelta delta, List<@Nullable Object[]> keyValues) {
    if (hasNewReference(edge, delta)) {
      keyValues.add(
          edge.getReverseIndex()
              .getKeyCodec()
              .extractValues(requireNonNull(delta.getNewRow()).values()));
    }
  }

  /** Yields those of {@code keyValues} that have no parent. */
  private static Promise<List<@Nullable Object[]>> lockExistingParents(
      WriteScope scope, Edge edge, List<@Nullable Object[]> keyValues) {
    var graph = new AncestorGraph(scope, _ -> false);
    var valuesByParent = new LinkedHashMap<Node, @Nullable Object[]>();
    return scope
        .buffer()
        .runPass(
            keyValues,
            values ->
                valuesByParent.put(
                    graph.addKey(edge, requireNonNull(Edges.encodeParentKey(edge, values)), false),
                    values))
        .then(_ -> graph.load())
        .then(_ -> lockStoredRows(scope, graph))
        .map(
            _ -> {
              valuesByParent.keySet().removeIf(parent -> parent.getRow() != null);
              return List.copyOf(valuesByParent.values());
            });
  }

  private static Promise<Unit> lockStoredRows(WriteScope scope, AncestorGraph graph) {
    List<Row> rows =
        graph.getNodes().stream()
            .flatMap(parent -> parent.matches.getRows().stream())
            .filter(row -> scope.buffer().findChange(row.key()) == null)
            .toList();
    List<LockTarget> targets =
        rows.stream().map(row -> new LockTarget(row, RowLockMode.KEY_SHARE)).toList();
    long newLockCount = targets.stream().filter(target -> !scope.locks().isHeld(target)).count();
    scope.buffer().reserveLocks(scope.locks().getLockCount() + newLockCount);
    return scope
        .locks()
        .acquireLocks(targets)
        .then(
            results ->
                IntStream.range(0, rows.size())
                        .allMatch(
                            index ->
                                AttemptLocks.hasSamePath(
                                    scope.schema(), results.get(index), rows.get(index), List.of()))
                    ? Promise.done()
                    : Promise.failed(new RetryException(RetryException.Reason.CHECK_CONFLICT)));
  }

  private static Promise<Unit> requireNoChildren(
      WriteScope scope, Edge edge, @Nullable Object[] keyValues) {
    IndexSchema index = edge.getReverseIndex();
    return scope
        .createRowReader()
        .matchPrefix(
            edge.getChild(), index, requireNonNull(index.getKeyCodec().encodePrefix(keyValues)))
        .then(
            children ->
                children.getRows().isEmpty()
                    ? Promise.done()
                    : Promise.failed(createViolation(scope, edge, children.getRows().getFirst())));
  }

  private static SqlException createViolation(WriteScope scope, Edge edge, Row child) {
    return scope.buffer().findChange(child.key()) == null
        ? scope.errors().createStillReferencedBy(edge, child)
        : scope.errors().createMissingParent(edge, child);
  }
}
