package io.kindb.transaction.execution;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.SpillStore;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.PendingDeleteKey;
import io.kindb.transaction.buffer.KeyMatches;
import io.kindb.transaction.buffer.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link PendingDeleteKey}s of a snapshot from its tombstones, one partition at a time.
 */
final class PendingDeleteKeyCursor {
  /** The child ranges of one page are read together. */
  private static final int PAGE_SIZE = 32;

  private final Schema schema;
  private final int databaseId;
  private final KeyReader keys;
  private final RowReader rows;
  private int partitionId = 1;
  private byte[] startKey = new byte[0];

  PendingDeleteKeyCursor(Schema schema, int databaseId, KeyReader keys, RowReader rows) {
    this.databaseId = databaseId;
    this.schema = schema;
    this.keys = keys;
    this.rows = rows;
  }

  /** Yields the next keys, or an empty list at the end. */
  Promise<List<PendingDeleteKey>> fetchKeys() {
    if (!keys.hasPinnedTombstones()) {
      return schema.mayHaveOrphansOutsideCascades()
          ? Promise.failed(createRefusal())
          : Promise.of(List.of());
    }
    var results = new ArrayList<PendingDeleteKey>();
    return Promise.repeatWhile(
            () ->
                partitionId > schema.getPartitionCount()
                    ? Promise.of(false)
                    : keys.readTombstones(partitionId, startKey, PAGE_SIZE)
                        .then(page -> addKeys(page, results))
                        .map(_ -> results.isEmpty()))
        .map(_ -> results);
  }

  private static SqlException createRefusal() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the pending-delete keys of NOT VALID foreign keys are known only with retain_catalog = on, in a REPEATABLE READ READ ONLY transaction");
  }

  private Promise<Unit> addKeys(PartitionResponse.Page page, List<PendingDeleteKey> results) {
    startKey = page.hasMore() ? Bytes.computeSuccessor(page.keys().getLast()) : new byte[0];
    partitionId += page.hasMore() ? 0 : 1;
    List<Tombstone.ChildRange> ranges =
        page.values().stream()
            .filter(Objects::nonNull)
            .flatMap(value -> SpillStore.decodeTombstone(value).childRanges().stream())
            .toList();
    return Parallel.forEach(
        ranges,
        range -> {
          Edge edge = schema.findEdge(range.foreignKeyId());
          return edge == null
                  || !edge.mayHaveOrphansOutsideCascades()
                  || edge.getChild().getTable().namespace().databaseId() != databaseId
              ? Promise.done()
              : rows.matchFirstPage(edge.getChild(), edge.getReverseIndex(), range.prefix())
                  .then(matches -> addKey(edge, matches, results));
        });
  }

  /** A tombstone has only the encoded key, so the values come from its first remaining child. */
  private Promise<Unit> addKey(Edge edge, KeyMatches matches, List<PendingDeleteKey> results) {
    KeyRange remainder = matches.getRemainder();
    if (!matches.getRows().isEmpty()) {
      @Nullable Object[] values = matches.getRows().getFirst().values();
      results.add(
          new PendingDeleteKey(
              edge,
              edge.getForeignKey().childColumnIds().stream()
                  .map(id -> Objects.requireNonNull(values[id]))
                  .toList()));
    } else if (remainder != null) {
      return rows.matchNextPage(edge.getChild(), edge.getReverseIndex(), remainder)
          .then(nextMatches -> addKey(edge, nextMatches, results));
    }
    return Promise.done();
  }
}
