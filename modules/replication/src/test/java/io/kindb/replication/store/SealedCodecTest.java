package io.kindb.replication.store;

import static io.kindb.testing.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SealedCodecTest {
  record Defaults(String name, List<byte[]> values) {}

  /**
   * A node encodes its whole catalog at its start, also one that an earlier release let grow too
   * large.
   */
  @Test
  void encodesLargeValuesWithOneCopy() {
    var codec = new SealedCodec<>(Defaults.class, ClusterVersion.LATEST);
    var values = new ArrayList<byte[]>();
    for (int index = 0; index < 20; index++) {
      values.add(new byte[index % 2 == 0 ? 100 : 1 << 20]);
      new Random(index).nextBytes(values.getLast());
    }
    var defaults = new Defaults("notes", values);

    assertThat(measureAllocatedBytes(() -> codec.encode(defaults))).isLessThan(15 << 20);
    assertThat(codec.decode(codec.encode(defaults)).values()).containsExactlyElementsOf(values);
  }
}
