package io.kindb.transaction.bulk;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.DiskSpaceCheck;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.IndexWork;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.transaction.BulkInsert;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.RowConditions;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows and their index entries by partition, and commits each group alone: one log entry,
 * and no vote, parent check or backfill.
 *
 * <p>A row's stamp and hidden key derive from the chunk id and the row's position. So a repetition
 * writes the same bytes, which tells it from a duplicate key.
 */
public final class BulkLoader implements BulkInsert {
  private static final int MAX_BATCH_WRITE_COUNT = 1_024;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long MAX_BUFFER_BYTES = 64 << 20;

  /** This many loaders together reserve the node's write buffers. */
  private static final int BUFFER_COUNT = 16;

  private static final int WRITE_OVERHEAD_BYTES = 64;
  private static final int COMMIT_CONCURRENCY = 64;

  /** Writes to one partition. */
  private static final class Batch {
    final List<Write> writes = new ArrayList<>();
    int sizeBytes;
  }

  /** A row whose entries wait for a worker thread, and for space in the buffer. */
  private record DeferredRow(Supplier<RowWrite.Put> creation, long work) {}

  private record IndexedRow(RowWrite.Put put, List<List<byte[]>> entryKeysByIndex) {}

  private final Gateway gateway;
  private final ConstraintErrors errors;
  private final TableSchema table;
  private final String token;
  private final Runnable cancellationCheck;
  private final MemoryReservation reservation;
  private final SplittableRandom random;
  private final Int2ObjectMap<Batch> openBatches = new Int2ObjectOpenHashMap<>();
  private final Map<byte[], Write.PutRow> rowsByUniqueEntry = KeyMap.createLookupMap();
  private List<Batch> batches = new ArrayList<>();
  private final ArrayDeque<DeferredRow> deferredRows = new ArrayDeque<>();
  private long inlineWork;
  private long bufferedBytes;
  private long checkedVersion;

  private BulkLoader(
      Gateway gateway,
      ConstraintErrors errors,
      TableSchema table,
      String token,
      long chunkId,
      Runnable cancellationCheck) {
    this.gateway = gateway;
    this.errors = errors;
    this.table = table;
    this.token = token;
    this.cancellationCheck = cancellationCheck;
    reservation = gateway.loop().getMemoryBudget().createReservation(MemoryClass.WRITE_BUFFERS);
    random = new SplittableRandom(chunkId).split();
  }

  public static Promise<BulkInsert> start(
      Gateway gateway,
      ConstraintErrors errors,
      TableSchema table,
      String token,
      long chunkId,
      Runnable cancellationCheck) {
    var loader = new BulkLoader(gateway, errors, table, token, chunkId, cancellationCheck);
    loader.getCheckedSchema();
    long shareBytes = gateway.loop().getMemoryBudget().getShareBytes(MemoryClass.WRITE_BUFFERS);
    return loader
        .reservation
        .awaitSize(
            gateway.loop(),
            Math.min(MAX_BUFFER_BYTES, shareBytes / BUFFER_COUNT),
            cancellationCheck)
        .map(_ -> loader);
  }

  @Override
  public void addRow(@Nullable Object[] values, boolean limitsRowSize) {
    assignHiddenKey(table.getTable(), values, random);
    long stamp = random.nextLong();
    Supplier<RowWrite.Put> creation =
        () ->
            limitsRowSize
                ? RowWrite.createPut(table, null, values, () -> stamp)
                : RowWrite.createInsertOfAnySize(table, values, () -> stamp);
    long work = IndexSchema.estimateKeyWork(table.getIndexes(), values);
    inlineWork += work;
    if (inlineWork <= IndexSchema.MAX_INLINE_WORK) {
      bufferRow(computeEntries(creation.get()));
    } else {
      deferredRows.add(new DeferredRow(creation, work));
    }
  }

  /** Thread-safe. */
  private IndexedRow computeEntries(RowWrite.Put put) {
    var entryKeysByIndex = new ArrayList<List<byte[]>>(table.getIndexes().size());
    for (IndexSchema index : table.getIndexes()) {
      entryKeysByIndex.add(index.computeEntryKeys(put.row()));
    }
    return new IndexedRow(put, entryKeysByIndex);
  }

  private void bufferRow(IndexedRow row) {
    RowWrite.Put put = row.put;
    var rowWrite = new Write.PutRow(put.row().key(), put.payload());
    addWrite(rowWrite, put.payload().length);
    for (int position = 0; position < row.entryKeysByIndex.size(); position++) {
      byte[] uniqueKey =
          RowConditions.computeUniqueKey(table.getIndexes().get(position), put.row());
      for (byte[] entryKey : row.entryKeysByIndex.get(position)) {
        addWrite(new Write.PutEntry(entryKey), 0);
        if (uniqueKey != null && Arrays.equals(uniqueKey, Keys.getEntryPrefix(entryKey))) {
          rowsByUniqueEntry.put(entryKey, rowWrite);
        }
      }
    }
  }

  /** Buffers as many deferred rows as one turn of the event loop could have computed, or one. */
  private Promise<Unit> bufferDeferredRows() {
    var rows = new ArrayList<DeferredRow>();
    long work = 0;
    while (!deferredRows.isEmpty() && work <= IndexSchema.MAX_INLINE_WORK) {
      rows.add(deferredRows.remove());
      work += rows.getLast().work;
    }
    return IndexWork.forEach(
        gateway.loop(),
        rows,
        DeferredRow::work,
        row -> computeEntries(row.creation.get()),
        (_, row) -> bufferRow(row));
  }

  static void assignHiddenKey(Table table, @Nullable Object[] values, RandomGenerator random) {
    int columnId = table.primaryKeyColumnIds().getFirst();
    if (table.columns().get(columnId).hidden()) {
      values[columnId] = new UUID(random.nextLong(), random.nextLong());
    }
  }

  private void addWrite(Write write, int payloadBytes) {
    int partitionId = Keys.getPartitionId(write.key());
    Batch batch = openBatches.get(partitionId);
    if (batch == null
        || batch.writes.size() == MAX_BATCH_WRITE_COUNT
        || batch.sizeBytes >= MAX_BATCH_BYTES) {
      batch = new Batch();
      openBatches.put(partitionId, batch);
      batches.add(batch);
    }
    batch.writes.add(write);
    batch.sizeBytes += write.key().length + payloadBytes;
    bufferedBytes += write.key().length + payloadBytes + WRITE_OVERHEAD_BYTES;
  }

  @Override
  public Promise<Unit> awaitCapacity() {
    inlineWork = 0;
    return Promise.repeatWhile(
        () -> {
          if (bufferedBytes >= reservation.getSizeBytes() && bufferedBytes > 0) {
            return commitBuffer().map(_ -> true);
          }
          return deferredRows.isEmpty() ? Promise.of(false) : bufferDeferredRows().map(_ -> true);
        });
  }

  @Override
  public Promise<Unit> flushRows() {
    return awaitCapacity().then(_ -> commitBuffer());
  }

  private Promise<Unit> commitBuffer() {
    List<Batch> flushed = batches;
    batches = new ArrayList<>();
    openBatches.clear();
    bufferedBytes = 0;
    return Parallel.forEach(flushed, COMMIT_CONCURRENCY, batch -> commitWrites(batch.writes))
        .andFinally(rowsByUniqueEntry::clear);
  }

  @Override
  public void close() {
    reservation.close();
  }

  /** Removes each of {@code writes} once it is known to be stored. */
  private Promise<Unit> commitWrites(List<Write> writes) {
    var retries = new RetrySchedule(gateway);
    TransactionId age = gateway.committer().createTransactionId();
    return Promise.repeatWhile(
        () -> {
          cancellationCheck.run();
          Schema schema = getCheckedSchema();
          return sendAttempt(schema, writes, age)
              .recover(
                  failure ->
                      failure instanceof RetryException retry
                          ? retries.awaitRetry(retry, schema.getVersion())
                          : Promise.failed(failure))
              .map(_ -> !writes.isEmpty());
        });
  }

  private Promise<Unit> sendAttempt(Schema schema, List<Write> writes, TransactionId age) {
    var request =
        new CommitRequest(FenceTag.forTransaction(schema.getVersion()), WorkClass.BACKFILL);
    writes.sort(Write.KEY_ORDER);
    byte[] previousKey = null;
    for (Write write : writes) {
      Condition condition = findCondition(write);
      if (condition != null) {
        if (Arrays.equals(condition.key(), previousKey)) {
          throw createDuplicateError(write);
        }
        previousKey = condition.key();
        request.addCondition(condition);
      }
      request.addWrite(write);
    }
    DiskSpaceCheck.checkRequest(gateway.cluster(), request);
    return gateway
        .router()
        .runInWindow(
            Keys.getPartitionId(writes.getFirst().key()),
            WorkClass.BACKFILL,
            writes.size(),
            () -> gateway.committer().commit(request, age))
        .then(
            outcome ->
                switch (outcome) {
                  case CommitOutcome.Committed _ -> {
                    writes.clear();
                    yield Promise.done();
                  }
                  case CommitOutcome.Aborted(AbortReason reason, _)
                      when reason == AbortReason.ROW_EXISTS ->
                      removeStoredRows(schema, writes);
                  case CommitOutcome.Aborted(AbortReason reason, Condition.NoEntries condition)
                      when reason == AbortReason.ENTRIES_EXIST ->
                      throw createDuplicateError(
                          new Write.PutEntry(condition.ignoredEntryKeys().getFirst()));
                  case CommitOutcome.Aborted aborted ->
                      throw RetryException.forAbort(aborted.reason(), null);
                  case CommitOutcome.Unknown _ ->
                      throw new RetryException(RetryException.Reason.VOTE_OVERDUE);
                });
  }

  private @Nullable Condition findCondition(Write write) {
    if (write instanceof Write.PutRow) {
      return new Condition.RowAbsent(write.key(), LockMode.EXCLUSIVE);
    }
    return rowsByUniqueEntry.containsKey(write.key())
        ? new Condition.NoEntries(Keys.getEntryPrefix(write.key()), List.of(write.key()))
        : null;
  }

  /**
   * Removes the rows that an earlier attempt has stored, and fails if another row has one's key.
   */
  private Promise<Unit> removeStoredRows(Schema schema, List<Write> writes) {
    List<Write.PutRow> puts =
        writes.stream()
            .filter(Write.PutRow.class::isInstance)
            .map(Write.PutRow.class::cast)
            .toList();
    return new KeyReader(gateway, schema, null, cancellationCheck)
        .getRows(puts.stream().map(Write::key).toList())
        .map(
            rows -> {
              writes.removeIf(Write.PutRow.class::isInstance);
              for (int index = 0; index < puts.size(); index++) {
                Write.PutRow put = puts.get(index);
                byte[] value = rows.get(index).value();
                if (value == null) {
                  writes.add(put);
                } else if (!Arrays.equals(
                    value, RowCodec.createStoredValue(RowCodec.getVersion(value), put.payload()))) {
                  throw createDuplicateError(put);
                }
              }
              return Unit.VALUE;
            });
  }

  private SqlException createDuplicateError(Write write) {
    Write.PutRow put =
        write instanceof Write.PutRow row
            ? row
            : requireNonNull(rowsByUniqueEntry.get(write.key()));
    return errors.createDuplicateKey(
        table,
        write instanceof Write.PutRow ? null : table.getIndex(Keys.getRelationId(write.key())),
        table.getRowCodec().decodeRow(put.key(), RowCodec.createStoredValue(0, put.payload())));
  }

  /** Returns the newest schema, or throws unless that permits this load. */
  private Schema getCheckedSchema() {
    Schema schema = gateway.getLatestSchema();
    if (schema.getVersion() != checkedVersion) {
      TableSchema current = schema.findTable(table.getId());
      if (DatabaseLock.requireLock(schema.getCatalog(), table.getTable(), token).allowsReads()
          || current == null
          || !current.getTable().equals(table.getTable())
          || current.getParentEdges().stream().anyMatch(edge -> edge.getForeignKey().validated())) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "a bulk insert needs table \"%s\" to be hidden, unchanged and without validated foreign keys"
                .formatted(table.getTable().name()));
      }
      checkedVersion = schema.getVersion();
    }
    return schema;
  }
}
