package io.kindb.bench.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IdRangeTest {
  @Test
  void rangesOfALargeDatasetCoverEveryIdOnce() {
    List<IdRange> ranges = IdRange.splitTables(new Dataset(Layout.SCATTERED, false, 3_000_000, 1));

    assertThat(ranges).hasSizeGreaterThan(20);
    assertThat(ranges.getFirst().first()).isEqualTo(Integer.MIN_VALUE);
    assertThat(ranges.getLast().last()).isEqualTo(Integer.MAX_VALUE);
    for (int index = 1; index < ranges.size(); index++) {
      assertThat(ranges.get(index).first()).isEqualTo(ranges.get(index - 1).last() + 1);
    }
  }

  @Test
  void conditionIncludesEveryWorkspace() {
    assertThat(new IdRange(1, 2).buildCondition())
        .isEqualTo("id >= 4294967296 AND id <= 12884901887");
  }
}
