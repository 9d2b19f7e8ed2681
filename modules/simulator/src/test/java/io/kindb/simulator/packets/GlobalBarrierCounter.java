package io.kindb.simulator.packets;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.simulator.runtime.Simulation;
import java.util.HashSet;
import java.util.Set;

/** Counts the barriers that are opened at all partitions, as the simulation's call observer. */
final class GlobalBarrierCounter {
  private final Set<TransactionId> barrierIds = new HashSet<>();

  GlobalBarrierCounter(Simulation simulation) {
    simulation.setCallObserver(
        (_, _, request, _) -> {
          if (request instanceof LoopScan merged
              && merged.scan().time() instanceof ReadTime.OpenBarrier barrier) {
            barrierIds.add(barrier.id());
          }
        });
  }

  /** Returns the number of barriers since the previous call. */
  int takeCount() {
    int count = barrierIds.size();
    barrierIds.clear();
    return count;
  }
}
