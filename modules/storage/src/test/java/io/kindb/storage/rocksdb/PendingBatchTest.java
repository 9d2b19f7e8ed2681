package io.kindb.storage.rocksdb;

import static io.kindb.testing.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class PendingBatchTest {
  /** The metadata group's checkpoint is one value, and contains the whole catalog twice. */
  @Test
  @ExpectedFailure(
      "a checkpoint of an oversized catalog is copied twice, which can exhaust the heap")
  void copiesALargeValueOnce() {
    byte[] checkpoint = new byte[8 << 20];
    var batch = new PendingBatch();

    long allocatedBytes =
        measureAllocatedBytes(
            () -> {
              batch.addPut(new byte[32], checkpoint);
              batch.serialize();
            });

    assertThat(allocatedBytes).isLessThan(12 << 20);
  }
}
