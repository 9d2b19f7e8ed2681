package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class IncompleteRelationTest extends PartitionTestBase {
  /** A deposed leader has missed versions too, but its entries never commit. */
  @Test
  void lossIsReportedOnlyAfterItsEntryHasCommitted() {

    var read = new PartitionRequest.GetRows(TAG, ReadTime.LATEST, List.of(getParentKey(1)));
    var lostIds = new Fence.IdRange(TestPartition.PARENTS, TestPartition.PARENTS + 1);

    partition.send(new PartitionRequest.AdvanceFence(Fence.INITIAL.withIncompleteIds(lostIds), 0));
    assertThat(partition.send(read).getValue())
        .isInstanceOf(PartitionResponse.PartitionBehind.class);

    partition.applyLog();
    assertThat(partition.call(read)).isInstanceOf(PartitionResponse.IncompleteRelation.class);
  }

  /** A fence of format version 3 has no id bound, so a lost change would affect every relation. */
  @Test
  void fenceWithoutAnIdBoundGetsThatOfItsCatalog() {
    partition.schemas.install(
        new Catalog(2, 20_000, List.of(), List.of(), List.of(), List.of()), null, 1);
    partition.call(new PartitionRequest.AdvanceFence(new Fence(2, 2, 2), 0));

    partition.runFor(2);

    assertThat(partition.getFence().completedIdBound()).isEqualTo(20_000);
  }
}
