package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.DataType;
import io.kindb.catalog.Sequence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.SequenceLocked;
import io.kindb.partition.protocol.SequenceCounter;
import java.util.List;
import org.junit.jupiter.api.Test;

class SequenceLockTest {
  private static final Sequence SEQUENCE =
      new Sequence(99, "numbers", DataType.BIGINT, 1, 1, 1, 1_000, 1, 0, null);

  private final TestPartition partition = new TestPartition(List.of(0));

  @Test
  void duplicateRequestsHaveTheSameResponses() {
    SequenceLocked lock = lockSequence();

    assertThat(lockSequence()).isEqualTo(lock);
    assertThat(setValue(lock)).isEqualTo(PartitionResponse.DONE);
    assertThat(setValue(lock)).isEqualTo(PartitionResponse.DONE);
  }

  @Test
  void lateDuplicateDoesNotRestoreAToken() {
    SequenceLocked lock = lockSequence();
    partition.call(new PartitionRequest.UnlockSequence(SEQUENCE.id(), lock.lockToken()));

    lockSequence();

    assertThat(setValue(lock)).isInstanceOf(PartitionResponse.TimedOut.class);
  }

  @Test
  void newLeaderRefusesAnEarlierToken() {
    SequenceLocked lock = lockSequence();

    partition.replaceLeader();

    assertThat(setValue(lock)).isInstanceOf(PartitionResponse.TimedOut.class);
  }

  private SequenceLocked lockSequence() {
    return (SequenceLocked) partition.call(new PartitionRequest.LockSequence(SEQUENCE, 1, 600_000));
  }

  private PartitionResponse setValue(SequenceLocked lock) {
    return partition.call(
        new PartitionRequest.SetSequenceValue(
            SEQUENCE, 1, new SequenceCounter(500, true, lock.generation() + 1), lock.lockToken()));
  }
}
