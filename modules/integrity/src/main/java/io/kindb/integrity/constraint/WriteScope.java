package io.kindb.integrity.constraint;

import io.kindb.catalog.Schema;
import io.kindb.integrity.buffer.RowReader;
import io.kindb.integrity.buffer.WriteBuffer;
import io.kindb.txn.read.KeyReader;
import java.util.random.RandomGenerator;

/**
 * What one attempt needs in order to apply and check writes.
 *
 * @param keys reads the newest state of each partition
 */
public record WriteScope(
    Schema schema,
    WriteBuffer buffer,
    KeyReader keys,
    ConstraintErrors errors,
    RandomGenerator random) {
  RowReader createRowReader() {
    return new RowReader(keys, buffer);
  }
}
