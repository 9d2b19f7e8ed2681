package io.kindb.integrity.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.txn.Gateway;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
                describeCascades(
                    gateway,
                    pages.stream()
                        .flatMap(
                            page -> ((PartitionResponse.Tombstones) page).tombstones().stream())
                        .toList()));
  }

  /** A failure at any depth is shown at the roots of its cascade. */
  private static List<RunningCascade> describeCascades(
      Gateway gateway, List<PartitionResponse.TombstoneStatus> statuses) {
    var failuresByCascadeId = new HashMap<TransactionId, String>();
    for (PartitionResponse.TombstoneStatus status : statuses) {
      if (status.failure() != null) {
        failuresByCascadeId.putIfAbsent(status.tombstone().cascadeId(), status.failure());
      }
    }
    return statuses.stream()
        .filter(status -> status.tombstone().depth() == 0)
        .flatMap(
            status ->
                describeCascade(
                    gateway, status, failuresByCascadeId.get(status.tombstone().cascadeId()))
                    .stream())
        .toList();
  }

  /** Returns nothing if the root's table is gone, which shows that the cascade has completed. */
  private static Optional<RunningCascade> describeCascade(
      Gateway gateway, PartitionResponse.TombstoneStatus status, @Nullable String failure) {
    Tombstone tombstone = status.tombstone();
    Schema schema = gateway.cluster().getSchemas().findCascadeSchema(tombstone.catalogVersion());
    if (schema == null) {
      gateway.cluster().requestRefresh();
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "this node does not hold catalog version " + tombstone.catalogVersion());
    }
    TableSchema root = schema.findTable(Keys.getRelationId(tombstone.rowKey()));
    if (root == null) {
      return Optional.empty();
    }
    Table table = root.getTable();
    List<Object> keyValues = tombstone.decodePrimaryKey(table);
    long ageMillis = tombstone.computeAgeMillis(gateway.clock().nextTimestamp());
    return Optional.of(
        new RunningCascade(
            table, keyValues, tombstone.catalogVersion(), ageMillis, status.rowCount(), failure));
  }
}
