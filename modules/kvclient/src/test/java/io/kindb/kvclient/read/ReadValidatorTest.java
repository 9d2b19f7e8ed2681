package io.kindb.kvclient.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionResponse;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadValidatorTest {
  /** The first page has ended at the key 5. */
  @ParameterizedTest
  @CsvSource({
    "false, 4, true, false",
    "false, 5, true, true",
    "false, 6, true, true",
    "false, 4, false, true",
    "true, 6, true, false",
    "true, 4, true, true"
  })
  void repeatedPageMustReachTheLastKeyOfTheFirst(
      boolean descending, int lastKey, boolean hasMore, boolean isCovered) {
    var range = new KeyRange(createKey(0), createKey(9), descending, /* rowTableId= */ 0, null);
    var read =
        new ReadSet.PageRead(range, /* limit= */ 3, /* maxBytes= */ 1_000, createKey(5), null);
    var page = new PartitionResponse.Page(0, 0, List.of(createKey(lastKey)), List.of(), hasMore);

    assertThat(ReadValidator.coversRead(read, page)).isEqualTo(isCovered);
  }

  private static byte[] createKey(int relationId) {
    return Keys.createRelationPrefix(/* partitionId= */ 1, relationId);
  }
}
