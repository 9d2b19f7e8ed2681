package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.DataType;
import io.kindb.catalog.Sequence;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.SequenceCounter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new leader whose node lacks catalog version 2, which may have narrowed a sequence. */
class SequenceFenceTest {
  private static final Sequence SEQUENCE =
      new Sequence(99, "numbers", DataType.BIGINT, 1, 1, 1, 1_000, 1, 0, null);

  private final TestPartition partition = new TestPartition(List.of(0));

  @BeforeEach
  void advanceFenceAndReplaceLeader() {

    setValue(1);
    partition.call(new PartitionRequest.AdvanceFence(new Fence(2, 2, 2), 0));
    partition.replaceLeader();
  }

  @Test
  void allocatesOnlyForASenderThatHasTheVersion() {
    assertThat(allocateValue(1)).isInstanceOf(PartitionResponse.SenderBehind.class);
    assertThat(allocateValue(2)).isInstanceOf(PartitionResponse.SequenceValues.class);
  }

  @Test
  void refusesAnEarlierSetvalUnlessItHasTakenEffect() {
    assertThat(setValue(2)).isInstanceOf(PartitionResponse.SenderBehind.class);
    assertThat(setValue(1)).isEqualTo(PartitionResponse.DONE);
  }

  private PartitionResponse allocateValue(long catalogVersion) {
    return partition.call(
        new PartitionRequest.AllocateSequenceValues(SEQUENCE, catalogVersion, 1, false));
  }

  private PartitionResponse setValue(long generation) {
    return partition.call(
        new PartitionRequest.SetSequenceValue(
            SEQUENCE, 1, new SequenceCounter(500, true, generation)));
  }
}
