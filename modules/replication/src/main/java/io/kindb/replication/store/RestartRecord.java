package io.kindb.replication.store;

import io.kindb.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;

/**
 * A store's latest boot id and synced WAL position, in the machine's memory (I4). It survives the
 * process, but no reboot, and no copy or rollback of the disk includes it. A store that matches it
 * therefore has everything that its node has acknowledged.
 */
final class RestartRecord {
  /** The position and two boot ids, which differ only while a boot is being recorded. */
  private static final int SIZE_BYTES = 3 * Long.BYTES;

  private final Disk disk;
  private final String fileName;

  /** {@code salt} identifies the store. */
  RestartRecord(Disk disk, int salt) {
    this.disk = disk;
    fileName = "store-" + HexFormat.of().toHexDigits(salt);
  }

  /**
   * Returns whether the store is current. Its WAL may extend beyond the record, by a frame that was
   * never acknowledged. The record then also accepts {@code nextBootId}, so that a kill during the
   * write of the boot history causes no suspicion.
   */
  boolean verifyStore(long lastBootId, long nextBootId, long walPosition) {
    byte[] content = disk.readVolatileFile(fileName);
    if (content == null || content.length != SIZE_BYTES) {
      return false;
    }
    ByteBuffer fields = ByteBuffer.wrap(content);
    long syncedPosition = fields.getLong();
    boolean hasBootId = List.of(fields.getLong(), fields.getLong()).contains(lastBootId);
    boolean isCurrent = hasBootId && syncedPosition <= walPosition;
    if (isCurrent) {
      writeFields(lastBootId, nextBootId, walPosition);
    }
    return isCurrent;
  }

  void writePosition(long bootId, long walPosition) {
    writeFields(bootId, bootId, walPosition);
  }

  private void writeFields(long lastBootId, long nextBootId, long walPosition) {
    ByteBuffer fields = ByteBuffer.allocate(SIZE_BYTES);
    disk.writeVolatileFile(
        fileName, fields.putLong(walPosition).putLong(lastBootId).putLong(nextBootId).array());
  }
}
