package io.kindb.transaction.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.lock.TransactionLocks.OnConflict;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The row locks of buffered changes, in the order in which PostgreSQL waits for them: the replaced
 * rows, the keys that ON CONFLICT found free, the other new keys, and then the parents of new
 * references. A parent that is referenced by a UNIQUE key has to be found first, so {@link
 * ReferenceCheck} locks it.
 */
final class WriteLocks {
  private final WriteScope scope;
  private final CheckRequest request;
  private final List<Row> replacedRows = new ArrayList<>();
  private final List<LockTarget> rowTargets = new ArrayList<>();
  private final List<LockTarget> arbiterTargets = new ArrayList<>();
  private final List<LockTarget> keyTargets = new ArrayList<>();
  private final List<LockTarget> parentTargets = new ArrayList<>();
  private final Set<byte[]> parentKeys = KeyMap.createLookupSet();

  WriteLocks(WriteScope scope, CheckRequest request) {
    this.scope = scope;
    this.request = request;
  }

  void addDelta(RowDelta delta) {
    Row base = delta.change().base();
    if (base != null) {
      replacedRows.add(base);
      rowTargets.add(new LockTarget(base, delta.getRowLockMode()));
    }
    Row row = delta.getNewRow();
    if (row != null && delta.changesKeyColumns()) {
      addKeys(request, delta, row);
      addParents(delta, row);
    }
  }

  /** Takes the locks up to the first that is busy, in one round trip. Yields whether it got all. */
  Promise<Boolean> tryLockAll() {
    List<LockTarget> targets =
        Stream.of(rowTargets, arbiterTargets, keyTargets, parentTargets)
            .flatMap(List::stream)
            .toList();
    long[] lockCount = {scope.locks().getLockCount()};
    return scope
        .buffer()
        .runPass(targets, target -> lockCount[0] += scope.locks().isHeld(target) ? 0 : 1)
        .then(
            _ -> {
              scope.buffer().reserveLocks(lockCount[0]);
              return scope.locks().acquireLocks(targets, OnConflict.STOP);
            })
        .map(
            results -> {
              boolean complete =
                  results.isEmpty() || results.getLast().status() != LockResult.Status.BUSY;
              if (complete) {
                checkVersions(results);
              }
              return complete;
            });
  }

  Promise<Unit> lockRowsAndArbiters() {
    return scope
        .locks()
        .acquireLocks(Stream.concat(rowTargets.stream(), arbiterTargets.stream()).toList())
        .map(this::checkVersions);
  }

  Promise<Unit> lockOtherKeys() {
    return scope.locks().acquireLocks(keyTargets).map(_ -> Unit.VALUE);
  }

  Promise<Unit> lockParents() {
    return scope.locks().acquireLocks(parentTargets).map(_ -> Unit.VALUE);
  }

  /** A statement normally locks its rows before it computes their values, and then passes this. */
  private Unit checkVersions(List<LockResult> results) {
    for (int index = 0; index < replacedRows.size(); index++) {
      if (!AttemptLocks.hasSameVersion(results.get(index), replacedRows.get(index))) {
        throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
      }
    }
    return Unit.VALUE;
  }

  private void addKeys(CheckRequest request, RowDelta delta, Row row) {
    if (delta.change().base() == null) {
      addKey(request, row.key());
    }
    for (IndexSchema index : delta.table().getIndexes()) {
      byte[] prefix = request.findCheckedUniqueKey(index, delta);
      if (prefix != null) {
        addKey(request, prefix);
      }
    }
  }

  private void addKey(CheckRequest request, byte[] key) {
    (request.assumedAbsent().test(key) ? arbiterTargets : keyTargets)
        .add(new LockTarget(key, RowLockMode.INSERT));
  }

  private void addParents(RowDelta delta, Row row) {
    for (Edge edge : delta.table().getParentEdges()) {
      byte[] parentKey =
          edge.getForeignKey().referencesPrimaryKey() && request.checksNewReference(edge, delta)
              ? Edges.computeParentKey(edge, row)
              : null;
      if (parentKey != null
          && !ReferenceCheck.isKeptReference(scope, edge, delta.change(), parentKey)
          && scope.buffer().findChange(parentKey) == null
          && !scope.locks().isHeldByBlock(parentKey, RowLockMode.KEY_SHARE)
          && parentKeys.add(parentKey)) {
        parentTargets.add(new LockTarget(parentKey, RowLockMode.KEY_SHARE));
      }
    }
  }
}
