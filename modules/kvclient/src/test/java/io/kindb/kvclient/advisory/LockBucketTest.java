package io.kindb.kvclient.advisory;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.kvclient.advisory.LockBucket.Holder;
import io.kindb.runtime.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockBucketTest {
  private static final AdvisoryKey SHARED_KEY = new AdvisoryKey(7, false);
  private static final AdvisoryKey SCOPED_KEY = new AdvisoryKey(7, false, 3);

  @Test
  void lockFromBeforeTheUpgradeConflictsWithEveryDatabase() {
    assertThat(SHARED_KEY.conflictsWith(SCOPED_KEY)).isTrue();
    assertThat(SCOPED_KEY.conflictsWith(SHARED_KEY)).isTrue();
    assertThat(SCOPED_KEY.conflictsWith(new AdvisoryKey(7, false, 4))).isFalse();
  }

  @Test
  void bucketKeepsItsReleasedFormatUntilAKeyHasADatabase() {
    var released = new LockBucket(List.of(new Holder(SHARED_KEY, 1, 0, 5)));
    var mixed =
        new LockBucket(List.of(released.holders().getFirst(), new Holder(SCOPED_KEY, 2, 0, 6)));

    assertThat(released.encodePayload(0)[Long.BYTES]).isEqualTo((byte) 1);
    for (LockBucket bucket : List.of(released, mixed)) {
      var storedValue = new ByteWriter();
      storedValue.writeLong(1);
      storedValue.writeRaw(bucket.encodePayload(0));
      assertThat(LockBucket.decode(storedValue.toByteArray())).isEqualTo(bucket);
    }
  }
}
