package io.kindb.partition.read;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes of one partition with one commit timestamp. Most are never read, so they stay
 * in one array until a read precedes them.
 */
final class ChangeGroup {
  final VersionHistory history;
  final long commitTimestamp;

  /** The greatest commit timestamp of this group and those that were recorded before it. */
  final long maxTimestamp;

  final long tick;
  long sizeBytes;

  private @Nullable ByteWriter encodedChanges;
  private List<Change> decodedChanges = List.of();

  ChangeGroup(
      VersionHistory history,
      long commitTimestamp,
      long maxTimestamp,
      long tick,
      int firstSizeBytes) {
    this.history = history;
    this.commitTimestamp = commitTimestamp;
    this.maxTimestamp = maxTimestamp;
    this.tick = tick;
    encodedChanges = new ByteWriter(firstSizeBytes + 3 * Long.BYTES);
  }

  void addChange(byte[] key, byte[] previousValue, long voteTimestamp) {
    ByteWriter writer = requireNonNull(encodedChanges);
    writer.writeBytes(key);
    writer.writeBytes(previousValue);
    writer.writeLong(voteTimestamp);
  }

  /** Ends the group, and returns its changes. */
  List<Change> decodeChanges() {
    ByteWriter writer = requireNonNull(encodedChanges);
    encodedChanges = null;
    decodedChanges = new ArrayList<>(2);
    var reader = new ByteReader(writer.getBuffer(), 0, writer.getSize());
    while (reader.getRemaining() > 0) {
      decodedChanges.add(
          new Change(
              reader.readBytes(), reader.readBytes(), commitTimestamp, reader.readLong(), tick));
    }
    return decodedChanges;
  }

  boolean isDecoded() {
    return encodedChanges == null;
  }

  List<Change> getDecodedChanges() {
    return decodedChanges;
  }
}
