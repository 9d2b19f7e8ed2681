package io.kindb.control.leader;

import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.metadata.Leadership;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the revisions that the metadata log has lost from a node that still has them. Otherwise
 * the group would issue their catalog versions and table ids again, with other content (I12).
 */
final class ImageAdopter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImageAdopter.class);
  private static final long FETCH_TIMEOUT_MILLIS = 5_000;

  private final Messenger messenger;
  private final Leadership leadership;
  private Promise<Unit> attempt = Promise.done();

  ImageAdopter(Messenger messenger, Leadership leadership) {
    this.messenger = messenger;
    this.leadership = leadership;
  }

  /** Adopts the image of {@code nodeId} if it is ahead. Its next watch repeats a failed attempt. */
  Promise<Unit> adoptNewerImage(int nodeId, MetadataRequest.Watch watch) {
    if (!isAhead(watch)) {
      return Promise.done();
    }
    if (attempt.isDone()) {
      // Nodes are also ahead of a leader that has been deposed.
      attempt =
          leadership.confirm().then(_ -> isAhead(watch) ? adoptImage(nodeId) : Promise.done());
    }
    return attempt;
  }

  private boolean isAhead(MetadataRequest.Watch watch) {
    return leadership.getState().canAdoptImage(watch.revision(), watch.catalogVersion());
  }

  private Promise<Unit> adoptImage(int nodeId) {
    return messenger
        .call(ImageUpdate.FETCH_SERVICE, nodeId, 0, new ImageUpdate.Fetch(0), FETCH_TIMEOUT_MILLIS)
        .then(
            update -> {
              ClusterImage image = ((ImageUpdate.Snapshot) update).image();
              LOGGER.warn(
                  "The metadata log has lost changes; continuing from revision={} and catalogVersion={} of node {}",
                  image.revision(),
                  image.catalog().version(),
                  nodeId);
              return leadership.propose(new MetadataCommand.AdoptImage(image));
            });
  }
}
