package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.LockRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.Prepare;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Builds the requests that a gateway would send for a parent table and its cascading child table.
 */
abstract class PartitionTestBase {
  static final FenceTag TAG = FenceTag.forTransaction(1);
  static final int[] ALONE = {1};
  static final int[] WITH_OTHERS = {1, 2};

  final TestPartition partition;
  private long nextStamp = 1;

  PartitionTestBase() {
    this(List.of(0));
  }

  /** Column 0 of a child is its id, and column 1 its parent's. */
  PartitionTestBase(List<Integer> childKeyColumnIds) {
    partition = new TestPartition(childKeyColumnIds);
  }

  Row createRow(int tableId, long id, long value) {
    return partition.getTable(tableId).createRow(new Object[] {id, value}, nextStamp++);
  }

  byte[] getParentKey(long id) {
    return createRow(TestPartition.PARENTS, id, 0).key();
  }

  byte[] getEntryKey(Row child) {
    return partition
        .getTable(TestPartition.CHILDREN)
        .getIndex(TestPartition.REVERSE_INDEX)
        .computeEntryKey(child);
  }

  Prepare createPrepare(int[] participantIds, List<Condition> conditions, List<Write> writes) {
    TransactionId id = partition.createId();
    return new Prepare(
        id,
        id,
        0,
        TAG,
        participantIds,
        conditions,
        writes,
        new PartitionRequest.ResolvedRange(0, 0),
        /* awaitsCascade= */ false,
        /* hasCascadePermit= */ false,
        /* deletingPartitionCount= */ 0,
        /* deleteIntent= */ null,
        /* events= */ List.of(),
        /* transferMillis= */ 0,
        /* scope= */ null);
  }

  /** Returns one multi-partition transaction with the content of {@code partCount} prepares. */
  Prepare mergePrepares(int partCount, IntFunction<Prepare> partFactory) {
    var conditions = new ArrayList<Condition>();
    var writes = new ArrayList<Write>();
    for (int index = 0; index < partCount; index++) {
      Prepare part = partFactory.apply(index);
      conditions.addAll(part.conditions());
      writes.addAll(part.writes());
    }
    writes.sort(Write.KEY_ORDER);
    return createPrepare(WITH_OTHERS, conditions, writes);
  }

  Prepare insertParent(int[] participantIds, long id, long value) {
    Row row = createRow(TestPartition.PARENTS, id, value);
    return createPrepare(
        participantIds,
        List.of(new Condition.RowAbsent(row.key(), LockMode.EXCLUSIVE)),
        List.of(putRow(row)));
  }

  Prepare updateParent(int[] participantIds, long id, long value) {
    return updateRow(participantIds, createRow(TestPartition.PARENTS, id, value));
  }

  Prepare updateRow(int[] participantIds, Row row) {
    return createPrepare(
        participantIds, List.of(requireLive(row.key(), LockMode.UPDATE)), List.of(putRow(row)));
  }

  Prepare insertChild(int[] participantIds, Row child) {
    return createPrepare(
        participantIds,
        List.of(
            new Condition.RowAbsent(child.key(), LockMode.EXCLUSIVE),
            requireLive(getParentKey((Long) child.values()[1]), LockMode.KEY_SHARE)),
        List.of(putRow(child), new Write.PutEntry(getEntryKey(child))));
  }

  Prepare deleteRow(byte[] key) {
    return createPrepare(
        ALONE, List.of(requireLive(key, LockMode.EXCLUSIVE)), List.of(new Write.DeleteRow(key)));
  }

  long commit(Prepare request) {
    return ((PartitionResponse.Committed) partition.call(request)).commitTimestamp();
  }

  /** Locks a row that is free, and returns the owner's token. */
  long lockRow(TransactionId owner, byte[] key, RowLockMode mode) {
    var request =
        new PartitionRequest.AcquireLocks(
            TAG, owner, List.of(new LockRequest(0, key, mode)), 0, false, 0, false);
    var response = (PartitionResponse.Locks) partition.call(request);
    assertThat(response.results().getFirst().isLocked()).isTrue();
    return response.token();
  }

  static Prepare addToken(Prepare request, long lockToken) {
    return new Prepare(
        request.id(),
        request.age(),
        lockToken,
        request.tag(),
        request.participantIds(),
        request.conditions(),
        request.writes(),
        request.resolved(),
        request.awaitsCascade(),
        /* hasCascadePermit= */ false,
        /* deletingPartitionCount= */ 0,
        /* deleteIntent= */ null,
        /* events= */ List.of(),
        /* transferMillis= */ 0,
        /* scope= */ null);
  }

  long prepare(Prepare request) {
    return ((PartitionResponse.Prepared) partition.call(request)).voteTimestamp();
  }

  AbortReason getAbortReason(PartitionRequest<?> request) {
    return ((PartitionResponse.Aborted) partition.call(request)).reason();
  }

  /** Returns the second column of a row, or null if the row is absent. */
  Object readValue(byte[] key, ReadTime time) {
    return decodeValue(key, partition.call(new PartitionRequest.GetRows(TAG, time, List.of(key))));
  }

  Object decodeValue(byte[] key, PartitionResponse response) {
    byte[] value = ((PartitionResponse.Rows) response).values().getFirst();
    return value == null
        ? null
        : partition
            .getTable(Keys.getRelationId(key))
            .getRowCodec()
            .decodeRow(key, value)
            .values()[1];
  }

  Write putRow(Row row) {
    return new Write.PutRow(
        row.key(),
        partition.getTable(Keys.getRelationId(row.key())).getRowCodec().encodePayload(row));
  }

  private static Condition requireLive(byte[] key, LockMode mode) {
    return new Condition.RowLive(
        key,
        mode,
        Condition.ANY,
        Condition.ANY,
        switch (mode) {
          case KEY_SHARE -> RowLockMode.KEY_SHARE;
          case UPDATE -> RowLockMode.UPDATE;
          case PATCH -> RowLockMode.PATCH;
          case EXCLUSIVE -> RowLockMode.DELETE;
        });
  }
}
