package io.kindb.control.metadata;

import io.kindb.catalog.Catalog;
import io.kindb.control.metadata.CatalogSegments.Segment;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Promise;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The catalog versions of the commands that a {@link MetadataLog} has dropped below a hold. They
 * are all that a replication slot needs, and grow only with the number of changed tables, while a
 * command also has the versions of its rollback. Only the newest are in memory, and the others in
 * {@link CatalogSegments}.
 */
final class CatalogHistory {
  record Revision(
      long timestamp, long version, boolean isTransitional, CatalogDelta delta, int sizeBytes) {
    Catalog applyTo(Catalog previous) {
      return delta.applyTo(previous).withVersion(version).withTransitional(isTransitional);
    }
  }

  /** Consecutive versions. */
  record Revisions(Catalog firstCatalog, List<Revision> list) {
    /** Returns the first catalog of at least {@code version}, which must exist. */
    Catalog computeCatalog(long version) {
      Catalog catalog = firstCatalog;
      for (int index = 0; catalog.version() < version; index++) {
        catalog = list.get(index).applyTo(catalog);
      }
      return catalog;
    }
  }

  /** {@code endTimestamp} is that of the last dropped command. */
  record Image(List<Segment> segments, Revisions revisions, long endTimestamp) {}

  private static final long MIN_SEGMENT_BYTES = 1 << 20;

  private static final Codec<CatalogDelta> DELTA_CODEC = RecordCodec.create(CatalogDelta.class);

  private final CatalogSegments store;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Revision> revisions = new ArrayList<>();
  private Catalog firstCatalog;
  private Catalog lastCatalog;
  private long endTimestamp;
  private long sizeBytes;

  /** Starts with the live versions of {@code state}. */
  CatalogHistory(CatalogSegments store, MetadataState state) {
    this.store = store;
    Catalog previous = state.image().previousCatalog();
    firstCatalog = previous != null ? previous : state.image().catalog();
    lastCatalog = firstCatalog;
    addState(0, state);
  }

  /** {@code state} is the one at the end of {@code image}. */
  CatalogHistory(CatalogSegments store, Image image, MetadataState state) {
    this.store = store;
    segments.addAll(image.segments);
    firstCatalog = image.revisions.firstCatalog;
    lastCatalog = state.image().catalog();
    endTimestamp = image.endTimestamp;
    revisions.addAll(image.revisions.list);
    sizeBytes = revisions.stream().mapToLong(Revision::sizeBytes).sum();
  }

  Image createImage() {
    return new Image(List.copyOf(segments), copyRevisions(), endTimestamp);
  }

  long getEndTimestamp() {
    return endTimestamp;
  }

  long sumStoredBytes() {
    return segments.stream().mapToLong(Segment::sizeBytes).sum();
  }

  /** Yields the first catalog of at least {@code version}. Returns null if there is none. */
  @Nullable Promise<Catalog> readCatalog(long version) {
    if (version > lastCatalog.version()) {
      return null;
    }
    return segments.stream()
        .filter(segment -> segment.lastVersion() >= version)
        .findFirst()
        .map(store::readSegment)
        .orElseGet(() -> Promise.of(copyRevisions()))
        .map(found -> found.computeCatalog(version));
  }

  /** {@code state} is the result of the command at {@code timestamp}. */
  void addState(long timestamp, MetadataState state) {
    endTimestamp = timestamp;
    Catalog catalog = state.image().catalog();
    if (catalog.version() == lastCatalog.version()) {
      return;
    }
    int formatVersion = state.image().topology().clusterVersion();
    // A segment repeats the whole catalog, so that is at most about half of it.
    if (sizeBytes
        > Math.max(
            MIN_SEGMENT_BYTES, segments.isEmpty() ? 0 : segments.getLast().sizeBytes() / 2)) {
      segments.add(store.writeSegment(copyRevisions(), timestamp, formatVersion));
      firstCatalog = lastCatalog;
      revisions.clear();
      sizeBytes = 0;
    }
    CatalogDelta delta = CatalogDelta.compute(lastCatalog, catalog);
    var writer = new ByteWriter();
    // Every replica must count the same size, whatever its release.
    writer.writeFormatVersion(formatVersion);
    DELTA_CODEC.write(writer, delta);
    revisions.add(
        new Revision(
            timestamp, catalog.version(), catalog.transitional(), delta, writer.getSize()));
    sizeBytes += writer.getSize();
    lastCatalog = catalog;
  }

  /** Drops the versions that precede the two which were live at {@code timestamp}. */
  void trimRevisions(long timestamp) {
    while (!segments.isEmpty() && segments.getFirst().nextTimestamp() <= timestamp) {
      store.deleteSegment(segments.removeFirst());
    }
    int count = 0;
    while (count + 1 < revisions.size() && revisions.get(count + 1).timestamp <= timestamp) {
      Revision revision = revisions.get(count++);
      firstCatalog = revision.applyTo(firstCatalog);
      sizeBytes -= revision.sizeBytes;
    }
    revisions.subList(0, count).clear();
  }

  void deleteSegments() {
    segments.forEach(store::deleteSegment);
    segments.clear();
  }

  private Revisions copyRevisions() {
    return new Revisions(firstCatalog, List.copyOf(revisions));
  }
}
