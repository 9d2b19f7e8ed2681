package io.kindb.replication.store;

import io.kindb.replication.raft.StoreTrust;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the stamp of a complete store periodically, so that a copy of a running node's directory
 * is recognized even if the node has not restarted between the copy and the restore. Also syncs the
 * {@link WalEndMarker}.
 */
public final class StampRenewer {
  private static final Logger LOGGER = LoggerFactory.getLogger(StampRenewer.class);
  private static final long INTERVAL_MILLIS = 10_000;
  private static final long MARKER_SYNC_INTERVAL_MILLIS = 1_000;

  private final EventLoop loop;
  private final StoreIdentity identity;

  public StampRenewer(EventLoop loop, StoreIdentity identity) {
    this.loop = loop;
    this.identity = identity;
  }

  /** {@code awaitCatchUp} is called for a restored store, which is complete once that succeeds. */
  public void start(Supplier<Promise<?>> awaitCatchUp) {
    scheduleMarkerSync();
    if (identity.getFileTrust() == StoreTrust.PROVEN) {
      scheduleRenewal();
      return;
    }
    awaitCatchUp
        .get()
        .then(_ -> replaceStamp())
        .onValue(
            _ -> {
              LOGGER.info("every replica of the restored store has caught up");
              scheduleRenewal();
            });
  }

  private void scheduleMarkerSync() {
    WalEndMarker marker = identity.getEndMarker();
    loop.sleep(MARKER_SYNC_INTERVAL_MILLIS)
        .then(_ -> marker.isSynced() ? Promise.done() : loop.executeBlocking(marker::syncPosition))
        .onValue(_ -> scheduleMarkerSync());
  }

  private void scheduleRenewal() {
    loop.schedule(INTERVAL_MILLIS, () -> replaceStamp().onValue(_ -> scheduleRenewal()));
  }

  private Promise<Unit> replaceStamp() {
    return loop.executeBlocking(identity::replaceStamp);
  }
}
