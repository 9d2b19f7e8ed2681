package io.kindb.control.leader;

import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.job.LostVersionCloser;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the revisions that the metadata log has lost from a node that still has them. Otherwise
 * the group would issue their catalog versions and table ids again, with other content (I12). If
 * the partitions have lost those versions too, they are skipped, and the log's definitions remain.
 */
final class ImageAdopter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImageAdopter.class);
  private static final long FETCH_TIMEOUT_MILLIS = 5_000;

  private final EventLoop loop;
  private final MetadataLeadership leadership;
  private final LostVersionCloser versionCloser;
  private Promise<Unit> attempt = Promise.done();

  ImageAdopter(EventLoop loop, MetadataLeadership leadership, LostVersionCloser versionCloser) {
    this.leadership = leadership;
    this.loop = loop;
    this.versionCloser = versionCloser;
  }

  /** Returns whether the sender of {@code watch} has revisions that must be recovered first. */
  boolean isAhead(MetadataRequest.Watch watch) {
    return canAdoptImage(watch)
        || leadership.getState().canSkipCatalogVersion(watch.catalogVersion());
  }

  boolean isAdopting() {
    return !attempt.isDone();
  }

  /** Starts adopting the image of {@code nodeId}. Its next watch repeats a failed attempt. */
  void startAdoption(int nodeId, MetadataRequest.Watch watch) {
    if (attempt.isDone()) {
      // Nodes are also ahead of a leader that has been deposed.
      attempt =
          leadership
              .confirm()
              .then(_ -> versionCloser.selectUndoGeneration(watch.catalogVersion()))
              .then(
                  generation ->
                      generation != 0 || canAdoptImage(watch)
                          ? adoptImage(nodeId, generation)
                          : Promise.done())
              .reportDefect(loop, "the adoption of a node's image");
    }
  }

  private boolean canAdoptImage(MetadataRequest.Watch watch) {
    return leadership.getState().canAdoptImage(watch.revision(), watch.catalogVersion());
  }

  private Promise<Unit> adoptImage(int nodeId, long generation) {
    return loop.getMessenger()
        .call(ImageUpdate.FETCH_SERVICE, nodeId, 0, new ImageUpdate.Fetch(0), FETCH_TIMEOUT_MILLIS)
        .then(
            update -> {
              ClusterImage image = ((ImageUpdate.Snapshot) update).image();
              LOGGER.warn(
                  "The metadata log has lost changes up to revision={} and catalogVersion={} of node {}. {}",
                  image.revision(),
                  image.catalog().version(),
                  nodeId,
                  generation == 0
                      ? "They are recovered from that node"
                      : "The schema changes among them are undone, because no partition has them");
              return leadership.propose(new MetadataCommand.AdoptImage(image, generation));
            });
  }
}
