package io.kindb.control.metadata;

import io.kindb.catalog.Catalog;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog versions of the commands that a {@link MetadataLog} has dropped below a hold. They
 * are all that a replication slot needs, and grow only with the number of changed tables, while
 * each command of a block repeats the block's whole rollback.
 */
final class CatalogHistory {
  record Revision(
      long timestamp, long version, boolean isTransitional, CatalogDelta delta, int sizeBytes) {
    Catalog applyTo(Catalog previous) {
      return delta.applyTo(previous).withVersion(version).withTransitional(isTransitional);
    }
  }

  /** {@code endTimestamp} is that of the last dropped command. */
  record Image(Catalog firstCatalog, List<Revision> revisions, long endTimestamp) {}

  private static final Codec<CatalogDelta> DELTA_CODEC = RecordCodec.create(CatalogDelta.class);

  private final List<Revision> revisions = new ArrayList<>();
  private Catalog firstCatalog;
  private Catalog lastCatalog;
  private long endTimestamp;
  private long sizeBytes;

  /** Starts with the live versions of {@code state}. */
  CatalogHistory(MetadataState state) {
    Catalog previous = state.image().previousCatalog();
    firstCatalog = previous != null ? previous : state.image().catalog();
    lastCatalog = firstCatalog;
    addState(0, state);
  }

  /** {@code state} is the one at the end of {@code image}. */
  CatalogHistory(Image image, MetadataState state) {
    firstCatalog = image.firstCatalog;
    lastCatalog = state.image().catalog();
    endTimestamp = image.endTimestamp;
    revisions.addAll(image.revisions);
    sizeBytes = revisions.stream().mapToLong(Revision::sizeBytes).sum();
  }

  Image createImage() {
    return new Image(firstCatalog, List.copyOf(revisions), endTimestamp);
  }

  long getEndTimestamp() {
    return endTimestamp;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the first catalog of at least {@code version}, or null. */
  @Nullable Catalog findCatalog(long version) {
    if (version > lastCatalog.version()) {
      return null;
    }
    Catalog catalog = firstCatalog;
    for (int index = 0; catalog.version() < version; index++) {
      catalog = revisions.get(index).applyTo(catalog);
    }
    return catalog;
  }

  /** {@code state} is the result of the command at {@code timestamp}. */
  void addState(long timestamp, MetadataState state) {
    endTimestamp = timestamp;
    Catalog catalog = state.image().catalog();
    if (catalog.version() == lastCatalog.version()) {
      return;
    }
    CatalogDelta delta = CatalogDelta.compute(lastCatalog, catalog);
    var writer = new ByteWriter();
    // Every replica must count the same size, whatever its release.
    writer.writeFormatVersion(state.image().topology().clusterVersion());
    DELTA_CODEC.write(writer, delta);
    revisions.add(
        new Revision(
            timestamp, catalog.version(), catalog.transitional(), delta, writer.getSize()));
    sizeBytes += writer.getSize();
    lastCatalog = catalog;
  }

  /** Drops the versions that precede the two which were live at {@code timestamp}. */
  void trimRevisions(long timestamp) {
    int count = 0;
    while (count + 1 < revisions.size() && revisions.get(count + 1).timestamp <= timestamp) {
      Revision revision = revisions.get(count++);
      firstCatalog = revision.applyTo(firstCatalog);
      sizeBytes -= revision.sizeBytes;
    }
    revisions.subList(0, count).clear();
  }
}
