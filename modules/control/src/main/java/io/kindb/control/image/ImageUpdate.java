package io.kindb.control.image;

import io.kindb.runtime.Service;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;

/** Brings a node's image up to date. Applying updates late, twice or out of order is harmless. */
public sealed interface ImageUpdate {
  /** Asks any node for what it has beyond a revision. */
  Service<Fetch, ImageUpdate> FETCH_SERVICE =
      new Service<>(41, RecordCodec.create(Fetch.class), RecordCodec.create(ImageUpdate.class));

  /** {@code revision} is the sender's. */
  record Fetch(long revision) {}

  /** The consecutive deltas that follow {@code baseRevision}; possibly none. */
  @Tag(1)
  record Deltas(long baseRevision, List<ImageDelta> deltas) implements ImageUpdate {}

  /** The whole image, for a node that is further behind than the sender's history reaches. */
  @Tag(2)
  record Snapshot(ClusterImage image) implements ImageUpdate {}
}
