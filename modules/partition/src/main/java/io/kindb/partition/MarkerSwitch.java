package io.kindb.partition;

import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Promise;

/** Answers {@link PartitionRequest.MarkChanges}. */
record MarkerSwitch(Leadership leadership, CatalogFence fence) {
  /** A cascade step's transaction may still be prepared after its version has drained. */
  Promise<PartitionResponse> switchMarkers(PartitionRequest.MarkChanges request) {
    return RelationDropper.awaitWriters(leadership, request.tableId())
        .then(
            _ -> {
              PartitionResponse refusal =
                  leadership.isActive()
                      ? fence.findRefusal(request.tag())
                      : leadership.createNotLeader();
              return refusal != null
                  ? Promise.of(refusal)
                  : leadership.replicateEffect(
                      new Effect.MarkChanges(request.tableId(), request.markerRelationId()));
            });
  }
}
