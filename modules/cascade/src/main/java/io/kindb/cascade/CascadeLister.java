package io.kindb.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.CascadeProgress;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Lists the cluster's running cascades. It asks every partition, so that none can be missed. */
public final class CascadeLister {
  private CascadeLister() {}

  public static Promise<List<RunningCascade>> listCascades(Gateway gateway) {
    Schema schema = requireNonNull(gateway.cluster().getSchemas().findLatestSchema());
    var request = new PartitionRequest.ListTombstones();
    List<Promise<PartitionResponse.Tombstones>> responses =
        IntStream.rangeClosed(1, schema.getPartitionCount())
            .mapToObj(
                partitionId ->
                    gateway
                        .router()
                        .sendBatchedOrRefuse(partitionId, request, /* monitorsLeader= */ false))
            .toList();
    return Promise.all(responses).map(pages -> describeCascades(gateway, pages));
  }

  /** A failure is shown at all roots of its cascade, and the rows below them at the first. */
  private static List<RunningCascade> describeCascades(
      Gateway gateway, List<PartitionResponse.Tombstones> pages) {
    var progressByCascadeId = new HashMap<TransactionId, CascadeProgress>();
    for (PartitionResponse.Tombstones page : pages) {
      for (CascadeProgress progress : page.progress()) {
        progressByCascadeId.merge(progress.cascadeId(), progress, CascadeProgress::merge);
      }
    }
    var cascades = new ArrayList<RunningCascade>();
    for (PartitionResponse.Tombstones page : pages) {
      for (PartitionResponse.TombstoneStatus root : page.roots()) {
        TransactionId id = root.tombstone().cascadeId();
        CascadeProgress progress = requireNonNull(progressByCascadeId.get(id));
        describeCascade(gateway, root, progress).ifPresent(cascades::add);
        progressByCascadeId.put(id, new CascadeProgress(id, 0, progress.failure()));
      }
    }
    return cascades;
  }

  /** Returns nothing if the root's table is gone, which shows that the cascade has completed. */
  private static Optional<RunningCascade> describeCascade(
      Gateway gateway, PartitionResponse.TombstoneStatus status, CascadeProgress progress) {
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

    return Optional.of(
        new RunningCascade(
            table,
            keyValues,
            tombstone.catalogVersion(),
            status.ageMillis(),
            status.rowCount() + progress.rowCount(),
            progress.failure()));
  }
}
