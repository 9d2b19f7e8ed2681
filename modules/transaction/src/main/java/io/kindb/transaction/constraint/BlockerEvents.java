package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.WriteBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The RESTRICT and NO ACTION events of one {@link ForeignKeyQueue}. Each judges the references at
 * its turn. As in a statement without triggers, the order of the foreign keys never decides: a
 * reference that an action of the statement removes refuses under RESTRICT, and not under NO
 * ACTION.
 */
final class BlockerEvents {
  private record ReferencedKey(int foreignKeyId, ByteBuffer prefix) {
    ReferencedKey(Edge edge, byte[] prefix) {
      this(edge.getForeignKey().id(), ByteBuffer.wrap(prefix));
    }

    ReferencedKey(KeyRemoval check) {
      this(check.edge, check.prefix);
    }
  }

  /** A NO ACTION event that has found {@code blockers}, which a later action may remove. */
  private record PostponedCheck(KeyRemoval check, List<Row> blockers) {}

  private final WriteBuffer buffer;
  private final ConstraintTiming timing;
  private final Supplier<WriteScope> scopeFactory;
  private final List<PostponedCheck> postponedChecks = new ArrayList<>(0);
  private final Set<ReferencedKey> postponedKeys = new HashSet<>(0);

  /** The restricted and the postponed keys to which an action has removed a reference. */
  private final Set<ReferencedKey> releasedKeys = new HashSet<>(0);

  BlockerEvents(WriteBuffer buffer, ConstraintTiming timing, Supplier<WriteScope> scopeFactory) {
    this.buffer = buffer;
    this.timing = timing;
    this.scopeFactory = scopeFactory;
  }

  /** Records that an action deletes {@code row}, or else assigns its {@code assignedColumnIds}. */
  void recordAction(TableSchema table, Row row, @Nullable Set<Integer> assignedColumnIds) {
    for (Edge edge : table.getParentEdges()) {
      boolean restricts =
          timing.getDeleteBehavior(edge) == DeleteBehavior.RESTRICT
              || edge.getForeignKey().onUpdate() == ReferentialAction.RESTRICT;
      byte[] prefix =
          (restricts || !postponedKeys.isEmpty())
                  && (assignedColumnIds == null
                      || !Collections.disjoint(
                          assignedColumnIds, edge.getForeignKey().childColumnIds()))
              ? Edges.computeReferencePrefix(edge, row)
              : null;
      if (prefix != null) {
        var key = new ReferencedKey(edge, prefix);
        if (restricts || postponedKeys.contains(key)) {
          releasedKeys.add(key);
        }
      }
    }
  }

  /** The buffer must have all writes of the key and of its referencing rows. */
  Promise<Unit> runCheck(KeyRemoval check) {
    if (check.behavior == DeleteBehavior.RESTRICT
        && releasedKeys.contains(new ReferencedKey(check))) {
      throw scopeFactory.get().errors().createStillReferenced(check.edge, check.oldParent);
    }
    List<Row> blockers = check.listCurrentRows(buffer);
    if ((blockers.isEmpty() && !check.hasUnreadRows)
        || (check.behavior != DeleteBehavior.RESTRICT
            && RemovedKeyCheck.findSuccessor(buffer, check.edge, check.oldParent) != null)) {
      return Promise.done();
    }
    if (blockers.isEmpty()) {
      return ChildPrefetcher.readFirstRows(scopeFactory.get().createRowReader(), check)
          .then(_ -> runCheck(check));
    }
    if (check.behavior == DeleteBehavior.NO_ACTION && hasOtherAction(check.edge)) {
      check.prefetchedRows = List.of();
      postponedChecks.add(new PostponedCheck(check, List.of(blockers.getFirst())));
      postponedKeys.add(new ReferencedKey(check));
      return Promise.done();
    }
    return refuseRemoval(new DeletedAncestorCheck(scopeFactory.get()), check, blockers);
  }

  private static boolean hasOtherAction(Edge edge) {
    return edge.getChild().getParentEdges().stream()
        .map(Edge::getForeignKey)
        .filter(key -> key.id() != edge.getForeignKey().id())
        .anyMatch(BlockerEvents::hasAction);
  }

  private static boolean hasAction(ForeignKey key) {
    return Stream.of(key.onDelete(), key.onUpdate())
        .anyMatch(
            action -> action == ReferentialAction.CASCADE || action == ReferentialAction.SET_NULL);
  }

  /** Must follow all actions. A reference that only a trigger has removed since still refuses. */
  Promise<Unit> finishChecks() {
    if (postponedChecks.isEmpty()) {
      return Promise.done();
    }
    WriteScope scope = scopeFactory.get();
    return CheckGroup.checkItems(
        scope,
        postponedChecks,
        (postponed, member) -> {
          KeyRemoval check = postponed.check;
          var ancestors = new DeletedAncestorCheck(scope, member);
          return releasedKeys.contains(new ReferencedKey(check))
              ? ChildPrefetcher.readFirstRows(scope.createRowReader(), check)
                  .then(_ -> refuseRemoval(ancestors, check, check.prefetchedRows))
              : refuseRemoval(ancestors, check, postponed.blockers);
        });
  }

  /** Succeeds if there are no {@code blockers}, and waits for those that are pending deletion. */
  private static Promise<Unit> refuseRemoval(
      DeletedAncestorCheck ancestors, KeyRemoval check, List<Row> blockers) {
    // The transaction's cascades into the table are expanded, so none of them exempts a blocker.
    return ancestors.checkBlockers(
        check.edge, check.behavior, new RowPath(check.oldParent, null), blockers, KeySpan.STORED);
  }
}
