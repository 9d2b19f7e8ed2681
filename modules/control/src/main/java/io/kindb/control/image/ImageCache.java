package io.kindb.control.image;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The image on disk, with which a restarted node serves while the metadata group is down. It may
 * lag: the fences refuse an old catalog, and partitions redirect requests. Owned by loop 0.
 */
final class ImageCache {

  /** Limits the writes during a burst of changes. The first change is written at once. */
  private static final long WRITE_INTERVAL_MILLIS = 1_000;

  /** Addresses through which the node can join again after the rest of its store is discarded. */
  record PeerList(List<NodeAddress> addresses) {}

  private final EventLoop loop;
  private final RecordFile<ClusterImage> imageFile;
  private final RecordFile<PeerList> peerFile;
  private @Nullable PeerList writtenPeers;
  private @Nullable ClusterImage unwrittenImage;
  private Promise<Unit> lastWrite = Promise.done();
  private boolean writing;

  ImageCache(NodeRuntime runtime) {
    loop = runtime.getEventLoop(0);
    imageFile = new RecordFile<>(runtime, "control/image", ClusterImage.class);
    peerFile = new RecordFile<>(runtime, "control/peers", PeerList.class);
  }

  @Nullable ClusterImage readImage() {
    return imageFile.readCachedValue();
  }

  List<NodeAddress> readPeerAddresses() {
    PeerList peers = peerFile.readCachedValue();
    return peers == null ? List.of() : peers.addresses();
  }

  /** Writes {@code image} now. No other write may be in progress. */
  Promise<Unit> writeImage(ClusterImage image) {
    PeerList peers = new PeerList(image.topology().selectPeerAddresses());
    boolean peersChanged = !peers.equals(writtenPeers);
    writtenPeers = peers;
    return loop.executeBlocking(
        () -> {
          if (peersChanged) {
            peerFile.writeValue(peers);
          }
          return imageFile.writeValue(image);
        });
  }

  /** Writes {@code image} soon, unless a later one supersedes it first. */
  void scheduleWrite(ClusterImage image) {
    unwrittenImage = image;
    if (!writing) {
      writeNextImage();
    }
  }

  /** Completes when the last scheduled image is durable. Does not wait for the write interval. */
  Promise<Unit> flushImage() {
    ClusterImage image = unwrittenImage;
    unwrittenImage = null;
    if (image != null) {
      lastWrite = lastWrite.then(_ -> writeImage(image));
      // A failure stops the node. Otherwise every later flush would yield that failure.
      lastWrite.onValue(_ -> {});
    }
    return lastWrite;
  }

  private void writeNextImage() {
    writing = unwrittenImage != null;
    if (writing) {
      flushImage().onValue(_ -> loop.schedule(WRITE_INTERVAL_MILLIS, this::writeNextImage));
    }
  }
}
