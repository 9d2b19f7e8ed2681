package io.kindb.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.leader.CascadeAdmission.Size;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CascadeAdmissionTest {
  private static final int TABLE_ID = 7;

  private record Root(TransactionId id, Promise<Unit> completed) {}

  private final List<Root> roots = new ArrayList<>();
  private long nowMillis;
  private boolean leader = true;
  private final CascadeAdmission admission = new CascadeAdmission(() -> nowMillis);

  @Test
  void largeDeleteWaitsForASlotAndSmallOneDoesNot() {
    assertThat(admitAll(Size.LARGE)).isEqualTo(CascadeAdmission.MIN_LIMIT);
    assertThat(tryDelete(Size.SMALL)).isTrue();
    nowMillis += 30_000;
    admission.handleTick();
    assertThat(tryDelete(Size.LARGE)).isFalse();
    completeRoot(0);
    assertThat(admitAll(Size.LARGE)).isEqualTo(1);
  }

  @Test
  void limitRisesWhileLargeCascadesAreShort() {
    tryDelete(Size.LARGE);
    nowMillis += CascadeAdmission.TARGET_BACKLOG_MILLIS / 5;
    completeRoot(0);
    assertThat(admitAll(Size.LARGE)).isEqualTo(5);
  }

  @Test
  void unknownSizeFollowsTheLastCascadeOfItsTable() {
    assertThat(admitAll(Size.UNKNOWN)).isEqualTo(CascadeAdmission.MIN_LIMIT);
    completeRoot(0);
    assertThat(admitAll(Size.UNKNOWN)).isGreaterThan(CascadeAdmission.MAX_LIMIT);
    admission.recordLevel(roots.get(2).id, /* depth= */ 1, CascadePriority.MIN_LARGE_WIDTH);
    completeRoot(3);
    assertThat(tryDelete(Size.UNKNOWN)).isFalse();
  }

  @Test
  void blockedCascadesOfUnknownSizeStopCounting() {
    admitAll(Size.UNKNOWN);
    nowMillis += CascadeAdmission.PRESUMPTION_MILLIS + 1;
    admission.handleTick();
    assertThat(tryDelete(Size.UNKNOWN)).isTrue();
  }

  @Test
  void narrowAndDeepCascadesKeepCounting() {
    admitAll(Size.UNKNOWN);
    roots.forEach(root -> admission.recordLevel(root.id, /* depth= */ 50, /* width= */ 1_000));
    nowMillis += CascadeAdmission.PRESUMPTION_MILLIS + 1;
    admission.handleTick();
    assertThat(tryDelete(Size.UNKNOWN)).isFalse();
  }

  @Test
  void abortsAndLostLeadershipsFreeTheirSlots() {
    var abort = new Promise<Unit>();
    admission.tryAdmit(TransactionId.createLocal(-1), createRoots(Size.LARGE), () -> true, abort);
    assertThat(admitAll(Size.LARGE)).isEqualTo(CascadeAdmission.MIN_LIMIT - 1);
    abort.complete(Unit.VALUE);
    leader = false;
    admission.handleTick();
    assertThat(admitAll(Size.LARGE)).isEqualTo(CascadeAdmission.MIN_LIMIT);
  }

  /** Returns how many of 100 deletes are admitted. */
  private int admitAll(Size size) {
    int count = 0;
    while (count < 100 && tryDelete(size)) {
      count++;
    }
    return count;
  }

  private boolean tryDelete(Size size) {
    var root = new Root(TransactionId.createLocal(roots.size()), new Promise<>());
    var released = new Promise<Unit>();
    if (!admission.tryAdmit(root.id, createRoots(size), () -> leader, released)) {
      return false;
    }
    admission.addRoot(root.id, TABLE_ID, () -> leader, root.completed);
    released.complete(Unit.VALUE);
    return roots.add(root);
  }

  private void completeRoot(int index) {
    roots.get(index).completed.complete(Unit.VALUE);
  }

  private static CascadeAdmission.Roots createRoots(Size size) {
    return new CascadeAdmission.Roots(TABLE_ID, size, 1);
  }
}
