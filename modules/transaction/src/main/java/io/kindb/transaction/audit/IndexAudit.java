package io.kindb.transaction.audit;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.KeyValue;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Subtracts the stored entries of one index from a digest. An entry whose parent is absent is left
 * out, so that its row's bucket mismatches.
 *
 * @param edges the foreign keys to primary keys that have {@code index} as their reverse index.
 *     Their parents are in the partitions of the entries.
 */
record IndexAudit(
    WorkScheduler scheduler,
    KeyReader reader,
    int tableId,
    IndexSchema index,
    List<Edge> edges,
    EntryDigest digest) {
  Promise<Unit> scanEntries() {
    byte[] prefix = Keys.createRelationPrefix(KeyCodec.ANY_PARTITION, index.getIndex().id());
    KeyCursor cursor = KeyCursor.open(reader, KeyRange.forPrefix(prefix, tableId), false);
    return Promise.repeatWhile(
        () ->
            scheduler
                .runOperation(WorkClass.AUDIT, () -> cursor.fetchKeys(KeyCursor.MAX_PAGE_SIZE))
                .then(entries -> subtractEntries(entries).map(_ -> !entries.isEmpty())));
  }

  private Promise<Unit> subtractEntries(List<KeyValue> entries) {
    Promise<List<byte[]>> selection = Promise.of(entries.stream().map(KeyValue::key).toList());
    for (Edge edge : edges) {
      selection = selection.then(entryKeys -> selectEntriesWithParent(edge, entryKeys));
    }
    return selection.map(
        entryKeys -> {
          entryKeys.forEach(key -> digest.subtractStoredEntry(Keys.getRowKey(key, tableId), key));
          return Unit.VALUE;
        });
  }

  /** The entries of one parent are adjacent, and share one read. */
  private Promise<List<byte[]>> selectEntriesWithParent(Edge edge, List<byte[]> entryKeys) {
    var parentKeys = new ArrayList<byte[]>();
    int[] parentIndexes = new int[entryKeys.size()];
    for (int position = 0; position < parentIndexes.length; position++) {
      byte[] prefix = Keys.getEntryPrefix(entryKeys.get(position));
      byte[] parentKey = Keys.replaceRelation(prefix, edge.getParent().getId());
      if (parentKeys.isEmpty() || !Arrays.equals(parentKeys.getLast(), parentKey)) {
        parentKeys.add(parentKey);
      }
      parentIndexes[position] = parentKeys.size() - 1;
    }
    return testExistence(parentKeys)
        .map(
            parentExists -> {
              var selectedKeys = new ArrayList<byte[]>(parentIndexes.length);
              for (int position = 0; position < parentIndexes.length; position++) {
                if (parentExists.get(parentIndexes[position])) {
                  selectedKeys.add(entryKeys.get(position));
                }
              }
              return selectedKeys;
            });
  }

  /** Holds only one round of rows at a time, since all of them may exceed the memory for scans. */
  private Promise<List<Boolean>> testExistence(List<byte[]> rowKeys) {
    var results = new ArrayList<Boolean>(rowKeys.size());
    return Promise.repeatWhile(
            () ->
                reader
                    .getFirstRows(rowKeys.subList(results.size(), rowKeys.size()))
                    .map(
                        rows -> {
                          rows.forEach(row -> results.add(row.value() != null));
                          return results.size() < rowKeys.size();
                        }))
        .map(_ -> results);
  }
}
