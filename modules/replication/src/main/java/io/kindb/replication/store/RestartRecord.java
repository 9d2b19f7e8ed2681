package io.kindb.replication.store;

import io.kindb.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * A store's latest boot id and synced WAL position, in the machine's memory (I4). It survives the
 * process, but no reboot, and no copy or rollback of the disk includes it. A store that matches it
 * therefore has everything that its node has acknowledged.
 */
final class RestartRecord {
  private static final int SIZE_BYTES = 2 * Long.BYTES;

  private final Disk disk;
  private final String fileName;

  /** {@code salt} identifies the store. */
  RestartRecord(Disk disk, int salt) {
    this.disk = disk;
    fileName = "store-" + HexFormat.of().toHexDigits(salt);
  }

  /** A WAL may extend beyond the record, by a frame that was never acknowledged. */
  boolean matchesStore(long lastBootId, long walPosition) {
    byte[] content = disk.readVolatileFile(fileName);
    if (content == null || content.length != SIZE_BYTES) {
      return false;
    }
    ByteBuffer fields = ByteBuffer.wrap(content);
    return fields.getLong(0) == lastBootId && fields.getLong(Long.BYTES) <= walPosition;
  }

  void writePosition(long bootId, long walPosition) {
    disk.writeVolatileFile(
        fileName, ByteBuffer.allocate(SIZE_BYTES).putLong(bootId).putLong(walPosition).array());
  }
}
