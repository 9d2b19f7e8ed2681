package io.kindb.control.job;

import io.kindb.control.metadata.Leadership;
import io.kindb.control.metadata.MetadataState;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;

/** Closes the catalog versions that the metadata log and every partition have lost. */
public final class LostVersionCloser {
  /** Exceeds the number of versions that a log can lose, also those of a node that is down. */
  private static final long VERSION_GAP = 1 << 20;

  private final Leadership leadership;
  private final PartitionBroadcast broadcast;

  public LostVersionCloser(Gateway gateway, Leadership leadership) {
    this.leadership = leadership;
    broadcast = new PartitionBroadcast(leadership, gateway.router());
  }

  /**
   * Yields the version that all partitions now require. Yields 0, without any change, if {@code
   * nodeVersion} cannot be skipped or a partition has a later version than the log.
   */
  public Promise<Long> closeLostVersions(long nodeVersion) {
    if (!leadership.getState().canSkipCatalogVersion(nodeVersion)) {
      return Promise.of(0L);
    }
    return broadcast
        .fetchMaxInstalledVersion()
        .then(installedVersion -> closeVersions(nodeVersion, installedVersion));
  }

  private Promise<Long> closeVersions(long nodeVersion, long installedVersion) {
    MetadataState state = leadership.getState();
    long logVersion = state.getCatalogVersion();
    // A successor computes the same number, and so completes an interrupted attempt.
    long nextVersion = (nodeVersion / VERSION_GAP + 2) * VERSION_GAP;
    if (installedVersion != nextVersion
        && (installedVersion > logVersion || !state.canSkipCatalogVersion(nodeVersion))) {
      return Promise.of(0L);
    }
    // No later version has the rules of the predecessor, so a running job must drain it first.
    Promise<Unit> drain =
        state.job() == null ? Promise.done() : broadcast.rollOutVersion(logVersion);
    return drain.then(_ -> broadcast.closeVersionsBelow(nextVersion)).map(_ -> nextVersion);
  }
}
