package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.constraint.DeletedAncestorCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the entries of a reverse index have parents, which are in the same partition (I15).
 *
 * <p>An entry is read, then its parent is found missing, and then the entry is confirmed at its
 * row; so the reference existed while the parent did not. Under a guarded edge a parent with a
 * tombstone counts as missing, since its cascade ignores the edge; otherwise the scan waits for
 * that cascade, which follows the edge only if it began after the key was added.
 *
 * <p>An entry may be stale because its row has taken a new primary key and kept the reference. So a
 * key without a parent is scanned again, until it has a parent or no entries.
 */
final class ReferenceValidator implements PageProcessor {
  private enum ParentState {
    LIVE,
    TOMBSTONE,
    ABSENT;

    static ParentState of(boolean hasRow, boolean hasTombstone) {
      return hasRow ? LIVE : hasTombstone ? TOMBSTONE : ABSENT;
    }
  }

  private final PartitionAccess access;
  private final DeletedAncestorCheck deletedAncestorCheck;
  private final Edge edge;
  private final String constraintName;
  private final Violations violations;
  private final EntryConfirmer childConfirmer;
  private final boolean tombstonesMayAct;

  ReferenceValidator(
      PartitionAccess access,
      DeletedAncestorCheck deletedAncestorCheck,
      Edge edge,
      String constraintName,
      RowEvaluator evaluator) {
    this.deletedAncestorCheck = deletedAncestorCheck;
    this.access = access;
    this.edge = edge;
    this.constraintName = constraintName;
    violations = new Violations(edge.getChild().getTable(), evaluator);
    childConfirmer = new EntryConfirmer(access, edge.getChild());
    tombstonesMayAct = edge.getDeleteBehavior() != DeleteBehavior.GUARD;
  }

  /** Once a parent is found, the scan skips the rest of its entries. */
  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return access
        .scanEntries(edge.getForeignKey().reverseIndexId(), cursor)
        .then(
            page -> {
              if (page.keys().isEmpty()) {
                return Promise.of(Optional.empty());
              }
              NavigableMap<byte[], List<byte[]>> entriesByPrefix = groupByPrefix(page.keys());
              byte[] lastPrefix = entriesByPrefix.lastKey();
              return removeSatisfiedPrefixes(entriesByPrefix)
                  .then(
                      anyTombstone -> {
                        if (!entriesByPrefix.isEmpty()) {
                          Promise<Unit> progress =
                              anyTombstone && tombstonesMayAct
                                  ? access.delayRetry()
                                  : removeEntriesUnlessValid(
                                      entriesByPrefix.values().stream()
                                          .flatMap(List::stream)
                                          .toList());
                          return progress.map(
                              _ ->
                                  Optional.of(
                                      PartitionAccess.createCursor(entriesByPrefix.firstKey())));
                        }
                        return Promise.of(
                            page.hasMore()
                                ? Optional.of(
                                    PartitionAccess.createCursor(
                                        Bytes.computePrefixEnd(lastPrefix)))
                                : Optional.empty());
                      });
            });
  }

  private static NavigableMap<byte[], List<byte[]>> groupByPrefix(List<byte[]> entryKeys) {
    var entriesByPrefix = new TreeMap<byte[], List<byte[]>>(Bytes.ORDER);
    for (byte[] entryKey : entryKeys) {
      entriesByPrefix
          .computeIfAbsent(Keys.getEntryPrefix(entryKey), _ -> new ArrayList<>())
          .add(entryKey);
    }
    return entriesByPrefix;
  }

  /**
   * Removes from the map the prefixes whose parent exists. Yields whether another has a tombstone.
   */
  private Promise<Boolean> removeSatisfiedPrefixes(
      NavigableMap<byte[], List<byte[]>> entriesByPrefix) {
    List<byte[]> prefixes = List.copyOf(entriesByPrefix.keySet());
    boolean[] anyTombstone = {false};
    BiConsumer<byte[], ParentState> recorder =
        (prefix, state) -> {
          anyTombstone[0] |= state == ParentState.TOMBSTONE;
          if (state == ParentState.LIVE) {
            entriesByPrefix.remove(prefix);
          }
        };
    if (!edge.getForeignKey().referencesPrimaryKey()) {
      return Parallel.forEach(
              prefixes,
              PartitionAccess.REQUEST_CONCURRENCY,
              prefix ->
                  findUniqueParent(requireNonNull(entriesByPrefix.get(prefix)))
                      .map(
                          state -> {
                            recorder.accept(prefix, state);
                            return Unit.VALUE;
                          }))
          .map(_ -> anyTombstone[0]);
    }
    int parentId = edge.getParent().getId();
    List<byte[]> parentKeys =
        prefixes.stream().map(prefix -> Keys.replaceRelation(prefix, parentId)).toList();
    return access
        .visitRows(
            parentKeys,
            (parent, index) ->
                recorder.accept(
                    prefixes.get(index),
                    ParentState.of(parent.value() != null, parent.tombstone())))
        .map(_ -> anyTombstone[0]);
  }

  /** A UNIQUE index encodes its key differently, so the key's values are taken from a child row. */
  private Promise<ParentState> findUniqueParent(List<byte[]> entryKeys) {
    return childConfirmer
        .confirmEntries(entryKeys)
        .then(
            children -> {
              if (children.rows().isEmpty()) {
                return Promise.of(ParentState.ABSENT);
              }
              @Nullable Object[] keyValues =
                  edge.getReverseIndex()
                      .getKeyCodec()
                      .extractValues(children.rows().getFirst().values());
              KeyCodec parentCodec =
                  edge.getParent().getIndex(edge.getForeignKey().parentIndexId()).getKeyCodec();
              byte[] prefix = requireNonNull(parentCodec.encodePrefix(keyValues));
              return findKeyHolder(prefix, List.of());
            });
  }

  /**
   * A commit between the reads of an entry and of its row may give the key to another row. So the
   * scan is repeated until it finds only {@code staleEntryKeys}, which were stale before it began.
   */
  private Promise<ParentState> findKeyHolder(byte[] prefix, List<byte[]> staleEntryKeys) {
    var knownKeys = new TreeSet<>(Bytes.ORDER);
    knownKeys.addAll(staleEntryKeys);
    return access
        .scanEntries(prefix, prefix)
        .then(page -> new EntryConfirmer(access, edge.getParent()).confirmEntries(page.keys()))
        .then(
            parents -> {
              ParentState state = ParentState.of(!parents.rows().isEmpty(), parents.anyTombstone());
              return state == ParentState.LIVE || knownKeys.containsAll(parents.staleEntryKeys())
                  ? Promise.of(state)
                  : findKeyHolder(prefix, parents.staleEntryKeys());
            });
  }

  private Promise<Unit> removeEntriesUnlessValid(List<byte[]> entryKeys) {
    return childConfirmer
        .confirmEntries(entryKeys)
        .then(
            confirmation -> {
              if (!confirmation.rows().isEmpty()) {
                return failUnlessAncestorDeleted(confirmation.rows().getFirst());
              }
              return access.removeEntries(confirmation.staleEntryKeys());
            });
  }

  /** A cascade may remove a parent before it reaches the child through another foreign key. */
  private Promise<Unit> failUnlessAncestorDeleted(Row child) {
    return deletedAncestorCheck
        .failUnlessStoredRowIsPendingDelete(
            edge.getChild(),
            child,
            violations.createMissingParentError(constraintName, edge, child))
        .recover(
            failure ->
                failure instanceof RetryException retry
                        && (retry.getReason() == RetryException.Reason.CASCADE_RUNNING
                            || retry.getReason() == RetryException.Reason.CHECK_CONFLICT)
                    ? access.delayRetry()
                    : PartitionAccess.convertRefusal(failure));
  }
}
