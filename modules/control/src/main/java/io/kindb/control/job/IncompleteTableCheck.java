package io.kindb.control.job;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogVersions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.control.plan.RolloutStep;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Refuses a new column in a table that a partition has marked as incomplete. A column's id is its
 * position, so it would decode the values of a column that an abandoned catalog version has added.
 */
record IncompleteTableCheck(Gateway gateway) {
  /**
   * Fails with SQLSTATE 55000. Only a cluster that has started a generation has abandoned versions.
   */
  Promise<Unit> checkSteps(Catalog base, List<RolloutStep> steps) {
    List<Table> tables =
        CatalogVersions.getGeneration(base.version()) == 0
            ? List.of()
            : listExtendedTables(base, steps);
    if (tables.isEmpty()) {
      return Promise.done();
    }
    return Parallel.forEach(
        IntStream.rangeClosed(1, gateway.getLatestSchema().getPartitionCount()).boxed().toList(),
        PartitionBroadcast.FENCE_CONCURRENCY,
        partitionId ->
            gateway
                .router()
                .sendOrRefuse(partitionId, new PartitionRequest.AdvanceFence(Fence.INITIAL, 0))
                .map(status -> checkFence(status.fence(), tables)));
  }

  private static List<Table> listExtendedTables(Catalog base, List<RolloutStep> steps) {
    Map<Integer, Integer> columnCountsByTableId =
        steps.stream()
            .flatMap(step -> step.delta().tables().stream())
            .collect(Collectors.toMap(Table::id, table -> table.columns().size(), Math::max));
    return base.tables().stream()
        .filter(table -> columnCountsByTableId.getOrDefault(table.id(), 0) > table.columns().size())
        .toList();
  }

  private static Unit checkFence(Fence fence, List<Table> tables) {
    for (Table table : tables) {
      if (fence.incompleteIds().stream().anyMatch(range -> range.containsId(table.id()))) {
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot add a column to table \"%s\", which may be incomplete, because a schema change was lost"
                    .formatted(table.name()))
            .withField(
                SqlException.Field.HINT,
                "Restore the table from a backup, or copy its rows to a new one.");
      }
    }
    return Unit.VALUE;
  }
}
