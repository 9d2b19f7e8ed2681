package io.kindb.backup.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeletePage;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PageSums;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.DeleteLog;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Disk;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.undo.DeleteSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pages of one delete, which a scan of the archive copies into a temporary file. */
final class ArchivedDelete implements DeleteSource, DeleteTracker.PageListener {
  /** Exceeds the largest reserve below which a node refuses writes. */
  private static final long MIN_FREE_BYTES = 5L << 30;

  /** A delete of up to this size is kept in memory. */
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  private record Location(
      long commitPageId,
      SortedSet<Integer> tableIds,
      boolean hasReferences,
      long position,
      int length) {}

  private record Partition(PageSums sums, NavigableMap<Long, Location> locationsByPageId) {}

  private final Gateway gateway;
  private final Disk disk;
  private final String fileName;
  private final TransactionId id;
  private final SortedMap<Integer, Partition> partitionsById = new TreeMap<>();

  /** The pages that follow those in the file. */
  private final ByteWriter buffer = new ByteWriter();

  private Disk.@Nullable DiskFile file;
  private long fileBytes;

  ArchivedDelete(Gateway gateway, Disk disk, String fileName, TransactionId id) {
    this.gateway = gateway;
    this.disk = disk;
    this.fileName = fileName;
    this.id = id;
  }

  /** Blocks on the disk. */
  @Override
  public void acceptPage(int partitionId, DeleteLog.EncodedPage encoded) {
    if (!encoded.deleteId().equals(id)) {
      return;
    }
    DeletePage page = encoded.decodePage(gateway.clusterVersion());
    Partition partition =
        partitionsById.computeIfAbsent(
            partitionId, _ -> new Partition(new PageSums(id), new TreeMap<>()));
    partition.sums.addPage(page);
    partition.locationsByPageId.put(
        page.pageId(),
        new Location(
            page.commitPageId(),
            DeleteSummary.summarizePage(id, page).tableIds(),
            page.hasChangeOf(Set.of()),
            fileBytes + buffer.getSize(),
            encoded.content().length));
    buffer.writeRaw(encoded.content());
    if (buffer.getSize() > MAX_BUFFER_BYTES) {
      flushBuffer();
    }
  }

  @Override
  public SortedMap<Integer, DeleteSummary> getSummaries() {
    var summaries = new TreeMap<Integer, DeleteSummary>();
    partitionsById.forEach(
        (partitionId, partition) ->
            partition
                .sums
                .computeSummary()
                .ifPresent(summary -> summaries.put(partitionId, summary)));
    return summaries;
  }

  @Override
  public Promise<PartitionResponse.DeletePages> readPages(
      int partitionId, long afterPageId, SortedSet<Integer> tableIds) {
    return gateway.loop().executeBlocking(() -> selectPages(partitionId, afterPageId, tableIds));
  }

  @Override
  public void close() {
    Disk.DiskFile opened = file;
    if (opened != null) {
      var _ =
          gateway
              .loop()
              .executeBlocking(
                  () -> {
                    opened.close();
                    disk.deleteFile(fileName);
                    return Unit.VALUE;
                  });
    }
  }

  private void flushBuffer() {
    if (disk.getFreeBytes() < MIN_FREE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the temporary file of an archived delete needs %d GiB of free disk space"
              .formatted(MIN_FREE_BYTES >> 30));
    }
    if (file == null) {
      file = disk.openFile(fileName);
    }
    file.write(fileBytes, buffer.getBuffer(), 0, buffer.getSize());
    fileBytes += buffer.getSize();
    buffer.truncate(0);
  }

  private PartitionResponse.DeletePages selectPages(
      int partitionId, long afterPageId, SortedSet<Integer> tableIds) {
    Partition partition = requireNonNull(partitionsById.get(partitionId));
    var pages = new ArrayList<DeletePage>();
    int byteCount = 0;
    for (Location location : partition.locationsByPageId.tailMap(afterPageId, false).values()) {
      if (byteCount >= DeletePage.MAX_BYTES) {
        return new PartitionResponse.DeletePages(false, pages, /* hasMore= */ true);
      }
      if (partition.sums.isValid(location.commitPageId)
          && (tableIds.isEmpty()
              ? location.hasReferences
              : !Collections.disjoint(tableIds, location.tableIds))) {
        pages.add(
            new DeleteLog.EncodedPage(id, 0, readContent(location))
                .decodePage(gateway.clusterVersion()));
        byteCount += location.length;
      }
    }
    return new PartitionResponse.DeletePages(false, pages, /* hasMore= */ false);
  }

  private byte[] readContent(Location location) {
    if (location.position < fileBytes) {
      return requireNonNull(file).read(location.position, location.length);
    }
    int offset = (int) (location.position - fileBytes);
    return Arrays.copyOfRange(buffer.getBuffer(), offset, offset + location.length);
  }
}
