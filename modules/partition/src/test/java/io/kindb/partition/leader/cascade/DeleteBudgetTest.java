package io.kindb.partition.leader.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.MemoryBudget;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteBudgetTest {
  @ParameterizedTest
  @ValueSource(longs = {512, 1_024, 16_384})
  void deleteMayUseAQuarterOfTheHeapButNotHalf(long nodeMebibytes) {
    long heapBytes = (nodeMebibytes << 20) * 2 / 5;
    var budget = new DeleteBudget(new MemoryBudget(heapBytes - (128 << 20)));
    TransactionId id = TransactionId.create(1, 1, 0);

    assertThat(budget.resizeShare(1, id, heapBytes / 4)).isNull();
    assertThat(budget.resizeShare(1, id, heapBytes / 2)).isEqualTo(AbortReason.DELETE_TOO_LARGE);
  }

  @Test
  void admitsTheDocumentedNumberOfRoots() {
    var budget = new DeleteBudget(new MemoryBudget(282 << 20));
    TransactionId id = TransactionId.create(1, 1, 0);
    var range = new Tombstone.ChildRange(1, new byte[16]);
    var root =
        new Tombstone(
            new byte[16],
            1,
            id,
            0,
            new byte[0],
            new byte[0],
            List.of(range, range),
            List.of(),
            1,
            List.of(),
            null);

    assertThat(budget.resizeShare(1, id, 150_000 * DeleteBudget.estimateBytes(root))).isNotNull();
    assertThat(budget.resizeShare(1, id, 100_000 * DeleteBudget.estimateBytes(root))).isNull();
  }

  @Test
  void admitsTheDocumentedSizeOfEntries() {
    var budget = new DeleteBudget(new MemoryBudget(77 << 20));
    long rowBytes = 8 * DeleteBudget.estimateBytes(new byte[240]);

    assertThat(budget.resizeShare(1, TransactionId.create(1, 1, 0), 15_000 * rowBytes)).isNotNull();
    assertThat(budget.resizeShare(1, TransactionId.create(1, 1, 0), 12_500 * rowBytes)).isNull();
  }
}
