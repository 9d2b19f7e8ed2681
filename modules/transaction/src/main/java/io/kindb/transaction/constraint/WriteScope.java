package io.kindb.transaction.constraint;

import io.kindb.catalog.Schema;
import io.kindb.kvclient.AttemptFence;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.lock.LockContext;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt needs in order to apply and check writes.
 *
 * @param keys reads the newest state of each partition, unless it was given a snapshot
 * @param repeatableView null under READ COMMITTED
 */
public record WriteScope(
    Schema schema,
    WriteBuffer buffer,
    KeyReader keys,
    AttemptLocks locks,
    @Nullable RepeatableView repeatableView,
    ConstraintTiming timing,
    ConstraintErrors errors,
    RandomGenerator random) {
  /** Returns a scope with an empty buffer that reserves no memory, for checks of stored rows. */
  public static WriteScope createReadOnly(
      Gateway gateway,
      Schema schema,
      @Nullable Snapshot snapshot,
      ConstraintErrors errors,
      Cancellation cancellation) {
    var buffer = new WriteBuffer(gateway);
    buffer.close();
    return new WriteScope(
        schema,
        buffer,
        new KeyReader(gateway, schema, snapshot, cancellation::throwIfCancelled),
        new AttemptLocks(
            () -> {
              throw new IllegalStateException("a read-only scope takes no locks");
            },
            /* blockLocks= */ null,
            new LockContext(
                new AttemptFence(gateway, schema),
                LockSettings.DEFAULT,
                false,
                false,
                false,
                cancellation::throwIfCancelled),
            false,
            _ -> false),
        null,
        ConstraintTiming.DECLARED,
        errors,
        gateway.loop().getRandom());
  }

  public RowReader createRowReader() {
    return new RowReader(keys, buffer);
  }

  WriteScope withKeys(KeyReader otherKeys) {
    return new WriteScope(schema, buffer, otherKeys, locks, repeatableView, timing, errors, random);
  }
}
