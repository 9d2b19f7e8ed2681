package io.kindb.control.stream;

import io.kindb.catalog.Column;
import io.kindb.catalog.StreamProperties.TableName;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.control.stream.ReferenceOrder.ChangedKeys;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Consecutive transactions that are sent as one, in an order that keeps foreign keys valid.
 *
 * <p>The <i>tail</i> has the rows that were released before their children, and what depends on
 * them. Only it is sorted. All other changes form the <i>head</i>, which precedes it. Once a
 * client's change is in the tail, so are those of all later clients, which thus keep their order.
 */
final class JoinedTransaction {
  /** The limits are the same on every node, so that each sends the same stream. */
  private static final long MAX_HEAP_BYTES = 64 << 20;

  private static final long MAX_SPOOL_BYTES = 4L << 30;
  private static final long MAX_PART_BYTES = 1 << 20;

  /** A TRUNCATE that follows the first {@code headCount} changes of the head. */
  private record Truncation(int headCount, long beginLsn, List<TableSchema> tables) {}

  private final EventLoop loop;
  private final ChangeSpool spool;
  private final long beginLsn;
  private final IntArrayList headIndexes = new IntArrayList();
  private final IntArrayList tailIndexes = new IntArrayList();
  private final ArrayDeque<Truncation> truncations = new ArrayDeque<>(0);
  private final Map<Integer, Table> tablesByOid = new HashMap<>();
  private final Map<TableName, Table> tablesByName = new HashMap<>();
  private final Set<Integer> tailOids = new HashSet<>();
  private ReferenceOrder tailOrder = new ReferenceOrder();
  private boolean tailHasClientChange;
  private LoggedTransaction last;

  JoinedTransaction(EventLoop loop, ChangeSpool spool, LoggedTransaction first) {
    this.loop = loop;
    this.spool = spool;
    beginLsn = first.beginLsn();
    last = first;
  }

  long getCommitLsn() {
    return last.commitLsn();
  }

  long estimateHeapBytes() {
    return tailOrder.estimateHeapBytes()
        + spool.estimateHeapBytes()
        + (long) Integer.BYTES * spool.getChangeCount();
  }

  boolean isFull() {
    return estimateHeapBytes() > MAX_HEAP_BYTES || spool.getSizeBytes() > MAX_SPOOL_BYTES;
  }

  /** Returns false if a subscriber would need DDL between the earlier ones and that transaction. */
  boolean canAdd(DecodedTransaction transaction) {
    List<TableSchema> truncatedTables = transaction.truncatedTables();
    return truncatedTables.stream().noneMatch(table -> tailOids.contains(table.getTable().getOid()))
        && streamTables(transaction)
            .allMatch(
                tableSchema -> {
                  Table table = tableSchema.getTable();
                  Table earlier =
                      tablesByOid.getOrDefault(
                          table.getOid(), tablesByName.get(TableName.of(table)));
                  return earlier == null
                      || ((earlier.id() == table.id() || truncatedTables.contains(tableSchema))
                          && hasSameNames(earlier, table));
                });
  }

  /** {@code hasEarlyRelease} states that it has a row whose children may follow later. */
  Promise<Unit> addTransaction(DecodedTransaction transaction, boolean hasEarlyRelease) {
    last = transaction.source();
    streamTables(transaction)
        .map(TableSchema::getTable)
        .forEach(
            table -> {
              tablesByOid.put(table.getOid(), table);
              tablesByName.put(TableName.of(table), table);
            });
    long[] lsn = {last.beginLsn()};
    if (!transaction.truncatedTables().isEmpty()) {
      truncations.add(new Truncation(headIndexes.size(), lsn[0]++, transaction.truncatedTables()));
    }
    boolean isCascade = last.changes().getFirst().cascadeId() != null;
    return Slices.forEach(
            loop,
            transaction.changes(),
            change ->
                addChange(
                    change,
                    change.lsn() != 0 ? change.lsn() : ++lsn[0],
                    /* isFromClient= */ !isCascade && change.lsn() == 0,
                    hasEarlyRelease))
        .then(_ -> spool.spillIfFull());
  }

  private void addChange(Change change, long lsn, boolean isFromClient, boolean hasEarlyRelease) {
    int index = spool.addChange(change, lsn);
    ChangedKeys keys = ChangedKeys.computeKeys(change);
    boolean startsInTail =
        isFromClient
            ? hasEarlyRelease || tailHasClientChange
            : hasEarlyRelease && !change.table().getChildEdges().isEmpty();
    if (!startsInTail && tailOrder.isIndependent(keys)) {
      headIndexes.add(index);
      return;
    }
    tailHasClientChange |= isFromClient;
    tailIndexes.add(index);
    tailOids.add(change.table().getTable().getOid());
    // The order of the changes is valid, so each is a step of its own.
    tailOrder.addChange(keys);
    tailOrder.finishStep();
  }

  /** Passes the transaction to {@code consumer} in parts, unless it has no change. */
  Promise<Unit> sendParts(Function<DecodedTransaction, Promise<Unit>> consumer) {
    if (spool.getChangeCount() == 0 && truncations.isEmpty()) {
      return Promise.done();
    }
    IntArrayList indexes = headIndexes;
    tailOrder.sortIndexes().map(tailIndexes::getInt).forEach(indexes::add);
    tailOrder = new ReferenceOrder();
    int[] sentCount = {0};
    return Promise.repeatWhile(
        () -> {
          int start = sentCount[0];
          Truncation truncation = isTruncatedAt(start) ? truncations.remove() : null;
          long partBytes = 0;
          while (sentCount[0] < indexes.size()
              && partBytes < MAX_PART_BYTES
              && !isTruncatedAt(sentCount[0])) {
            partBytes += spool.getSizeBytes(indexes.getInt(sentCount[0]++));
          }
          boolean isContinued = sentCount[0] < indexes.size() || !truncations.isEmpty();
          var source =
              new LoggedTransaction(
                  last.timestamp(),
                  truncation == null ? beginLsn : truncation.beginLsn,
                  last.commitLsn(),
                  List.of());
          List<TableSchema> truncatedTables = truncation == null ? List.of() : truncation.tables;
          return spool
              .readChanges(indexes.subList(start, sentCount[0]))
              .then(
                  changes ->
                      consumer.apply(
                          new DecodedTransaction(source, truncatedTables, changes, isContinued)))
              .map(_ -> isContinued);
        });
  }

  void close() {
    spool.close();
  }

  private boolean isTruncatedAt(int headCount) {
    return !truncations.isEmpty() && truncations.getFirst().headCount == headCount;
  }

  private static Stream<TableSchema> streamTables(DecodedTransaction transaction) {
    return Stream.concat(
            transaction.truncatedTables().stream(),
            transaction.changes().stream().map(Change::table))
        .distinct();
  }

  /** A subscriber gets a new column first, and loses a dropped one last. */
  private static boolean hasSameNames(Table earlier, Table later) {
    return TableName.of(earlier).equals(TableName.of(later))
        && earlier.columns().stream()
            .filter(Column::isTransferred)
            .allMatch(
                column ->
                    later.columns().stream()
                        .filter(Column::isTransferred)
                        .allMatch(
                            other ->
                                (other.id() == column.id()) == other.name().equals(column.name())));
  }
}
