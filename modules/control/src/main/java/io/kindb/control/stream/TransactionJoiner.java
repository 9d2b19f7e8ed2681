package io.kindb.control.stream;

import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps foreign keys valid (L6) when a write needs the key of a delayed row, and so releases that
 * row before its children. The stream then waits for the row's cascade, and sends all transactions
 * from the write to the cascade's end as one, in which the children come first.
 *
 * <p>The transactions stay separate if they are too large, or have two definitions of a table. So
 * they do if they may span the snapshot of a new slot, since a subscriber that has copied a table
 * there would apply the earlier ones again.
 *
 * <p>Invariant: no position is stored, and no LSN reported, within the waiting transactions. So
 * this state need not survive its reader.
 */
final class TransactionJoiner {
  private static final long MAX_HEAP_BYTES = 32 << 20;
  private static final int HEAP_BYTES_PER_CHANGE = 160;

  private final EventLoop loop;
  private final long startLsn;
  private final List<DecodedTransaction> waitingTransactions = new ArrayList<>(0);
  private final Map<Integer, Table> tablesByOid = new HashMap<>(0);
  private long heapBytes;
  private boolean excludesNewSnapshots;

  /** Drops the transactions that have committed below {@code startLsn}, and the empty ones. */
  TransactionJoiner(EventLoop loop, StreamPosition start, long startLsn) {
    this.loop = loop;
    this.startLsn = startLsn;
    excludesNewSnapshots = start.excludesNewSnapshots();
  }

  boolean isWaiting() {
    return !waitingTransactions.isEmpty();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** See {@link StreamPosition#excludesNewSnapshots}. */
  boolean excludesNewSnapshots() {
    return excludesNewSnapshots;
  }

  void setSlotCreationRunning(boolean isRunning) {
    excludesNewSnapshots = !isRunning;
  }

  /**
   * Yields the transactions to send.
   *
   * @param leavesOrphans whether a row may lack its parent after {@code transaction}
   */
  Promise<List<DecodedTransaction>> addTransaction(
      DecodedTransaction transaction, boolean leavesOrphans) {
    boolean isSent = !transaction.isEmpty() && transaction.source().commitLsn() >= startLsn;
    if (!isWaiting() && (!leavesOrphans || !isSent)) {
      return Promise.of(isSent ? List.of(transaction) : List.of());
    }
    if (isSent) {
      waitingTransactions.add(transaction);
      heapBytes += (long) HEAP_BYTES_PER_CHANGE * (transaction.changes().size() + 1);
      for (CommittedChange logged : transaction.source().changes()) {
        heapBytes += logged.computeSizeBytes();
      }
    }
    if (!addTables(transaction)
        || !excludesNewSnapshots
        || !transaction.truncatedTables().isEmpty()
        || heapBytes > MAX_HEAP_BYTES) {
      return Promise.of(takeTransactions());
    }
    return leavesOrphans ? Promise.of(List.of()) : joinTransactions(transaction.source());
  }

  /** Returns false if a table has another definition than in the waiting transactions. */
  private boolean addTables(DecodedTransaction transaction) {
    return transaction.changes().stream()
        .map(Change::table)
        .distinct()
        .map(TableSchema::getTable)
        .allMatch(table -> tablesByOid.computeIfAbsent(table.getOid(), _ -> table).equals(table));
  }

  private List<DecodedTransaction> takeTransactions() {
    List<DecodedTransaction> transactions = List.copyOf(waitingTransactions);
    waitingTransactions.clear();
    tablesByOid.clear();
    heapBytes = 0;
    return transactions;
  }

  /** Each change keeps its LSN, and gets a step of its own, since their order is valid. */
  private Promise<List<DecodedTransaction>> joinTransactions(LoggedTransaction last) {
    List<DecodedTransaction> transactions = takeTransactions();
    var changes = new ArrayList<Change>();
    for (DecodedTransaction transaction : transactions) {
      long lsn = transaction.source().beginLsn();
      for (Change change : transaction.changes()) {
        changes.add(change.withPosition(changes.size(), change.lsn() != 0 ? change.lsn() : ++lsn));
      }
    }
    var source =
        new LoggedTransaction(
            last.timestamp(),
            transactions.getFirst().source().beginLsn(),
            last.commitLsn(),
            List.of());
    return ReferenceOrder.sortChanges(loop, changes)
        .map(sorted -> List.of(new DecodedTransaction(source, List.of(), sorted)));
  }
}
