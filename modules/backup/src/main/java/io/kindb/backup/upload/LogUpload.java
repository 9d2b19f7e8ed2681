package io.kindb.backup.upload;

import io.kindb.backup.archive.ArchiveWriter;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.LogChunk;
import io.kindb.backup.archive.LogInterval;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Archives one interval of some partitions' change logs, wherever their leaders are. Runs on loop
 * 0.
 *
 * <p>A page has at least one entry, which may be a whole transaction. So only short logs are read
 * concurrently, and the others one page at a time, each after the write of the previous one.
 */
public final class LogUpload {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int MAX_READER_COUNT = 8;

  /** The memory budget over the size of a short log. Each reader's entry has several copies. */
  private static final int SHORT_LOG_DIVISOR = 8 * MAX_READER_COUNT;

  private static final long MAX_SHORT_LOG_BYTES = 16 << 20;

  /** The entries of a partition after {@code afterTimestamp} are unread. */
  private record Cursor(int partitionId, long afterTimestamp) {}

  private final Gateway gateway;
  private final ArchiveWriter writer;
  private final BackupRequest.UploadLog request;
  private final List<DataObject> objects = new ArrayList<>();
  private List<LogChunk.Section> sections = new ArrayList<>();
  private long sectionBytes;
  private final List<Cursor> longLogs = new ArrayList<>();

  /** Chunks are written one at a time, so that {@code objects} is in log order. */
  private Promise<Unit> lastWrite = Promise.done();

  private long startOffset;
  private long entryBytes;
  private int lostPartitionId;

  private LogUpload(Gateway gateway, ArchiveWriter writer, BackupRequest.UploadLog request) {
    this.gateway = gateway;
    this.writer = writer;
    this.request = request;
  }

  public static Promise<BackupResponse> uploadLog(
      Gateway gateway, ArchiveWriter writer, BackupRequest.UploadLog request) {
    var upload = new LogUpload(gateway, writer, request);
    List<Integer> partitionIds =
        IntStream.rangeClosed(request.firstPartitionId(), request.lastPartitionId())
            .boxed()
            .toList();
    long maxHeldBytes =
        Math.min(
            MAX_SHORT_LOG_BYTES,
            gateway.loop().getMemoryBudget().getCapacityBytes() / SHORT_LOG_DIVISOR);
    long startTimestamp = request.interval().startTimestamp();
    return Parallel.forEach(
            partitionIds,
            MAX_READER_COUNT,
            partitionId ->
                upload.readLog(new Cursor(partitionId, startTimestamp), PAGE_BYTES, maxHeldBytes))
        .then(
            _ ->
                Parallel.forEach(
                    upload.longLogs,
                    /* windowSize= */ 1,
                    cursor -> upload.readLog(cursor, DataObject.TARGET_BYTES / 2, 0)))
        .then(_ -> upload.writeChunk())
        .map(_ -> upload.createResponse());
  }

  private Promise<Unit> readLog(Cursor start, int pageBytes, long maxHeldBytes) {
    int partitionId = start.partitionId;
    LogInterval interval = request.interval();
    long[] cursor = {start.afterTimestamp};
    return Promise.repeatWhile(
        () ->
            gateway
                .router()
                .send(
                    partitionId,
                    new PartitionRequest.ReadLog(
                        request.destination().chainId(),
                        cursor[0],
                        interval.endTimestamp(),
                        pageBytes,
                        maxHeldBytes))
                .then(
                    response -> {
                      if (!(response instanceof PartitionResponse.LogPage page)) {
                        lostPartitionId = partitionId;
                        return Promise.of(false);
                      }
                      if (page.entries().isEmpty() && page.hasMore()) {
                        longLogs.add(new Cursor(partitionId, cursor[0]));
                        return Promise.of(false);
                      }
                      startOffset +=
                          cursor[0] == interval.startTimestamp() ? page.startOffset() : 0;
                      if (page.entries().isEmpty()) {
                        return Promise.of(false);
                      }
                      cursor[0] = page.entries().getLast().timestamp();
                      return addSection(new LogChunk.Section(partitionId, page.entries()))
                          .map(_ -> page.hasMore());
                    }));
  }

  private Promise<Unit> addSection(LogChunk.Section section) {
    long byteCount = section.entries().stream().mapToLong(entry -> entry.command().length).sum();
    sections.add(section);
    sectionBytes += byteCount;
    entryBytes += byteCount;
    return sectionBytes >= DataObject.TARGET_BYTES ? writeChunk() : lastWrite;
  }

  private Promise<Unit> writeChunk() {
    if (!sections.isEmpty()) {
      var chunk = new LogChunk(sections);
      long objectId = gateway.loop().getRandom().nextLong();
      sections = new ArrayList<>();
      sectionBytes = 0;
      lastWrite =
          lastWrite
              .then(
                  _ ->
                      gateway
                          .loop()
                          .executeBlocking(
                              () -> writer.writeLogChunk(request.interval(), objectId, chunk)))
              .map(
                  object -> {
                    objects.add(object);
                    return Unit.VALUE;
                  });
    }
    return lastWrite;
  }

  private BackupResponse createResponse() {
    return lostPartitionId != 0
        ? new BackupResponse.LogLost(lostPartitionId)
        : new BackupResponse.Uploaded(objects, startOffset, startOffset + entryBytes);
  }
}
