package io.kindb.control.stream;

import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue of transactions, all but the last of which are in a temporary file. Each is stored in
 * parts, and each change with the LSN of its message. One operation may be in progress at a time.
 */
final class ChangeSpool {
  static final int MAX_BUFFER_BYTES = 4 << 20;
  static final int MAX_PART_BYTES = 256 << 10;

  /** The location of a change. It is valid until the next {@link #addTransaction}. */
  record Extent(long offset, int length) {}

  /** {@code isFromClient} is false for a cascade's step and for a delayed delete. */
  record Entry(Change change, Extent extent, boolean isFromClient) {}

  record Part(
      LoggedTransaction source,
      List<TableSchema> truncatedTables,
      List<Entry> entries,
      boolean isContinued,
      long endOffset) {
    DecodedTransaction toTransaction() {
      return new DecodedTransaction(
          source, truncatedTables, entries.stream().map(Entry::change).toList(), isContinued);
    }
  }

  private record Relation(TableSchema table, RowEvent.@Nullable Target target) {}

  private final EventLoop loop;
  private final TemporaryFile file;
  private final List<Relation> relations = new ArrayList<>();
  private final Map<Relation, Integer> indexesByRelation = new HashMap<>();

  /** Follows the first {@code fileBytes} bytes. */
  private ByteWriter buffer = new ByteWriter();

  private long fileBytes;
  private long firstPartOffset;

  /** A copy of the file from {@code readAheadOffset} on. */
  private byte[] readAhead = new byte[0];

  private long readAheadOffset;

  ChangeSpool(EventLoop loop, TemporaryFile file) {
    this.loop = loop;
    this.file = file;
  }

  boolean isEmpty() {
    return firstPartOffset == fileBytes + buffer.getSize();
  }

  /** Fails with SQLSTATE 53100 if the file would exceed the remaining free space. */
  Promise<Unit> addTransaction(DecodedTransaction transaction) {
    LoggedTransaction source = transaction.source();
    boolean isCascade = source.changes().getFirst().cascadeId() != null;
    Iterator<Change> changes = transaction.changes().iterator();
    long[] lsn = {source.beginLsn()};
    boolean[] isFirstPart = {true};
    return Promise.repeatWhile(
        () -> {
          int partOffset = buffer.getSize();
          buffer.writeInt(0);
          buffer.writeLong(source.timestamp());
          buffer.writeLong(source.beginLsn());
          buffer.writeLong(source.commitLsn());
          List<TableSchema> truncated = isFirstPart[0] ? transaction.truncatedTables() : List.of();
          isFirstPart[0] = false;
          buffer.writeVarInt(truncated.size());
          truncated.forEach(table -> writeRelation(new Relation(table, null)));
          lsn[0] += truncated.isEmpty() ? 0 : 1;
          while (changes.hasNext() && buffer.getSize() - partOffset < MAX_PART_BYTES) {
            Change change = changes.next();
            buffer.writeBoolean(true);
            buffer.writeBoolean(!isCascade && change.lsn() == 0);
            writeChange(change, change.lsn() != 0 ? change.lsn() : ++lsn[0]);
          }
          buffer.writeBoolean(false);
          buffer.writeBoolean(changes.hasNext());
          Bytes.setInt(buffer.getBuffer(), partOffset, buffer.getSize() - partOffset);
          return spillIfFull()
              .then(_ -> changes.hasNext() ? Slices.awaitNextIteration(loop) : Promise.done())
              .map(_ -> changes.hasNext());
        });
  }

  Promise<Part> readFirstPart() {
    if (firstPartOffset >= fileBytes) {
      return Promise.of(decodeFirstPart(buffer.getBuffer(), fileBytes));
    }
    long start = firstPartOffset - readAheadOffset;
    if (start + Integer.BYTES <= readAhead.length
        && start + Bytes.getInt(readAhead, (int) start) <= readAhead.length) {
      return Promise.of(decodeFirstPart(readAhead, readAheadOffset));
    }
    return file.executeOnWorker(
            () -> {
              int length = Bytes.getInt(file.readBytes(firstPartOffset, Integer.BYTES), 0);
              long aheadBytes = Math.min(MAX_PART_BYTES, fileBytes - firstPartOffset);
              return file.readBytes(firstPartOffset, (int) Math.max(length, aheadBytes));
            })
        .map(
            bytes -> {
              readAhead = bytes;
              readAheadOffset = firstPartOffset;
              return decodeFirstPart(readAhead, readAheadOffset);
            });
  }

  void removeFirstPart(Part part) {
    firstPartOffset = part.endOffset;
  }

  Promise<List<Change>> readChanges(List<Extent> extents) {
    Supplier<List<byte[]>> read = () -> extents.stream().map(this::readExtent).toList();
    return (fileBytes == 0 ? Promise.of(read.get()) : file.executeOnWorker(read))
        .map(values -> values.stream().map(value -> decodeChange(new ByteReader(value))).toList());
  }

  void close() {
    file.close();
  }

  /** The file starts again once all its parts are removed, since the queue may never be empty. */
  private Promise<Unit> spillIfFull() {
    if (buffer.getSize() < MAX_BUFFER_BYTES) {
      return Promise.done();
    }
    ByteWriter full = buffer;
    buffer = new ByteWriter();
    if (firstPartOffset >= fileBytes + MAX_BUFFER_BYTES / 2) {
      int start = (int) (firstPartOffset - fileBytes);
      buffer.writeRaw(full.getBuffer(), start, full.getSize() - start);
      fileBytes = 0;
      firstPartOffset = 0;
      readAhead = new byte[0];
      readAheadOffset = 0;
      return Promise.done();
    }
    long position = fileBytes;
    fileBytes += full.getSize();
    return file.executeOnWorker(
        () -> {
          file.writeBytes(position, full.getBuffer(), full.getSize());
          return Unit.VALUE;
        });
  }

  private byte[] readExtent(Extent extent) {
    int start = (int) (extent.offset - fileBytes);
    return extent.offset < fileBytes
        ? file.readBytes(extent.offset, extent.length)
        : Arrays.copyOfRange(buffer.getBuffer(), start, start + extent.length);
  }

  /** {@code bytes} starts at {@code bytesOffset} of the spool. */
  private Part decodeFirstPart(byte[] bytes, long bytesOffset) {
    int start = (int) (firstPartOffset - bytesOffset);
    int length = Bytes.getInt(bytes, start);
    long endOffset = firstPartOffset + length;
    var reader = new ByteReader(bytes, start + Integer.BYTES, length - Integer.BYTES);
    var source =
        new LoggedTransaction(reader.readLong(), reader.readLong(), reader.readLong(), List.of());
    var truncatedTables = new ArrayList<TableSchema>(0);
    for (int count = reader.readVarInt(); count > 0; count--) {
      truncatedTables.add(relations.get(reader.readVarInt()).table);
    }
    var entries = new ArrayList<Entry>();
    while (reader.readBoolean()) {
      boolean isFromClient = reader.readBoolean();
      int remainingBytes = reader.getRemaining();
      Change change = decodeChange(reader);
      var extent = new Extent(endOffset - remainingBytes, remainingBytes - reader.getRemaining());
      entries.add(new Entry(change, extent, isFromClient));
    }
    return new Part(source, truncatedTables, entries, reader.readBoolean(), endOffset);
  }

  private void writeRelation(Relation relation) {
    buffer.writeVarInt(
        indexesByRelation.computeIfAbsent(
            relation,
            _ -> {
              relations.add(relation);
              return relations.size() - 1;
            }));
  }

  private void writeChange(Change change, long lsn) {
    writeRelation(new Relation(change.table(), change.target()));
    buffer.writeLong(lsn);
    buffer.writeBytes(change.key());
    writeOptionalBytes(change.changesPrimaryKey() ? change.oldKey() : null);
    writeOptionalBytes(change.oldValue());
    writeOptionalBytes(change.newValue());
  }

  private Change decodeChange(ByteReader reader) {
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
