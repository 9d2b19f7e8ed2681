package io.kindb.control.job;

import io.kindb.catalog.Index;
import io.kindb.catalog.Table;
import io.kindb.control.metadata.JobError;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataState;
import io.kindb.control.plan.Work;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.Fence;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the reverse-index backfills that partitions have lost, so that cascades find every stored
 * row. It runs beside any job, since a job may wait for those cascades. The relations stay
 * incomplete for statements, because their validation is not repeated.
 */
final class RelationRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelationRepairer.class);

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final PartitionBroadcast broadcast;

  RelationRepairer(Gateway gateway, MetadataLeadership leadership) {
    this.gateway = gateway;
    this.leadership = leadership;
    broadcast = new PartitionBroadcast(leadership, gateway.router());
  }

  /** Yields false if a restore or a new catalog version has invalidated the attempt. */
  Promise<Boolean> repairRelations() {
    return broadcast
        .fetchFences()
        .then(
            fences -> {
              fences.values().removeIf(fence -> !fence.hasPendingRepair());
              return fences.isEmpty() ? Promise.of(true) : repairPartitions(fences);
            });
  }

  private Promise<Boolean> repairPartitions(NavigableMap<Integer, Fence> fences) {
    MetadataState state = leadership.getState();
    BooleanSupplier isInvalid =
        () ->
            !leadership.isActive()
                || leadership.getState().restoreCount() != state.restoreCount()
                || leadership.getState().getCatalogVersion() != state.getCatalogVersion();
    List<Work> works = planEntryRepairs(state, fences);
    LOGGER.warn("Repairing the reverse indexes that partitionIds={} have lost", fences.keySet());
    return Parallel.forEach(works, 1, work -> runWork(work, isInvalid))
        .then(
            _ ->
                isInvalid.getAsBoolean()
                    ? Promise.of(false)
                    : broadcast
                        .recordRepairs(fences)
                        .map(
                            _ -> {
                              LOGGER.warn("Repaired partitionIds={}", fences.keySet());
                              return true;
                            }));
  }

  /** A failure would recur, and would block cascades and DDL for good, so it is only logged. */
  private Promise<Unit> runWork(Work work, BooleanSupplier isInvalid) {
    var coordinator = new WorkCoordinator(gateway, leadership, work, new BitSet(), isInvalid);
    return coordinator
        .runWork()
        .map(
            done -> {
              JobError error = coordinator.getError();
              if (error != null && !isInvalid.getAsBoolean()) {
                LOGGER.error("The repair work={} has failed: {}", work, error.formatText());
              }
              return done;
            });
  }

  private static List<Work> planEntryRepairs(
      MetadataState state, NavigableMap<Integer, Fence> fences) {
    var works = new ArrayList<Work>();
    for (Table table : state.image().catalog().tables()) {
      List<Integer> indexIds =
          table.indexes().stream()
              .filter(index -> index.kind() == Index.Kind.REVERSE)
              .map(Index::id)
              .filter(id -> fences.values().stream().anyMatch(fence -> fence.isAwaitingRepair(id)))
              .toList();
      if (!indexIds.isEmpty()) {
        works.add(new Work.RepairEntries(table.id(), indexIds));
      }
    }
    return works;
  }
}
