package io.kindb.simulator.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.simulator.model.LockHistory.Grant;
import io.kindb.simulator.model.LockHistory.Strength;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockHistoryTest {
  private final LockHistory history = new LockHistory();

  @Test
  void rejectsOnlyOverlappingLocksThatConflict() {
    history.recordCommit(List.of(new Grant(0, Strength.KEY_SHARE, 10, false)), 30);
    history.recordCommit(List.of(new Grant(0, Strength.NO_KEY_UPDATE, 15, false)), 20);
    history.recordCommit(List.of(new Grant(0, Strength.SHARE, 25, false)), 40);
    history.checkHistory(List.of(0L));
    history.recordCommit(List.of(new Grant(0, Strength.UPDATE, 35, false)), 50);
    assertRejected(0, "two transactions committed");
  }

  @Test
  void rejectsAutocommitWriteOnlyIfItLiesWithinAnotherLock() {
    history.recordCommit(List.of(new Grant(0, Strength.SHARE, 10, false)), 30);
    history.recordCommit(List.of(new Grant(0, Strength.NO_KEY_UPDATE, 35, true)), 15);
    history.checkHistory(List.of(1L));
    history.recordCommit(List.of(new Grant(0, Strength.NO_KEY_UPDATE, 25, true)), 15);
    assertRejected(2, "two transactions committed");
  }

  @Test
  void rejectsLostIncrement() {
    history.recordCommit(List.of(new Grant(0, Strength.NO_KEY_UPDATE, 10, true)), 20);
    history.recordUnknownOutcome(List.of(new Grant(0, Strength.NO_KEY_UPDATE, 30, true)));
    history.checkHistory(List.of(2L));
    assertRejected(0, "outside [1, 2]");
  }

  private void assertRejected(long finalValue, String message) {
    assertThatThrownBy(() -> history.checkHistory(List.of(finalValue)))
        .hasMessageContaining(message);
  }
}
