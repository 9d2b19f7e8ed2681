package io.kindb.control.scan;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.DiskSpaceCheck;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.PartitionResponse.ReadResult;
import io.kindb.partition.protocol.PartitionResponse.Rows;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.WorkClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Reads the newest state, and writes, under the version of a {@link TaskFence}. An operation that
 * cannot finish fails with {@link UnreachableException}, and the coordinator repeats the task.
 */
final class PartitionAccess {
  /** The keys of one request. A partition's event loop handles that many in about a millisecond. */
  static final int PAGE_SIZE = 256;

  /** A page or a batch ends early once the keys and rows that it yields have this size. */
  static final int MAX_OUTPUT_BYTES = 256 << 10;

  static final int REQUEST_CONCURRENCY = 32;
  private static final int MAX_ATTEMPT_COUNT = 40;
  private static final long RETRY_DELAY_MILLIS = 25;

  private static final int LARGE_PAGE_BYTES = 1 << 20;
  private static final int MAX_ROW_BYTES = RowCodec.MAX_PAYLOAD_LENGTH + LARGE_PAGE_BYTES;

  private static final Set<AbortReason> VIOLATIONS =
      EnumSet.of(AbortReason.ROW_EXISTS, AbortReason.ROW_ABSENT, AbortReason.ROW_CHANGED);

  private final Gateway gateway;
  private final TaskFence fence;

  private final long bufferBytes;

  /** The estimated size of the next page. It is small while the partitions hold few keys. */
  private int lastPageSize = PAGE_SIZE;

  /** The rows of the next page of a cursor. They are few while pages end early. */
  private int pageRowLimit = PAGE_SIZE;

  /** The limit on the rows of a response. It grows once a response has reached it. */
  private int responseBytes = MemoryReservation.UNRESERVED_BYTES;

  PartitionAccess(Gateway gateway, TaskFence fence, long bufferBytes) {
    this.bufferBytes = bufferBytes;

    this.gateway = gateway;
    this.fence = fence;
  }

  /** Returns the cursor after {@code page}, unless that was the last page. */
  static Optional<Cursor> findNextCursor(Page page) {
    return page.hasMore()
        ? Optional.of(createCursor(Bytes.computeSuccessor(page.keys().getLast())))
        : Optional.empty();
  }

  /** Returns the cursor after the first {@code rowCount} rows of {@code page}, if any remain. */
  Optional<Cursor> advanceCursor(Page page, int rowCount) {
    boolean endsEarly = rowCount < page.keys().size();
    pageRowLimit = endsEarly ? rowCount : Math.min(PAGE_SIZE, 2 * pageRowLimit);
    return endsEarly ? Optional.of(createCursor(page.keys().get(rowCount))) : findNextCursor(page);
  }

  static Cursor createCursor(byte[] startKey) {
    return new Cursor(Keys.getPartitionId(startKey), startKey);
  }

  /** Runs {@code task} on key-ordered batches of one partition each. */
  <T> Promise<Unit> runInBatches(
      Collection<T> elements,
      Function<T, byte[]> keyGetter,
      Function<List<T>, Promise<Unit>> task) {
    var sorted = new ArrayList<>(elements);
    sorted.sort(Comparator.comparing(keyGetter, Bytes.ORDER));
    var batches = new ArrayList<List<T>>();
    int batchPartitionId = -1;
    int keyBytes = 0;
    for (T element : sorted) {
      byte[] key = keyGetter.apply(element);
      int partitionId = Keys.getPartitionId(key);
      if (partitionId != batchPartitionId
          || batches.getLast().size() == PAGE_SIZE
          || keyBytes >= MAX_OUTPUT_BYTES) {
        batches.add(new ArrayList<>());
        batchPartitionId = partitionId;
        keyBytes = 0;
      }
      keyBytes += key.length;
      batches.getLast().add(element);
    }
    return Parallel.forEach(batches, REQUEST_CONCURRENCY, task);
  }

  EventLoop getLoop() {
    return gateway.loop();
  }

  /**
   * Runs {@code computation}, which evaluates {@code expressionCount} expressions for the rows of
   * {@code page}, as {@link IndexWork}.
   */
  <R> Promise<R> evaluatePage(Page page, long expressionCount, Supplier<R> computation) {
    long pageBytes = IndexWork.sumWork(page.values(), value -> value == null ? 0 : value.length);
    return IndexWork.computeResult(gateway.loop(), expressionCount * pageBytes, computation);
  }

  /** Returns how much a task may read before it writes. */
  long getBufferBytes() {
    return bufferBytes;
  }

  Promise<Page> scanRows(int tableId, Cursor cursor) {
    byte[] prefix = Keys.createRelationPrefix(cursor.partitionId(), tableId);
    return scanRows(
        getStartKey(cursor, prefix), Bytes.computePrefixEnd(prefix), pageRowLimit, responseBytes);
  }

  Promise<Page> scanRows(byte[] startKey, byte[] endKey) {
    return scanRows(startKey, endKey, PAGE_SIZE, responseBytes);
  }

  private Promise<Page> scanRows(byte[] startKey, byte[] endKey, int limit, int maxBytes) {
    Function<FenceTag, PartitionRequest.Read<Page>> request =
        tag ->
            new PartitionRequest.ScanRows(
                tag, ReadTime.LATEST, startKey, endKey, false, limit, maxBytes);
    return readWithMemory(maxBytes, () -> readPage(Keys.getPartitionId(startKey), request))
        .then(
            page -> {
              boolean lacksRows = !page.keys().isEmpty() && page.values().getFirst() == null;
              if (lacksRows || (page.hasMore() && page.keys().size() < limit)) {
                responseBytes = LARGE_PAGE_BYTES;
              }
              return lacksRows
                  ? scanRows(
                      startKey,
                      endKey,
                      limit,
                      maxBytes < LARGE_PAGE_BYTES
                          ? LARGE_PAGE_BYTES
                          : Math.max(MAX_ROW_BYTES, 2 * maxBytes))
                  : Promise.of(page);
            });
  }

  Promise<Page> scanEntries(int indexId, Cursor cursor) {
    byte[] prefix = Keys.createRelationPrefix(cursor.partitionId(), indexId);
    return scanEntries(getStartKey(cursor, prefix), prefix);
  }

  /** Reads the entries from {@code startKey} on that start with {@code prefix}. */
  Promise<Page> scanEntries(byte[] startKey, byte[] prefix) {
    Function<FenceTag, PartitionRequest.Read<Page>> request =
        tag ->
            new PartitionRequest.ScanEntries(
                tag,
                ReadTime.LATEST,
                startKey,
                Bytes.computePrefixEnd(prefix),
                false,
                PAGE_SIZE,
                0);
    return readPage(Keys.getPartitionId(prefix), request);
  }

  /**
   * Reads {@code keys}, which are in one partition, and passes each row with its index to {@code
   * visitor}. Large rows arrive a few at a time.
   */
  Promise<Unit> visitRows(List<byte[]> keys, ObjIntConsumer<StoredRow> visitor) {
    return visitRows(keys, visitor, Promise::done);
  }

  /** Also awaits {@code responseHandler} after the rows of each response. */
  Promise<Unit> visitRows(
      List<byte[]> keys,
      ObjIntConsumer<StoredRow> visitor,
      Supplier<Promise<Unit>> responseHandler) {
    int[] visitedCount = {0};
    return Promise.repeatWhile(
        () ->
            visitedCount[0] == keys.size()
                ? Promise.of(false)
                : getFirstRows(keys.subList(visitedCount[0], keys.size()), responseBytes)
                    .then(
                        rows -> {
                          for (int index = 0; index < rows.values().size(); index++) {
                            boolean tombstone =
                                Arrays.binarySearch(rows.tombstoneIndexes(), index) >= 0;
                            visitor.accept(
                                new StoredRow(rows.values().get(index), tombstone),
                                visitedCount[0]++);
                          }
                          return responseHandler.get().map(_ -> true);
                        }));
  }

  /** Reads one or more of the first {@code keys}, which are in one partition. */
  Promise<Rows> getFirstRows(List<byte[]> keys) {
    return getFirstRows(keys, responseBytes);
  }

  private Promise<Rows> getFirstRows(List<byte[]> keys, int maxBytes) {

    int partitionId = Keys.getPartitionId(keys.getFirst());
    return readWithMemory(
            maxBytes,
            () ->
                sendRead(
                    partitionId,
                    tag -> new PartitionRequest.GetRows(tag, ReadTime.LATEST, keys, maxBytes),
                    keys.size()))
        .then(
            result ->
                switch (result) {
                  case Rows rows -> Promise.of(rows);
                  case PartitionResponse.TooLarge(int requiredBytes) -> {
                    responseBytes = LARGE_PAGE_BYTES;
                    yield getFirstRows(keys, Math.max(requiredBytes, LARGE_PAGE_BYTES));
                  }
                });
  }

  private <T> Promise<T> readWithMemory(int maxBytes, Supplier<Promise<T>> read) {
    return gateway
        .loop()
        .getMemoryBudget()
        .createReservation(MemoryClass.READS)
        .runWithSize(gateway.loop(), maxBytes, null, read);
  }

  Promise<Unit> markChanges(int partitionId, Work.MarkChanges work) {
    return retry(
        1,
        tag ->
            gateway
                .router()
                .send(
                    partitionId,
                    new PartitionRequest.MarkChanges(tag, work.tableId(), work.markerRelationId()))
                .map(
                    response ->
                        response instanceof PartitionResponse.Done
                            ? Optional.of(Unit.VALUE)
                            : Optional.empty()));
  }

  Promise<Unit> putEntries(List<byte[]> entryKeys) {
    return runInBatches(
        entryKeys,
        key -> key,
        batch ->
            commitWrites(List.of(), batch.stream().<Write>map(Write.PutEntry::new).toList())
                .map(_ -> Unit.VALUE));
  }

  Promise<Unit> removeEntries(List<byte[]> entryKeys) {
    return runInBatches(
        entryKeys,
        key -> key,
        batch ->
            gateway
                .router()
                .sendInBackground(
                    Keys.getPartitionId(batch.getFirst()),
                    new PartitionRequest.RemoveEntries(batch),
                    WorkClass.CLEANUP,
                    batch.size())
                .map(_ -> Unit.VALUE));
  }

  /**
   * Commits {@code writes}. Yields false, having changed nothing, if a row is not as a condition
   * requires.
   */
  Promise<Boolean> commitWrites(List<Condition> conditions, List<Write> writes) {
    TransactionId age = gateway.committer().createTransactionId();
    int partitionId =
        Keys.getPartitionId(
            (writes.isEmpty() ? conditions.getFirst().key() : writes.getFirst().key()));
    return retry(
        1,
        tag -> {
          CommitRequest request = createCommitRequest(tag, conditions, writes);
          return gateway
              .router()
              .runInWindow(
                  partitionId,
                  WorkClass.BACKFILL,
                  writes.size(),
                  () -> gateway.committer().commit(request, age))
              .then(
                  outcome ->
                      outcome instanceof CommitOutcome.Aborted aborted
                              && aborted.reason() == AbortReason.SENDER_BEHIND
                          ? fence.advanceBeyond(tag).map(_ -> Optional.empty())
                          : Promise.of(interpretOutcome(outcome)));
        });
  }

  private CommitRequest createCommitRequest(
      FenceTag tag, List<Condition> conditions, List<Write> writes) {
    var request = new CommitRequest(tag, WorkClass.BACKFILL);
    conditions.forEach(request::addCondition);
    writes.forEach(request::addWrite);
    if (!tag.cascadeStep()) {
      DiskSpaceCheck.checkRequest(gateway.cluster(), request);
    }
    return request;
  }

  /**
   * Inserts those of {@code rows} whose keys are absent, and passes each other one to {@code
   * conflictHandler} with the value that is stored. The rows are in one partition.
   */
  Promise<Unit> insertAbsentRows(
      List<Write.PutRow> rows, BiConsumer<Write.PutRow, byte[]> conflictHandler) {
    if (rows.isEmpty()) {
      return Promise.done();
    }
    List<Condition> conditions =
        rows.stream()
            .<Condition>map(row -> new Condition.RowAbsent(row.key(), LockMode.EXCLUSIVE))
            .toList();
    return commitWrites(conditions, List.copyOf(rows))
        .then(
            committed ->
                committed
                    ? Promise.done()
                    : findAbsentRows(rows, conflictHandler)
                        .then(absentRows -> insertAbsentRows(absentRows, conflictHandler)));
  }

  /**
   * Fails with {@code failure}, but so that the task is repeated if a partition was unavailable.
   */
  static <T> Promise<T> convertRefusal(RuntimeException failure) {
    return Promise.failed(
        failure instanceof RetryException
                || (failure instanceof SqlException error
                    && error.getSqlState() == SqlState.SERIALIZATION_FAILURE)
            ? new UnreachableException(String.valueOf(failure.getMessage()))
            : failure);
  }

  private Promise<List<Write.PutRow>> findAbsentRows(
      List<Write.PutRow> rows, BiConsumer<Write.PutRow, byte[]> conflictHandler) {
    var absentRows = new ArrayList<Write.PutRow>();
    return visitRows(
            rows.stream().map(Write.PutRow::key).toList(),
            (stored, index) -> {
              if (stored.value() != null) {
                conflictHandler.accept(rows.get(index), stored.value());
              } else {
                absentRows.add(rows.get(index));
              }
            })
        .map(_ -> absentRows);
  }

  private static Optional<Boolean> interpretOutcome(CommitOutcome outcome) {
    return switch (outcome) {
      case CommitOutcome.Committed _ -> Optional.of(true);
      case CommitOutcome.Aborted aborted when VIOLATIONS.contains(aborted.reason()) ->
          Optional.of(false);
      case CommitOutcome.Aborted aborted when aborted.reason() == AbortReason.INCOMPLETE_RELATION ->
          throw RetryException.forAbort(aborted.reason(), null);
      case CommitOutcome.Aborted _ -> Optional.empty();
      case CommitOutcome.Unknown _ ->
          throw new UnreachableException("the write ended with " + outcome);
    };
  }

  private Promise<Page> readPage(
      int partitionId, Function<FenceTag, PartitionRequest.Read<Page>> requestFactory) {
    return sendRead(partitionId, requestFactory, lastPageSize)
        .map(
            page -> {
              lastPageSize = page.keys().size();
              return page;
            });
  }

  private <T extends ReadResult> Promise<T> sendRead(
      int partitionId, Function<FenceTag, PartitionRequest.Read<T>> requestFactory, int keyCount) {
    return retry(
        1,
        tag -> {
          PartitionRequest.Read<T> request = requestFactory.apply(tag);
          return gateway
              .router()
              .sendInBackground(partitionId, request, WorkClass.BACKFILL, keyCount)
              .then(
                  response ->
                      response instanceof PartitionResponse.SenderBehind
                          ? fence.advanceBeyond(tag).map(_ -> Optional.empty())
                          : Promise.of(findResult(request, response)));
        });
  }

  /** Returns nothing if {@code request} is to be sent again. */
  private static <T extends ReadResult> Optional<T> findResult(
      PartitionRequest.Read<T> request, PartitionResponse.ReadResponse response) {
    return switch (response) {
      case ReadResult result -> Optional.of(request.narrowResult(result));

      case PartitionResponse.IncompleteRelation refusal -> throw RetryException.forRefusal(refusal);
      default -> Optional.empty();
    };
  }

  Promise<Unit> delayRetry() {
    return gateway.loop().sleep(RETRY_DELAY_MILLIS);
  }

  private <T> Promise<T> retry(
      int attemptNumber, Function<FenceTag, Promise<Optional<T>>> attempt) {
    return attempt
        .apply(fence.getTag())
        .then(
            result -> {
              if (result.isPresent()) {
                return Promise.of(result.get());
              }
              return attemptNumber == MAX_ATTEMPT_COUNT
                  ? Promise.failed(
                      new UnreachableException(
                          "a partition refused %d attempts".formatted(attemptNumber)))
                  : delayRetry().then(_ -> retry(attemptNumber + 1, attempt));
            });
  }

  private static byte[] getStartKey(Cursor cursor, byte[] relationPrefix) {
    return cursor.startKey().length == 0 ? relationPrefix : cursor.startKey();
  }
}
