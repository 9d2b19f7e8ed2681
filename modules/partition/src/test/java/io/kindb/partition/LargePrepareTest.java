package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionRequest.Resolve;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Promise;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A prepared transaction whose locks the leader keeps as hashes, and whose writes encoded. */
class LargePrepareTest extends PartitionTestBase {
  private static final int CHILD_COUNT = 100;
  private static final long PARENT_ID = 1;
  private static final long CHILD_ID = 42;

  private Prepare insert;
  private long voteTimestamp;

  @BeforeEach
  void prepareChildren() {
    commit(insertParent(ALONE, PARENT_ID, 10));
    insert = mergePrepares(CHILD_COUNT, this::insertChild);
    voteTimestamp = prepare(insert);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void locksConflictByKeyAndMode(boolean replacesLeader) {
    if (replacesLeader) {
      partition.replaceLeader();
    }

    assertThat(getAbortReason(insertChild(CHILD_ID))).isEqualTo(AbortReason.LOCK_CONFLICT);
    assertThat(getAbortReason(insertParent(WITH_OTHERS, PARENT_ID, 0)))
        .isEqualTo(AbortReason.LOCK_CONFLICT);
    prepare(insertChild(CHILD_COUNT));
    prepare(updateParent(WITH_OTHERS, PARENT_ID, 11));
  }

  @Test
  void abortReleasesLocks() {
    partition.call(new Resolve(insert.id(), Resolve.ABORT));

    assertThat(partition.call(insertChild(CHILD_ID)))
        .isInstanceOf(PartitionResponse.Prepared.class);
  }

  @Test
  void readWaitsForOutcome() {
    byte[] key = createRow(TestPartition.CHILDREN, CHILD_ID, PARENT_ID).key();
    Promise<PartitionResponse> read =
        partition.send(new PartitionRequest.GetRows(TAG, ReadTime.LATEST, List.of(key)));
    assertThat(readValue(getParentKey(PARENT_ID), ReadTime.LATEST)).isEqualTo(10L);
    assertThat(read.isDone()).isFalse();

    partition.call(new Resolve(insert.id(), voteTimestamp));

    assertThat(decodeValue(key, read.getValue())).isEqualTo(PARENT_ID);
  }

  private Prepare insertChild(long id) {
    return insertChild(WITH_OTHERS, createRow(TestPartition.CHILDREN, id, PARENT_ID));
  }
}
