package io.kindb.control.stream;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.metadata.LogHoldUpdate;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.Optional;
import java.util.Set;

/** A slot's holds on the change logs of all partitions and of the metadata group. */
record SlotHold(Gateway gateway, MetadataClient metadata, long holderId) {
  /** Yields a timestamp from which all changes are held. */
  Promise<Long> acquire() {
    return updateGroups(
            LogHoldUpdate.Action.ACQUIRE,
            0,
            new PartitionRequest.AcquireLogHold(holderId, /* needsRows= */ true))
        .map(_ -> gateway.clock().nextTimestamp());
  }

  Promise<Unit> advance(long timestamp) {
    return updateGroups(
        LogHoldUpdate.Action.ADVANCE,
        timestamp,
        new PartitionRequest.AdvanceLogHold(holderId, timestamp));
  }

  Promise<Unit> release() {
    return updateGroups(
        LogHoldUpdate.Action.RELEASE, 0, new PartitionRequest.ReleaseLogHold(holderId));
  }

  private Promise<Unit> updateGroups(
      LogHoldUpdate.Action action, long timestamp, PartitionRequest<?> request) {
    return metadata
        .sendForStatement(
            new MetadataRequest.UpdateLogHold(new LogHoldUpdate(holderId, action, timestamp)),
            SqlState.SERIALIZATION_FAILURE)
        .then(
            _ ->
                Parallel.forEachPartition(
                    gateway.getLatestSchema().getPartitionCount(),
                    id -> gateway.router().sendOrRefuse(id, request)));
  }

  /**
   * Waits until {@code version} exists and the metadata group answers, or {@code cancellationCheck}
   * throws.
   */
  Promise<Schema> fetchSchema(long version, Runnable cancellationCheck) {
    SchemaRegistry schemas = gateway.cluster().getSchemas();
    return Promise.repeatUntilPresent(
        () -> {
          cancellationCheck.run();
          Schema schema = schemas.findSchema(version);
          if (schema != null) {
            return Promise.of(Optional.of(schema));
          }
          if (schemas.getLatestVersion() < version) {
            gateway.cluster().requestRefresh();
            return delayRetry();
          }
          return readCatalog(version)
              .map(
                  found ->
                      found.map(
                          catalog -> gateway.getLatestSchema().compileCatalog(catalog, Set.of())));
        });
  }

  /** Yields nothing, after a pause, if the metadata group is unavailable. */
  private Promise<Optional<Catalog>> readCatalog(long version) {
    return metadata
        .send(new MetadataRequest.GetCatalog(holderId, version))
        .handle(
            response ->
                response instanceof MetadataResponse.LoggedCatalog(Catalog catalog)
                    ? Promise.of(Optional.of(catalog))
                    : Promise.failed(createLostError()),
            this::delayIfUnreachable);
  }

  /** Yields nothing, after a pause, if the partition is unavailable. */
  Promise<Optional<PartitionResponse.Changes>> readChanges(
      int partitionId, long afterTimestamp, int maxBytes, int maxEntryBytes) {
    return gateway
        .router()
        .send(
            partitionId,
            new PartitionRequest.ReadChanges(holderId, afterTimestamp, maxBytes, maxEntryBytes))
        .handle(
            response ->
                response instanceof PartitionResponse.Changes changes
                    ? Promise.of(Optional.of(changes))
                    : Promise.failed(createLostError()),
            this::delayIfUnreachable);
  }

  /** Fails if a reachable group has released its hold. */
  Promise<Unit> checkHeld() {
    return Parallel.forEachPartition(
            gateway.getLatestSchema().getPartitionCount(),
            id -> readChanges(id, Long.MAX_VALUE, 1, 0))
        .then(_ -> readCatalog(/* version= */ 0))
        .map(_ -> Unit.VALUE);
  }

  private <T> Promise<Optional<T>> delayIfUnreachable(RuntimeException failure) {
    return failure instanceof UnreachableException ? delayRetry() : Promise.failed(failure);
  }

  private <T> Promise<Optional<T>> delayRetry() {
    return gateway.loop().sleep(50).map(_ -> Optional.empty());
  }

  static SqlException createLostError() {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot read from the logical replication slot, because it has been invalidated")
        .withField(
            SqlException.Field.DETAIL,
            "Its unconfirmed changes exceeded the size limit of a change log, or the cluster was restored from a backup.")
        .withField(SqlException.Field.HINT, "Drop the slot, and copy the tables again.");
  }

  static boolean isLost(RuntimeException failure) {
    return failure instanceof SqlException error
        && error.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
  }
}
