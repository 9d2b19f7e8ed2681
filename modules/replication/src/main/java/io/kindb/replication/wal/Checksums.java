package io.kindb.replication.wal;

import java.util.zip.CRC32C;

/** The checksum of all of replication's stored formats. */
public final class Checksums {
  private Checksums() {}

  public static int compute(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
