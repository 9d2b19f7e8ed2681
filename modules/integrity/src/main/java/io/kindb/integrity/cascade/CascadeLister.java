package io.kindb.integrity.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.runtime.Promise;
import io.kindb.txn.Gateway;
import java.util.List;
import java.util.stream.IntStream;

/** Lists the cluster's running cascades. It asks every partition, so that none can be missed. */
public final class CascadeLister {
  private CascadeLister() {}

  public static Promise<List<RunningCascade>> listCascades(Gateway gateway) {
    Schema schema = requireNonNull(gateway.cluster().getSchemas().findLatestSchema());
    var request = new PartitionRequest.ListTombstones();
    List<Promise<PartitionResponse>> responses =
        IntStream.rangeClosed(1, schema.getPartitionCount())
            .mapToObj(partitionId -> gateway.router().sendOrRefuse(partitionId, request))
            .toList();
    return Promise.all(responses)
        .map(
            pages ->
                pages.stream()
                    .flatMap(page -> ((PartitionResponse.Tombstones) page).tombstones().stream())
                    .map(status -> describeCascade(gateway, status))
                    .toList());
  }

  private static RunningCascade describeCascade(
      Gateway gateway, PartitionResponse.TombstoneStatus status) {
    Tombstone tombstone = status.tombstone();
    Schema schema = gateway.cluster().getSchemas().findSchema(tombstone.catalogVersion());
    if (schema == null) {
      gateway.cluster().requestRefresh();
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "this node does not hold catalog version " + tombstone.catalogVersion());
    }
    Table table = schema.getTable(Keys.getRelationId(tombstone.rowKey())).getTable();
    List<Object> keyValues = tombstone.decodePrimaryKey(table);
    long ageMillis = tombstone.computeAgeMillis(gateway.clock().nextTimestamp());
    return new RunningCascade(
        table, keyValues, tombstone.catalogVersion(), ageMillis, status.rowCount());
  }
}
