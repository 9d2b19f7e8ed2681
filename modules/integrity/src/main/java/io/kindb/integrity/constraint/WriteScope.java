package io.kindb.integrity.constraint;

import io.kindb.catalog.Schema;
import io.kindb.integrity.Cancellation;
import io.kindb.integrity.buffer.RowReader;
import io.kindb.integrity.buffer.WriteBuffer;
import io.kindb.integrity.buffer.WriteMemory;
import io.kindb.integrity.buffer.WriteQuota;
import io.kindb.txn.Gateway;
import io.kindb.txn.read.KeyReader;
import io.kindb.txn.read.Snapshot;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt needs in order to apply and check writes.
 *
 * @param keys reads the newest state of each partition, unless it was given a snapshot
 */
public record WriteScope(
    Schema schema,
    WriteBuffer buffer,
    KeyReader keys,
    ConstraintErrors errors,
    RandomGenerator random) {
  /** Returns a scope with an empty buffer, for checks of stored rows. */
  public static WriteScope createReadOnly(
      Gateway gateway,
      Schema schema,
      @Nullable Snapshot snapshot,
      ConstraintErrors errors,
      Cancellation cancellation) {
    return new WriteScope(
        schema,
        new WriteBuffer(new WriteQuota(new WriteMemory(0))),
        new KeyReader(gateway, schema, snapshot, cancellation::throwIfCancelled),
        errors,
        gateway.loop().getRandom());
  }

  public RowReader createRowReader() {
    return new RowReader(keys, buffer);
  }
}
