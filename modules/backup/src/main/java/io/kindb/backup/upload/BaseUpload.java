package io.kindb.backup.upload;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.ArchiveWriter;
import io.kindb.backup.archive.BaseChunk;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.partition.leader.log.PartitionBase;
import io.kindb.partition.state.LogBlocks;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies one partition from its leader's storage to a base. Runs on loop 0. */
public final class BaseUpload {
  /** While the node serves clients, each upload pauses for this multiple of its work. */
  private static final int PAUSE_PER_WORK_DURATION = 5;

  private final EventLoop loop;
  private final ArchiveWriter writer;
  private final BackupRequest.UploadBase request;
  private final PartitionBase base;
  private final List<DataObject> objects = new ArrayList<>();

  /** Null after the last chunk. */
  private byte @Nullable [] nextKey;

  private BaseUpload(
      EventLoop loop, ArchiveWriter writer, BackupRequest.UploadBase request, PartitionBase base) {
    this.loop = loop;
    this.writer = writer;
    this.request = request;
    this.base = base;
    nextKey = Storage.createGroupPrefix(request.partitionId());
  }

  /** Closes {@code base}. */
  public static Promise<BackupResponse> uploadBase(
      EventLoop loop, ArchiveWriter writer, BackupRequest.UploadBase request, PartitionBase base) {
    var upload = new BaseUpload(loop, writer, request, base);
    return Promise.repeatWhile(upload::uploadNextChunk)
        .andFinally(base.storage()::close)
        .map(_ -> new BackupResponse.Uploaded(upload.objects, 0, 0));
  }

  private Promise<Boolean> uploadNextChunk() {
    long objectId = loop.getRandom().nextLong();
    long startMillis = loop.getMonotonicMillis();
    return loop.executeBlocking(
            () ->
                writer.sealBaseChunk(
                    request.baseId(), objectId, request.partitionId(), readNextChunk()))
        .then(
            chunk -> {
              Promise<Unit> pause =
                  startPause(loop.getMonotonicMillis() - startMillis, chunk.object());
              return loop.executeBlocking(() -> writer.writeBaseChunk(chunk))
                  .then(
                      object -> {
                        objects.add(object);
                        return pause;
                      });
            })
        .map(_ -> nextKey != null);
  }

  /** The write overlaps the pause, so the destination's latency is not multiplied. */
  private Promise<Unit> startPause(long workMillis, DataObject object) {
    return loop.getScheduler().isServingClients()
        ? loop.sleep(
            PAUSE_PER_WORK_DURATION
                * workMillis
                * Math.min(object.sizeBytes(), DataObject.TARGET_BYTES)
                / DataObject.TARGET_BYTES)
        : Promise.done();
  }

  private BaseChunk readNextChunk() {
    var pairs = new ByteWriter();
    byte[] startKey = requireNonNull(nextKey);
    nextKey = null;
    base.storage()
        .scan(
            startKey,
            LogBlocks.createPrefix(request.partitionId()),
            /* descending= */ false,
            (key, value) -> {
              pairs.writeBytes(key);
              pairs.writeBytes(value);
              if (pairs.getSize() >= DataObject.TARGET_BYTES) {
                nextKey = Bytes.computeSuccessor(key);
              }
              return nextKey == null;
            });
    return new BaseChunk(
        objects.isEmpty() ? new BaseChunk.State(base.timestamp(), base.state()) : null,
        pairs.toByteArray());
  }
}
