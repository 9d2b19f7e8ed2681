package io.kindb.replication.store;

import io.kindb.replication.InvalidStoreException;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Disk;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSession;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of checkpoints: one image per group in storage, and a file with the WAL position
 * from which recovery replays.
 *
 * <p>An image is written by the session that wrote the group's keys. A crash loses only a suffix of
 * a session's submitted writes, so an image that survives has all the keys that it describes.
 */
public final class CheckpointStore {
  /** The group id under which replication keeps its own keys. Above the id of every real group. */
  public static final int RESERVED_GROUP_ID = 0xFFFF;

  record ReplayPosition(long position) {}

  private static final SealedCodec<ReplayPosition> POSITION_FORMAT =
      new SealedCodec<>(ReplayPosition.class, 1);
  private static final String POSITION_FILE = "replication/checkpoint";
  private static final byte[] IMAGE_PREFIX = {-1, -1, 0, 0, 0, 1};
  private static final byte[] POSITION_KEY = {-1, -1, 0, 0, 0, 2};

  private CheckpointStore() {}

  public static void putImage(StorageSession session, int groupId, ReplicaImage image) {
    byte[] key = Arrays.copyOf(IMAGE_PREFIX, IMAGE_PREFIX.length + Integer.BYTES);
    Bytes.setInt(key, IMAGE_PREFIX.length, groupId);
    session.submitGroup(groupId);
    session.put(key, image.encode());
  }

  /** Records {@code position} in storage, so that recovery notices storage that is older. */
  public static void putReplayPosition(StorageSession session, long position) {
    session.put(POSITION_KEY, POSITION_FORMAT.encode(new ReplayPosition(position)));
  }

  /** Blocks to complete a checkpoint whose images and position have been flushed. */
  public static void publishReplayPosition(Disk disk, long position) {
    disk.replaceFile(POSITION_FILE, POSITION_FORMAT.encode(new ReplayPosition(position)));
  }

  /**
   * Blocks to return the published position. Throws {@link InvalidStoreException} if it is beyond
   * that of the storage's checkpoint, which {@code valueReader} reads by its key.
   */
  public static long readReplayPosition(
      Disk disk, Function<byte[], byte @Nullable []> valueReader) {
    byte[] stored = valueReader.apply(POSITION_KEY);
    long storedPosition = stored == null ? 0 : POSITION_FORMAT.decode(stored).position;
    ReplayPosition published = POSITION_FORMAT.readFile(disk, POSITION_FILE);
    long position = published == null ? 0 : published.position;
    if (storedPosition < position) {
      throw new InvalidStoreException(
          "storage has the checkpoint at position=%d, expected position=%d"
              .formatted(storedPosition, position));
    }
    return position;
  }

  static void readImages(StorageReader reader, BiConsumer<Integer, ReplicaImage> consumer) {
    reader.scan(
        IMAGE_PREFIX,
        Bytes.computePrefixEnd(IMAGE_PREFIX),
        /* descending= */ false,
        (key, value) -> {
          consumer.accept(Bytes.getInt(key, IMAGE_PREFIX.length), ReplicaImage.decode(value));
          return true;
        });
  }
}
