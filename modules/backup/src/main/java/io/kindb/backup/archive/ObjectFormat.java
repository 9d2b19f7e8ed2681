package io.kindb.backup.archive;

import com.github.luben.zstd.Zstd;
import io.kindb.runtime.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of every object: a Zstandard frame of a format version and a record, and then the CRC
 * of the object's name and that frame. So an object under another name is corrupt too.
 */
final class ObjectFormat {
  private static final int COMPRESSION_LEVEL = 1;

  private ObjectFormat() {}

  static byte[] sealContent(String name, byte[] content) {
    byte[] frame = Zstd.compress(content, COMPRESSION_LEVEL);
    byte[] object = Arrays.copyOf(frame, frame.length + Integer.BYTES);
    Bytes.setInt(object, frame.length, computeChecksum(name, frame));
    return object;
  }

  /** Returns null if {@code object} is corrupt. */
  static byte @Nullable [] openContent(String name, byte[] object) {
    if (object.length <= Integer.BYTES) {
      return null;
    }
    byte[] frame = Arrays.copyOf(object, object.length - Integer.BYTES);
    return Bytes.getInt(object, frame.length) == computeChecksum(name, frame)
        ? Zstd.decompress(frame)
        : null;
  }

  private static int computeChecksum(String name, byte[] frame) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    checksum.update(frame);
    return (int) checksum.getValue();
  }
}
