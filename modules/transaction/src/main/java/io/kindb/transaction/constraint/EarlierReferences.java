package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The foreign-key checks that a block's commit cannot derive from the net effect of its writes,
 * because the block has changed the key or one of its tables.
 *
 * <p>Invariant: no deferred check is pending when DDL drops its key, or rewrites or truncates
 * either table. So no check has to follow a key to a new id, type or table.
 */
public final class EarlierReferences {

  private EarlierReferences() {}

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

  /** Runs the pending checks of the key {@code foreignKeyId}, if it is deferred. */
  public static Promise<Unit> runDeferredChecks(WriteScope scope, int foreignKeyId) {
    Edge edge = scope.schema().getEdge(foreignKeyId);
    return scope.timing().isDeferred(edge.getForeignKey())
        ? checkValues(scope, edge, listPendingValues(scope, edge))
        : Promise.done();
  }

  private static List<@Nullable Object[]> listPendingValues(WriteScope scope, Edge edge) {
    var keyValues = new ArrayList<@Nullable Object[]>();
    int exemptCount = Math.max(KeySpan.STORED, scope.buffer().countExemptStatements(edge));
    for (RowDelta delta : scope.buffer().collectDeltas(scope.schema(), 0)) {
      if (hasNewReference(edge, delta)
          && BlockHistory.findReferenceStart(scope.buffer(), edge, delta.change()) > exemptCount) {
        addNewReference(edge, delta, keyValues);
      }
    }
    addRemovedKeys(scope, edge, keyValues);
    return keyValues;
  }

  /**
   * Checks the removed parents of changed tables, which stored rows may reference although they
   * existed only in the buffer. Deferred keys are included only if {@code isCommit}.
   */
  public static Promise<Unit> checkRemovedKeys(WriteScope scope, boolean isCommit) {
    Promise<Unit> checked = Promise.done();
    for (ForeignKey key : scope.schema().getCatalog().foreignKeys()) {
      if (key.isDeferrable() && (isCommit || !scope.timing().isDeferred(key))) {
        Edge edge = scope.schema().getEdge(key.id());
        if (edge.getChild().checksNetEffect()) {
          var keyValues = new ArrayList<@Nullable Object[]>();
          addRemovedKeys(scope, edge, keyValues);
          checked = checked.then(_ -> checkValues(scope, edge, keyValues));
        }
      }
    }
    return checked;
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
