package io.kindb.integrity.cascade;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.txn.CommitOutcome;
import io.kindb.txn.CommitRequest;
import io.kindb.txn.Gateway;
import java.util.List;

/** A SET NULL step that adds index entries in other partitions, and so needs a transaction. */
final class SetNullTransaction {
  private SetNullTransaction() {}

  /** Makes one attempt. Yields true if the row no longer holds the step's reference. */
  static Promise<Boolean> clearReference(
      Gateway gateway, TransactionId cascadeId, long catalogVersion, int partitionId, Step step) {
    Schema schema = gateway.cluster().getSchemas().findSchema(catalogVersion);
    if (schema == null) {
      gateway.cluster().requestRefresh();
      return Promise.of(false);
    }
    Edge edge = schema.findEdge(step.foreignKeyId());
    if (edge == null) {
      return Promise.of(false);
    }
    byte[] rowKey = Keys.createRowKey(partitionId, edge.getChild().getId(), step.primaryKey());
    var tag = new FenceTag(catalogVersion, true);
    return gateway
        .router()
        .send(partitionId, new PartitionRequest.GetRows(tag, ReadTime.LATEST, List.of(rowKey)))
        .then(
            response -> {
              if (!(response instanceof PartitionResponse.Rows rows)) {
                return Promise.of(false);
              }
              byte[] storedValue = rows.values().getFirst();
              Row row =
                  storedValue == null
                      ? null
                      : edge.getChild().getRowCodec().decodeRow(rowKey, storedValue);
              return row == null
                      || !edge.getReverseIndex().confirmReference(step.referenceId(), row)
                  ? Promise.of(true)
                  : commitUpdate(gateway, cascadeId, tag, edge, row);
            });
  }

  private static Promise<Boolean> commitUpdate(
      Gateway gateway, TransactionId cascadeId, FenceTag tag, Edge edge, Row row) {
    var request = new CommitRequest(tag);
    request.addCondition(
        new Condition.RowLive(
            row.key(), LockMode.EXCLUSIVE, row.version(), Condition.ANY, Condition.ANY));
    SetNullWrites.computeWrites(edge, row, Row.generateStamp(gateway.loop().getRandom()))
        .forEach(request::addWrite);
    return gateway
        .committer()
        .commit(request, cascadeId)
        .map(CommitOutcome.Committed.class::isInstance);
  }
}
