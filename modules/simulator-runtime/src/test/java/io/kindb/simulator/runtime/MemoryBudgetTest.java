package io.kindb.simulator.runtime;

import static io.kindb.runtime.MemoryClass.CASCADES;
import static io.kindb.runtime.MemoryClass.PEER_OUTPUT;
import static io.kindb.runtime.MemoryClass.PREPARED;
import static io.kindb.runtime.MemoryClass.READS;
import static io.kindb.runtime.MemoryClass.SNAPSHOTS;
import static io.kindb.runtime.MemoryClass.WRITE_BUFFERS;
import static io.kindb.runtime.MemoryReservation.UNRESERVED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** The share of SNAPSHOTS, and of READS, is 1 MiB, and that of WRITE_BUFFERS is 3 MiB. */
class MemoryBudgetTest {
  private static final int MEBIBYTE = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode(1).start().getEventLoop(0);
  private final MemoryBudget budget = new MemoryBudget(8 * MEBIBYTE);

  @Test
  void smallReservationIsNeverCountedOrRefused() {
    budget.createReservation(PREPARED).forceResize(100 * MEBIBYTE);

    assertThat(budget.createReservation(SNAPSHOTS).tryResize(UNRESERVED_BYTES)).isTrue();
    assertThat(budget.getUsage(SNAPSHOTS)).isEqualTo(new MemoryBudget.Usage(0, 0, 0));
  }

  @Test
  void idleHolderOfAWholeShareLeavesAnotherToTheOthers() {
    reserve(SNAPSHOTS, MEBIBYTE / 4);
    reserve(SNAPSHOTS, MEBIBYTE);
    reserve(SNAPSHOTS, MEBIBYTE * 3 / 4);

    assertThat(budget.createReservation(SNAPSHOTS).tryResize(MEBIBYTE / 4)).isFalse();
    assertThat(budget.getUsage(SNAPSHOTS)).isEqualTo(new MemoryBudget.Usage(2 * MEBIBYTE, 0, 1));
  }

  @Test
  void classesShareTheCapacity() {
    MemoryReservation input = reserve(WRITE_BUFFERS, 3 * MEBIBYTE);
    reserve(WRITE_BUFFERS, 3 * MEBIBYTE);
    MemoryReservation sort = budget.createReservation(SNAPSHOTS);
    assertThat(sort.tryResize(MEBIBYTE / 2)).isFalse();

    input.close();
    assertThat(sort.tryResize(MEBIBYTE / 2)).isTrue();
  }

  @Test
  void guaranteedClassProceedsOneAtATimeWhenTheBudgetIsFull() {
    budget.createReservation(PEER_OUTPUT).forceResize(8 * MEBIBYTE);
    MemoryReservation first = reserve(CASCADES, 5 * MEBIBYTE);
    Promise<Unit> second = budget.createReservation(CASCADES).awaitSize(loop, MEBIBYTE, null);
    simulation.runFor(1_000);
    assertThat(second.isDone()).isFalse();

    first.close();
    simulation.runFor(1_000);
    assertThat(second.isDone()).isTrue();
    assertThat(budget.getUsage(CASCADES).reservedBytes()).isEqualTo(MEBIBYTE);
  }

  @Test
  void holdersThatGrowInStepsAllReachTheirLimit() {
    var growths = new ArrayList<Promise<Unit>>();
    for (int index = 0; index < 20; index++) {
      MemoryReservation reservation = budget.createReservation(SNAPSHOTS);
      Promise<Unit> growth = Promise.done();
      for (int step = 1; step <= 4; step++) {
        long byteCount = (long) step * MEBIBYTE / 4;
        growth =
            growth.then(_ -> reservation.awaitSize(loop, byteCount, null)).then(_ -> loop.sleep(1));
      }
      growths.add(growth.andFinally(reservation::close));
    }
    simulation.runFor(1_000);

    assertThat(growths).allMatch(Promise::isDone);
    assertThat(budget.getUsage(SNAPSHOTS)).isEqualTo(new MemoryBudget.Usage(0, 0, 0));
  }

  @Test
  void endedWaitHoldsNothing() {
    reserve(READS, MEBIBYTE);
    MemoryReservation holder = reserve(READS, 2 * MEBIBYTE);
    var timeout = new IllegalStateException("timeout");
    Promise<Unit> timedOut =
        budget
            .createReservation(READS)
            .awaitSize(
                loop,
                MEBIBYTE,
                () -> {
                  throw timeout;
                });
    MemoryReservation closedAfterGrant = budget.createReservation(READS);
    closedAfterGrant.awaitSize(loop, MEBIBYTE, null);
    simulation.runFor(1_000);
    holder.close();
    closedAfterGrant.close();
    simulation.runFor(1_000);

    assertThatThrownBy(timedOut::getValue).isSameAs(timeout);
    assertThat(budget.getUsage(READS)).isEqualTo(new MemoryBudget.Usage(MEBIBYTE, 0, 0));
  }

  private MemoryReservation reserve(MemoryClass memoryClass, long byteCount) {
    MemoryReservation reservation = budget.createReservation(memoryClass);
    assertThat(reservation.tryResize(byteCount)).isTrue();
    return reservation;
  }
}
