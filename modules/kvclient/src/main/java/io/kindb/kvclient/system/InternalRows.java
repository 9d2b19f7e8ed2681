package io.kindb.kvclient.system;

import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetrySchedule;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnknownFormatException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compare-and-set on single rows that belong to no table, such as a bucket of advisory locks. A
 * row's payload is {@code keyStamp(8) format(1) content}.
 */
public final class InternalRows {
  private static final long KEY_STAMP = 1;

  /** One attempt at an operation. It fails with {@link RetryException} to be run again. */
  public interface Operation<T> {
    Promise<T> execute(InternalRows rows);
  }

  private final Gateway gateway;
  private final Schema schema;
  private final TransactionId age;

  private InternalRows(Gateway gateway, TransactionId age) {
    this.gateway = gateway;
    this.schema = gateway.getLatestSchema();
    this.age = age;
  }

  public static <T> Promise<T> executeWithRetries(Gateway gateway, Operation<T> operation) {
    var retries = new RetrySchedule(gateway);
    TransactionId age = gateway.committer().createTransactionId();
    var result = new Promise<T>();
    return Promise.repeatWhile(
            () -> {
              var rows = new InternalRows(gateway, age);
              return operation
                  .execute(rows)
                  .handle(
                      value -> {
                        result.complete(value);
                        return Promise.of(false);
                      },
                      failure ->
                          failure instanceof RetryException retry
                              ? retries.awaitRetry(retry, rows.schema.getVersion()).map(_ -> true)
                              : Promise.failed(failure));
            })
        .then(_ -> result);
  }

  /** Returns a writer that is positioned at the content of a new payload. */
  public static ByteWriter startPayload(int format) {
    return startPayload(format, KEY_STAMP);
  }

  /** A new {@code keyStamp} fails the commits that have the old one as a condition. */
  public static ByteWriter startPayload(int format, long keyStamp) {
    var writer = new ByteWriter();
    writer.writeLong(keyStamp);
    writer.writeFormatVersion(format);
    return writer;
  }

  public static long getKeyStamp(byte @Nullable [] storedValue) {
    return storedValue == null ? KEY_STAMP : RowCodec.getKeyStamp(storedValue);
  }

  /** Returns a reader that is positioned at the content of a stored value. */
  public static ByteReader openContent(byte[] storedValue, int maxFormat) {
    var reader = new ByteReader(storedValue);
    reader.skip(2 * Long.BYTES);
    UnknownFormatException.checkVersion("an internal row", reader.readFormatVersion(), maxFormat);
    return reader;
  }

  public int getPartitionCount() {
    return schema.getPartitionCount();
  }

  /** Yields the row's newest stored value, if the row exists. */
  public Promise<Optional<byte[]>> readRow(byte[] key) {
    return readRows(List.of(key)).map(rows -> Optional.ofNullable(rows.getFirst().value()));
  }

  /** Yields the newest version of each row. They need not belong to one snapshot. */
  public Promise<List<StoredRow>> readRows(List<byte[]> keys) {
    return new KeyReader(gateway, schema, null, () -> {}).getRows(keys);
  }

  /**
   * Stores {@code payload} if the row is still {@code storedValue}, and otherwise fails with {@link
   * RetryException}. Yields the commit timestamp, or nothing if the outcome is unknown.
   */
  public Promise<Optional<Long>> replaceRow(
      byte[] key, byte @Nullable [] storedValue, byte[] payload) {
    var request = new CommitRequest(FenceTag.forTransaction(schema.getVersion()));
    addReplacement(request, key, storedValue, payload);
    return gateway
        .committer()
        .commit(request, age)
        .map(
            outcome ->
                switch (outcome) {
                  case CommitOutcome.Committed committed -> Optional.of(committed.timestamp());
                  case CommitOutcome.Aborted aborted ->
                      throw RetryException.forAbort(aborted.reason(), null);
                  case CommitOutcome.Unknown _ -> Optional.empty();
                });
  }

  /**
   * Makes {@code request} store {@code payload}, and fail unless the row is still {@code
   * storedValue}.
   */
  public static void addReplacement(
      CommitRequest request, byte[] key, byte @Nullable [] storedValue, byte[] payload) {
    boolean keepsStamp = new ByteReader(payload).readLong() == getKeyStamp(storedValue);
    request.addCondition(createCondition(key, storedValue, keepsStamp));
    request.addWrite(new Write.PutRow(key, payload));
  }

  /** Returns the condition of a write that replaces {@code storedValue}. */
  public static Condition createCondition(
      byte[] key, byte @Nullable [] storedValue, boolean keepsStamp) {
    return storedValue == null
        ? new Condition.RowAbsent(key, LockMode.EXCLUSIVE)
        : new Condition.RowLive(
            key,
            keepsStamp ? LockMode.UPDATE : LockMode.EXCLUSIVE,
            RowCodec.getVersion(storedValue),
            Condition.ANY,
            keepsStamp ? RowLockMode.UPDATE : RowLockMode.KEY_UPDATE);
  }
}
