package io.kindb.transaction.constraint;

import io.kindb.catalog.Edge;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.KeyMatches;
import io.kindb.transaction.buffer.RowReader;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reads the stored children of many {@link KeyRemoval}s together, ahead of their events.
 *
 * <p>Invariant: the transaction has locked each parent, and the children of each action. So until
 * an event runs, only the transaction's own buffer can add a child or change one of an action.
 */
final class ChildPrefetcher {
  private ChildPrefetcher() {}

  /** {@code countListener} gets each new total of the actions' rows, and may throw. */
  static Promise<Unit> prefetchRows(
      WriteScope scope, List<KeyRemoval> removals, long heldRowCount, LongConsumer countListener) {
    RowReader reader = scope.createRowReader();
    List<KeyRemoval> actions = removals.stream().filter(KeyRemoval::isAction).toList();
    List<ExpandedChildren.Search> searches =
        actions.stream()
            .map(
                action ->
                    new ExpandedChildren.Search(
                        action.edge, action.prefix, action.newParent == null))
            .toList();
    Promise<Unit> blockers =
        Parallel.forEach(
            removals.stream().filter(removal -> !removal.isAction()).toList(),
            check -> readFirstRows(reader, check));
    Promise<Unit> children =
        new ExpandedChildren(scope, reader, heldRowCount, countListener).findAndLock(searches);
    return Promise.all(List.of(children, blockers))
        .map(
            _ -> {
              for (int index = 0; index < actions.size(); index++) {
                actions.get(index).prefetchedRows = searches.get(index).getRows();
              }
              return Unit.VALUE;
            });
  }

  /** Reads up to the first page that has a referencing row, which suffices for a refusal. */
  static Promise<Unit> readFirstRows(RowReader reader, KeyRemoval check) {
    Edge edge = check.edge;
    return reader
        .matchFirstPage(edge.getChild(), edge.getReverseIndex(), check.prefix)
        .then(
            firstPage -> {
              KeyMatches[] page = {firstPage};
              return Promise.repeatWhile(
                  () -> {
                    KeyRange remainder = page[0].getRemainder();
                    check.prefetchedRows = page[0].getRows();
                    check.hasUnreadRows = remainder != null;
                    if (remainder == null || !check.prefetchedRows.isEmpty()) {
                      return Promise.of(false);
                    }
                    return reader
                        .matchNextPage(edge.getChild(), edge.getReverseIndex(), remainder)
                        .map(
                            nextPage -> {
                              page[0] = nextPage;
                              return true;
                            });
                  });
            });
  }
}
