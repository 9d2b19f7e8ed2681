package io.kindb.control.metadata;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.replication.Replica;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.storage.StorageSession;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The older parts of a {@link CatalogHistory}, under the storage keys of the metadata group. */
final class CatalogSegments {
  /**
   * @param nextTimestamp that of the revision which follows {@code lastVersion}
   */
  record Segment(long lastVersion, long nextTimestamp, int sizeBytes) {}

  private static final Codec<CatalogHistory.Revisions> CODEC =
      RecordCodec.create(CatalogHistory.Revisions.class);
  private static final byte[] KEY_PREFIX = Keys.createRelationPrefix(Replica.METADATA_GROUP_ID, 1);
  private static final int CHUNK_BYTES = 128 << 10;

  private final StorageSession storage;
  private final ClusterVersion clusterVersion;

  /** A reader asks for consecutive versions. */
  private @Nullable Segment cachedSegment;

  private CatalogHistory.@Nullable Revisions cachedRevisions;

  CatalogSegments(StorageSession storage, ClusterVersion clusterVersion) {
    this.storage = storage;
    this.clusterVersion = clusterVersion;
  }

  /** Every replica must store the same bytes, so {@code formatVersion} is that of the state. */
  Segment writeSegment(CatalogHistory.Revisions revisions, long nextTimestamp, int formatVersion) {
    var writer = new ByteWriter();
    writer.writeFormatVersion(formatVersion);
    CODEC.write(writer, revisions);
    var segment =
        new Segment(revisions.list().getLast().version(), nextTimestamp, writer.getSize());
    List<byte[]> keys = listKeys(segment);
    for (int index = 0; index < keys.size(); index++) {
      int end = Math.min(segment.sizeBytes, (index + 1) * CHUNK_BYTES);
      storage.put(
          keys.get(index), Arrays.copyOfRange(writer.getBuffer(), index * CHUNK_BYTES, end));
    }
    return segment;
  }

  void deleteSegment(Segment segment) {
    listKeys(segment).forEach(storage::delete);
    cachedSegment = null;
    cachedRevisions = null;
  }

  /** Fails with {@link UnreachableException} if the segment is deleted during the read. */
  Promise<CatalogHistory.Revisions> readSegment(Segment segment) {
    if (segment.equals(cachedSegment)) {
      return Promise.of(requireNonNull(cachedRevisions));
    }
    return storage
        .readWithoutBlocking(reader -> listKeys(segment).stream().map(reader::get).toList())
        .map(
            chunks -> {
              var writer = new ByteWriter(segment.sizeBytes);
              for (byte[] chunk : chunks) {
                if (chunk == null) {
                  throw new UnreachableException("the storage no longer has " + segment);
                }
                writer.writeRaw(chunk);
              }
              cachedRevisions =
                  clusterVersion.decode(CODEC, writer.toByteArray(), "the catalog history");
              cachedSegment = segment;
              return cachedRevisions;
            });
  }

  private static List<byte[]> listKeys(Segment segment) {
    return IntStream.range(0, Math.ceilDiv(segment.sizeBytes, CHUNK_BYTES))
        .mapToObj(
            index -> {
              var writer = new ByteWriter();
              writer.writeRaw(KEY_PREFIX);
              writer.writeLong(segment.lastVersion);
              writer.writeInt(index);
              return writer.toByteArray();
            })
        .toList();
  }
}
