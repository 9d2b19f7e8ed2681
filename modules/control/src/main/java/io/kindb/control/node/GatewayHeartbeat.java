package io.kindb.control.node;

import io.kindb.control.image.ImageStore;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.function.Consumer;

/**
 * Keeps a gateway from being removed while its {@link ImageWatcher} looks for the metadata leader,
 * and lets it learn of a removal before its sessions continue. Runs on loop 0.
 */
final class GatewayHeartbeat {
  private static final long TICK_MILLIS = 500;
  private static final long CALL_TIMEOUT_MILLIS = 1_000;

  /** A shorter pause of the process cannot have caused a removal. */
  private static final long MIN_PAUSE_MILLIS = 4_000;

  /** The longest delay of clients after a pause, which they get without a metadata leader. */
  private static final long MAX_SUSPENSION_MILLIS = 3_000;

  private static final int MAX_PROBED_NODE_COUNT = 5;

  private final EventLoop loop;
  private final ImageStore store;
  private final ImageWatcher watcher;
  private final NodeDescriptor descriptor;
  private volatile long pauseDetectionMillis = Long.MAX_VALUE;
  private volatile long suspensionEndMillis = Long.MIN_VALUE;
  private long resumptionMillis = Long.MIN_VALUE;

  GatewayHeartbeat(
      EventLoop loop, ImageStore store, ImageWatcher watcher, NodeDescriptor descriptor) {
    this.loop = loop;
    this.store = store;
    this.watcher = watcher;
    this.descriptor = descriptor;
  }

  void start() {
    handleTick();
  }

  /** Returns whether the process was paused, and has no later image yet. Thread-safe. */
  boolean mayHaveMissedRemoval() {
    long nowMillis = loop.getMonotonicMillis();
    return nowMillis >= pauseDetectionMillis || nowMillis < suspensionEndMillis;
  }

  /** Yields whether any of a few storage nodes answers. */
  Promise<Boolean> reachesStorageNode() {
    var nodeIds = new ArrayList<>(store.getTopology().members().keySet());
    Collections.shuffle(nodeIds, loop.getRandom());
    var request = new ImageUpdate.Fetch(Long.MAX_VALUE);
    var result = new Promise<Boolean>();
    Promise.all(
            nodeIds.stream()
                .limit(MAX_PROBED_NODE_COUNT)
                .map(
                    nodeId ->
                        loop.getMessenger()
                            .call(
                                ImageUpdate.FETCH_SERVICE, nodeId, 0, request, CALL_TIMEOUT_MILLIS)
                            .handle(
                                _ -> {
                                  result.complete(true);
                                  return Promise.done();
                                },
                                _ -> Promise.done()))
                .toList())
        .onValue(_ -> result.complete(false));
    return result;
  }

  /** Asks for the removal of the gateway. Completes when that is committed, or after a timeout. */
  Promise<Unit> leaveCluster() {
    var result = new Promise<Unit>();
    callVoters(
        new MetadataRequest.RemoveGateway(descriptor),
        response -> {
          if (response instanceof MetadataResponse.Done) {
            result.complete(Unit.VALUE);
          }
        });
    loop.sleep(CALL_TIMEOUT_MILLIS).forwardTo(result);
    return result;
  }

  private void handleTick() {
    loop.schedule(TICK_MILLIS, this::handleTick);
    long nowMillis = loop.getMonotonicMillis();
    if (nowMillis >= pauseDetectionMillis) {
      resumptionMillis = nowMillis;
      suspensionEndMillis = nowMillis + MAX_SUSPENSION_MILLIS;
    }
    pauseDetectionMillis = nowMillis + MIN_PAUSE_MILLIS;
    if (!watcher.isImageFresh(nowMillis) || nowMillis < suspensionEndMillis) {
      callVoters(
          watcher.createWatch(descriptor, /* replication= */ null, /* awaitChange= */ false),
          response -> {
            if (response instanceof MetadataResponse.Update(ImageUpdate update)) {
              store.applyUpdate(update);
              if (nowMillis >= resumptionMillis) {
                suspensionEndMillis = Long.MIN_VALUE;
              }
            }
          });
    }
  }

  /** Asks all at once, since the timeouts of silent voters would add up to that of a removal. */
  private void callVoters(MetadataRequest request, Consumer<MetadataResponse> responseHandler) {
    for (int nodeId : store.getTopology().listMetadataNodeIds()) {
      loop.getMessenger()
          .call(MetadataRequest.SERVICE, nodeId, 0, request, CALL_TIMEOUT_MILLIS)
          .onComplete(
              (response, _) -> {
                if (response != null) {
                  responseHandler.accept(response);
                }
              });
    }
  }
}
