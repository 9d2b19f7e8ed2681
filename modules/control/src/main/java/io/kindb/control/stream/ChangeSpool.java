package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of changes, all but the last of which are in a temporary file. One operation
 * may be in progress at a time.
 */
final class ChangeSpool {
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private record Relation(TableSchema table, RowEvent.@Nullable Target target) {}

  private final EventLoop loop;
  private final Disk disk;
  private final String fileName;
  private final List<Relation> relations = new ArrayList<>();
  private final Map<Relation, Integer> indexesByRelation = new HashMap<>();

  /** The start of each change, and the end of the last. */
  private final LongArrayList offsets = LongArrayList.of(0);

  private ByteWriter buffer = new ByteWriter();
  private long fileBytes;
  private boolean isClosed;
  private Promise<?> lastAccess = Promise.done();

  /** Only worker threads access it, one at a time. */
  private Disk.@Nullable DiskFile file;

  ChangeSpool(EventLoop loop, Disk disk, String directory) {
    this.loop = loop;
    this.disk = disk;
    fileName = "%s/stream-%016x".formatted(directory, loop.getRandom().nextLong());
  }

  int getChangeCount() {
    return offsets.size() - 1;
  }

  long getSizeBytes() {
    return fileBytes + buffer.getSize();
  }

  long getSizeBytes(int index) {
    return offsets.getLong(index + 1) - offsets.getLong(index);
  }

  /** Excludes the buffer. */
  long estimateHeapBytes() {
    return (long) Long.BYTES * offsets.size();
  }

  /** Returns the index of {@code change}, which gets {@code lsn}. */
  int addChange(Change change, long lsn) {
    buffer.writeVarInt(
        indexesByRelation.computeIfAbsent(
            new Relation(change.table(), change.target()),
            relation -> {
              relations.add(relation);
              return relations.size() - 1;
            }));
    buffer.writeLong(lsn);
    buffer.writeBytes(change.key());
    writeOptionalBytes(change.changesPrimaryKey() ? change.oldKey() : null);
    writeOptionalBytes(change.oldValue());
    writeOptionalBytes(change.newValue());
    offsets.add(getSizeBytes());
    return getChangeCount() - 1;
  }

  /** Fails with SQLSTATE 53100 if the file would exceed the remaining free space. */
  Promise<Unit> spillIfFull() {
    if (buffer.getSize() < MAX_BUFFER_BYTES) {
      return Promise.done();
    }
    ByteWriter full = buffer;
    long position = fileBytes;
    buffer = new ByteWriter();
    fileBytes += full.getSize();
    return accessFile(
        opened -> {
          if (position + 2L * full.getSize() > disk.getFreeBytes()) {
            throw new SqlException(
                    SqlState.DISK_FULL,
                    "the node has no disk space for %d bytes of the replication stream"
                        .formatted(position + full.getSize()))
                .withField(SqlException.Field.HINT, "Read the slot through another node.");
          }
          opened.write(position, full.getBuffer(), 0, full.getSize());
          return Unit.VALUE;
        });
  }

  Promise<List<Change>> readChanges(IntList indexes) {
    Promise<byte[][]> encoded =
        fileBytes == 0
            ? Promise.of(readEncodedChanges(indexes, null))
            : accessFile(opened -> readEncodedChanges(indexes, opened));
    return encoded.map(values -> Arrays.stream(values).map(this::decodeChange).toList());
  }

  /** If the deletion fails, the next start of the node repeats it. */
  void close() {
    if (fileBytes > 0 && !isClosed) {
      lastAccess.onComplete((_, _) -> loop.executeBlocking(this::deleteFile));
    }
    isClosed = true;
  }

  private Unit deleteFile() {
    if (file != null) {
      file.close();
      disk.deleteFile(fileName);
    }
    return Unit.VALUE;
  }

  private byte[][] readEncodedChanges(IntList indexes, Disk.@Nullable DiskFile opened) {
    byte[][] values = new byte[indexes.size()][];
    for (int position = 0; position < values.length; position++) {
      long offset = offsets.getLong(indexes.getInt(position));
      int length = (int) getSizeBytes(indexes.getInt(position));
      int bufferOffset = (int) (offset - fileBytes);
      values[position] =
          offset < fileBytes
              ? requireNonNull(opened).read(offset, length)
              : Arrays.copyOfRange(buffer.getBuffer(), bufferOffset, bufferOffset + length);
    }
    return values;
  }

  private <T> Promise<T> accessFile(Function<Disk.DiskFile, T> operation) {
    if (isClosed) {
      return Promise.failed(ChangeMerger.createEndedError());
    }
    Promise<T> result =
        loop.executeBlocking(
            () -> {
              try {
                if (file == null) {
                  file = disk.openFile(fileName);
                }
                return operation.apply(file);
              } catch (UncheckedIOException failure) {
                throw new SqlException(
                    SqlState.IO_ERROR,
                    "could not access a temporary file: " + failure.getMessage());
              }
            });
    lastAccess = result;
    return result;
  }

  private Change decodeChange(byte[] encoded) {
    var reader = new ByteReader(encoded);
    Relation relation = relations.get(reader.readVarInt());
    long lsn = reader.readLong();
    byte[] key = reader.readBytes();
    byte[] oldKey = readOptionalBytes(reader);
    byte[] oldValue = readOptionalBytes(reader);
    return new Change(
        relation.table,
        oldKey != null ? oldKey : key,
        oldValue,
        key,
        readOptionalBytes(reader),
        /* step= */ 0,
        relation.target,
        lsn);
  }

  private void writeOptionalBytes(byte @Nullable [] bytes) {
    buffer.writeBoolean(bytes != null);
    if (bytes != null) {
      buffer.writeBytes(bytes);
    }
  }

  private static byte @Nullable [] readOptionalBytes(ByteReader reader) {
    return reader.readBoolean() ? reader.readBytes() : null;
  }
}
