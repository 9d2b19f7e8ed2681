package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.control.async.Tasks;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the entries of a reverse index have parents, which are in the same partition (I15).
 *
 * <p>An entry is read, then its parent is found missing, and then the entry is confirmed at its
 * row; so the reference existed while the parent did not. Under a guarded edge a parent with a
 * tombstone counts as missing, since its cascade ignores the edge; otherwise the cascade will act.
 *
 * <p>An entry may be stale because its row has taken a new primary key and kept the reference. So a
 * key without a parent is scanned again, until it has a parent or no entries.
 */
final class ReferenceValidator implements PageProcessor {
  private final PartitionAccess access;
  private final Edge edge;
  private final String constraintName;
  private final Violations violations;
  private final EntryConfirmer childConfirmer;
  private final boolean tombstonesAct;

  ReferenceValidator(
      PartitionAccess access, Edge edge, String constraintName, RowEvaluator evaluator) {
    this.access = access;
    this.edge = edge;
    this.constraintName = constraintName;
    violations = new Violations(edge.getChild().getTable(), evaluator);
    childConfirmer = new EntryConfirmer(access, edge.getChild());
    tombstonesAct = edge.getDeleteBehavior() != DeleteBehavior.GUARD;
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
                      _ -> {
                        if (!entriesByPrefix.isEmpty()) {
                          return removeEntriesUnlessValid(
                                  entriesByPrefix.values().stream().flatMap(List::stream).toList())
                              .map(
                                  _ ->
                                      Optional.of(
                                          PartitionAccess.createCursor(
                                              entriesByPrefix.firstKey())));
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

  /** Removes from the map the prefixes whose parent exists. */
  private Promise<Unit> removeSatisfiedPrefixes(
      NavigableMap<byte[], List<byte[]>> entriesByPrefix) {
    List<byte[]> prefixes = List.copyOf(entriesByPrefix.keySet());
    if (!edge.getForeignKey().referencesPrimaryKey()) {
      return Tasks.runForEach(
          prefixes,
          PartitionAccess.REQUEST_CONCURRENCY,
          prefix ->
              hasUniqueParent(requireNonNull(entriesByPrefix.get(prefix)))
                  .map(
                      found -> {
                        if (found) {
                          entriesByPrefix.remove(prefix);
                        }
                        return Unit.VALUE;
                      }));
    }
    int parentId = edge.getParent().getId();
    List<byte[]> parentKeys =
        prefixes.stream().map(prefix -> Keys.replaceRelation(prefix, parentId)).toList();
    return access.visitRows(
        parentKeys,
        (parent, index) -> {
          if (parent.value() != null || (tombstonesAct && parent.tombstone())) {
            entriesByPrefix.remove(prefixes.get(index));
          }
        });
  }

  /** A UNIQUE index encodes its key differently, so the key's values are taken from a child row. */
  private Promise<Boolean> hasUniqueParent(List<byte[]> entryKeys) {
    return childConfirmer
        .confirmEntries(entryKeys)
        .then(
            children -> {
              if (children.rows().isEmpty()) {
                return Promise.of(false);
              }
              @Nullable Object[] keyValues =
                  edge.getReverseIndex()
                      .getKeyCodec()
                      .extractValues(children.rows().getFirst().values());
              KeyCodec parentCodec =
                  edge.getParent().getIndex(edge.getForeignKey().parentIndexId()).getKeyCodec();
              byte[] prefix = requireNonNull(parentCodec.encodePrefix(keyValues));
              return hasKeyHolder(prefix, List.of());
            });
  }

  /**
   * A commit between the reads of an entry and of its row may give the key to another row. So the
   * scan is repeated until it finds only {@code staleEntryKeys}, which were stale before it began.
   */
  private Promise<Boolean> hasKeyHolder(byte[] prefix, List<byte[]> staleEntryKeys) {
    var knownKeys = new TreeSet<>(Bytes.ORDER);
    knownKeys.addAll(staleEntryKeys);
    return access
        .scanEntries(prefix, prefix)
        .then(page -> new EntryConfirmer(access, edge.getParent()).confirmEntries(page.keys()))
        .then(
            parents -> {
              boolean found =
                  !parents.rows().isEmpty() || (tombstonesAct && parents.anyTombstone());
              return found || knownKeys.containsAll(parents.staleEntryKeys())
                  ? Promise.of(found)
                  : hasKeyHolder(prefix, parents.staleEntryKeys());
            });
  }

  private Promise<Unit> removeEntriesUnlessValid(List<byte[]> entryKeys) {
    return childConfirmer
        .confirmEntries(entryKeys)
        .then(
            confirmation -> {
              if (!confirmation.rows().isEmpty()) {
                throw violations.createMissingParentError(
                    constraintName, edge, confirmation.rows().getFirst());
              }
              return access.removeEntries(confirmation.staleEntryKeys());
            });
  }
}
