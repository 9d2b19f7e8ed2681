package io.kindb.sql.spill;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Disk;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The temporary file of one statement. It only grows, and is never synced. One event loop owns it.
 */
public final class SpillFile {
  /** Exceeds the largest reserve below which a node refuses writes, so no query can cause that. */
  private static final long MIN_FREE_BYTES = 5L << 30;

  /** Consecutive rows, which take {@code heapBytes} when they are read. */
  public record Block(long position, int length, long heapBytes) {}

  private final SpillDirectory directory;
  private final Disk disk;
  private final String name;
  private final long maxSizeBytes;
  private long sizeBytes;
  private boolean isDeleted;

  /** Only the operations of {@link #directory} access it. */
  private Disk.@Nullable DiskFile file;

  SpillFile(SpillDirectory directory, Disk disk, String name, long maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
    this.directory = directory;
    this.disk = disk;
    this.name = name;
  }

  /**
   * Appends one block for each of {@code rowLists}. Fails with SQLSTATE 54000 if the disk is too
   * full.
   */
  public Promise<List<Block>> appendBlocks(List<List<@Nullable Object[]>> rowLists) {
    var writer = new ByteWriter();
    var blocks = new ArrayList<Block>();
    long position = sizeBytes;
    for (List<@Nullable Object[]> rows : rowLists) {
      int start = writer.getSize();
      rows.forEach(row -> SpillCodec.writeRow(writer, row));
      blocks.add(
          new Block(
              position + start,
              writer.getSize() - start,
              rows.stream().mapToLong(HeapSizes::estimateRowBytes).sum()));
    }
    sizeBytes += writer.getSize();
    if (sizeBytes > maxSizeBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "statement exceeds the limit of %d MB for its temporary file"
              .formatted(maxSizeBytes >> 20));
    }
    return accessFile(
        opened -> {
          if (disk.getFreeBytes() < MIN_FREE_BYTES) {
            throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "sorted or hashed rows exceed the statement's memory, and a temporary file needs %d GiB of free disk space"
                    .formatted(MIN_FREE_BYTES >> 30));
          }
          opened.write(position, writer.getBuffer(), 0, writer.getSize());
          return blocks;
        });
  }

  public Promise<List<@Nullable Object[]>> readBlock(Block block) {
    return accessFile(opened -> opened.read(block.position, block.length))
        .map(
            bytes -> {
              if (bytes.length != block.length) {
                throw new SqlException(
                    SqlState.IO_ERROR, "temporary file " + name + " ends within " + block);
              }
              var rows = new ArrayList<@Nullable Object[]>();
              for (var reader = new ByteReader(bytes); reader.getRemaining() > 0; ) {
                rows.add(SpillCodec.readRow(reader));
              }
              return rows;
            });
  }

  private <T> Promise<T> accessFile(Function<Disk.DiskFile, T> operation) {
    checkInvariant(!isDeleted, "name=%s is accessed after its deletion", name);
    return directory.submitOperation(
        () -> {
          if (file == null) {
            file = disk.openFile(name);
          }
          return operation.apply(file);
        });
  }

  /** If the deletion fails, the next start of the node repeats it. */
  public void deleteFile() {
    isDeleted = true;
    var _ =
        directory.submitOperation(
            () -> {
              if (file != null) {
                file.close();
                disk.deleteFile(name);
              }
              return Unit.VALUE;
            });
  }
}
