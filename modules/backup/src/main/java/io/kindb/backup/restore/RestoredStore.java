package io.kindb.backup.restore;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.catalog.Keys;
import io.kindb.control.AdminRequest;
import io.kindb.control.image.RecordFile;
import io.kindb.replication.Replica;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.LoopCalls;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.Storage;
import org.jspecify.annotations.Nullable;

/**
 * A node's storage, from the first load of a restore until the node joins a cluster. Owned by loop
 * 0.
 *
 * <p>Invariant: a durable marker names the cluster of any loaded data. That cluster is formed only
 * after all its loads are durable, and a node that joins another one deletes the data first. So a
 * restore that fails leaves nodes that have no cluster.
 */
public final class RestoredStore {
  record Marker(long attemptTimestamp, long clusterId) {}

  /** {@code StaleEntryStore} has the next higher id. */
  private static final int STATE_RELATION_ID = -5;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Storage storage;
  private final RecordFile<Marker> markerFile;
  private @Nullable Marker marker;
  private @Nullable ReplicaLoad load;
  private Promise<Unit> loadEnded = Promise.done();
  private boolean hasJoined;

  /** Blocks on the disk. */
  public RestoredStore(NodeRuntime runtime, Storage storage) {
    this.runtime = runtime;
    this.storage = storage;
    loop = runtime.getEventLoop(0);
    markerFile = new RecordFile<>(runtime, "control/restore", Marker.class);
    marker = markerFile.readValue();
    hasJoined = ReplicationNode.isStoreUsed(runtime.getDisk());
  }

  /** Blocks to read the state with which a restored group starts. Returns null for any other. */
  public static byte @Nullable [] findInitialState(Replica replica) {
    return replica.getStorage().get(createStateKey(replica.getGroupId()));
  }

  static byte[] createStateKey(int groupId) {
    return Keys.createRelationPrefix(groupId, STATE_RELATION_ID);
  }

  public Promise<BackupResponse> loadReplicas(Archive archive, BackupRequest.Load request) {
    if (hasJoined) {
      throw new BackupException("the node already belongs to a cluster");
    }
    if (marker != null && request.attemptTimestamp() <= marker.attemptTimestamp) {
      throw new BackupException("the node has restarted during the restore");
    }
    var newMarker = new Marker(request.attemptTimestamp(), request.clusterId());
    var newLoad = new ReplicaLoad(runtime, storage, archive, request);
    Promise<Unit> loaded =
        discardLoadedData()
            .then(_ -> loop.executeBlocking(() -> markerFile.writeValue(newMarker)))
            .then(_ -> newLoad.loadReplicas())
            .then(
                _ -> {
                  if (request.metadataState() != null) {
                    storage
                        .getSession(loop)
                        .put(createStateKey(Replica.METADATA_GROUP_ID), request.metadataState());
                  }
                  return flushStorage();
                });
    marker = newMarker;
    load = newLoad;
    loadEnded = loaded.recover(_ -> Promise.done());
    return loaded.map(_ -> new BackupResponse.Loaded());
  }

  /** Must complete before the node opens its replicas as a member of {@code clusterId}. */
  public Promise<Unit> joinCluster(long clusterId) {
    hasJoined = true;
    if (marker == null) {
      return Promise.done();
    }
    return (marker.clusterId == clusterId ? Promise.done() : discardLoadedData())
        .then(
            _ ->
                loop.executeBlocking(
                    () -> {
                      runtime.getDisk().deleteFile(markerFile.name());
                      return Unit.VALUE;
                    }));
  }

  private Promise<Unit> discardLoadedData() {
    if (marker == null) {
      return Promise.done();
    }
    if (load != null) {
      load.cancel();
    }
    return loadEnded
        .then(_ -> flushStorage())
        .then(
            _ -> {
              storage
                  .getSession(loop)
                  .deleteRange(
                      createStateKey(Replica.METADATA_GROUP_ID),
                      Storage.createGroupPrefix(AdminRequest.MAX_PARTITION_COUNT + 1));
              return flushStorage();
            });
  }

  private Promise<Unit> flushStorage() {
    return LoopCalls.callAll(
            runtime,
            loopIndex -> {
              storage.getSession(runtime.getEventLoop(loopIndex)).submit();
              return Promise.done();
            })
        .then(
            _ ->
                loop.executeBlocking(
                    () -> {
                      storage.flush();
                      return Unit.VALUE;
                    }));
  }
}
