package io.kindb.control.scan;

import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.constraint.Edges;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** Looks for equal keys in a backfilled UNIQUE index, where they are adjacent in one partition. */
record UniqueValidator(EntryConfirmer confirmer, Index index, Violations violations)
    implements PageProcessor {
  /** The next page starts with this page's last entry, unless that entry's key has been checked. */
  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return confirmer
        .access()
        .scanEntries(index.id(), cursor)
        .then(
            page -> {
              NavigableSet<byte[]> repeatedPrefixes = findRepeatedPrefixes(page);
              return Parallel.forEach(
                      repeatedPrefixes, PartitionAccess.REQUEST_CONCURRENCY, this::validateKey)
                  .map(
                      _ -> {
                        if (!page.hasMore()) {
                          return Optional.empty();
                        }
                        byte[] lastPrefix = Keys.getEntryPrefix(page.keys().getLast());
                        return Optional.of(
                            PartitionAccess.createCursor(
                                repeatedPrefixes.contains(lastPrefix)
                                    ? Bytes.computePrefixEnd(lastPrefix)
                                    : lastPrefix));
                      });
            });
  }

  private static NavigableSet<byte[]> findRepeatedPrefixes(Page page) {
    var repeatedPrefixes = new TreeSet<>(Bytes.ORDER);
    byte[] previousPrefix = {};
    for (byte[] entryKey : page.keys()) {
      byte[] prefix = Keys.getEntryPrefix(entryKey);
      if (Arrays.equals(prefix, previousPrefix)) {
        repeatedPrefixes.add(prefix);
      }
      previousPrefix = prefix;
    }
    return repeatedPrefixes;
  }

  /** Two entries of one scan that are both confirmed afterwards were valid at the same time. */
  private Promise<Unit> validateKey(byte[] prefix) {
    PartitionAccess access = confirmer.access();
    return Promise.repeatWhile(
        () ->
            access
                .scanEntries(prefix, prefix)
                .then(
                    page ->
                        confirmer
                            .confirmEntries(page.keys())
                            .then(
                                confirmation -> {
                                  List<Row> rows = confirmation.rows();
                                  if (!rows.isEmpty() && hasNullColumn(rows.getFirst())) {
                                    return Promise.of(false);
                                  }
                                  if (rows.size() > 1) {
                                    throw violations.createDuplicateError(
                                        getIndexSchema(), rows.getFirst());
                                  }
                                  return access
                                      .removeEntries(confirmation.staleEntryKeys())
                                      .map(_ -> page.hasMore());
                                })));
  }

  private boolean hasNullColumn(Row row) {
    return Edges.computeUniqueKey(getIndexSchema().getKeyCodec(), row.values()) == null;
  }

  private IndexSchema getIndexSchema() {
    return confirmer.table().getIndex(index.id());
  }
}
