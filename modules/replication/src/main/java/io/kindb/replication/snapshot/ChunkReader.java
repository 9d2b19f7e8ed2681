package io.kindb.replication.snapshot;

import io.kindb.storage.GroupExporter;
import io.kindb.storage.StorageSnapshot;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group as {@link SnapshotChunks}: as files if that is allowed and the group is large,
 * and otherwise as pairs. The methods block, and one thread at a time calls them.
 */
final class ChunkReader {
  private final StorageSnapshot snapshot;
  private final int groupId;
  private final int chunkBytes;
  private final BooleanSupplier allowsFiles;
  private final GroupRange range;
  private @Nullable GroupExporter exporter;
  private byte @Nullable [] nextKey;
  private boolean isStarted;

  /** Takes ownership of {@code snapshot}. */
  ChunkReader(StorageSnapshot snapshot, int groupId, int chunkBytes, BooleanSupplier allowsFiles) {
    this.snapshot = snapshot;
    this.groupId = groupId;
    this.chunkBytes = chunkBytes;
    this.allowsFiles = allowsFiles;
    range = GroupRange.of(groupId);
    nextKey = range.startKey();
  }

  /** Returns the next few chunks, or none after the last. */
  List<byte[]> readChunks() {
    if (!isStarted && allowsFiles.getAsBoolean()) {
      exporter = snapshot.openExporter(groupId);
    }
    isStarted = true;
    if (exporter != null) {
      return exporter.exportParts(chunkBytes).stream().map(SnapshotChunks::encodeFilePart).toList();
    }
    if (nextKey == null) {
      return List.of();
    }
    SnapshotChunks.Encoded chunk =
        SnapshotChunks.encodeChunk(snapshot, nextKey, range.endKey(), chunkBytes);
    nextKey = chunk.nextKey();
    return List.of(chunk.bytes());
  }

  void close() {
    if (exporter != null) {
      exporter.close();
    }
    snapshot.close();
  }
}
