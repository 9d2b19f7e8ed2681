package io.kindb.runtime.netty;

import io.kindb.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;

/** An open file. */
final class FileSystemFile implements Disk.DiskFile {
  /** The JDK copies each transfer through a native buffer of the same size, cached per thread. */
  private static final int MAX_TRANSFER_BYTES = 512 << 10;

  private final Path path;
  private final FileChannel channel;

  FileSystemFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long getSizeBytes() {
    try {
      return channel.size();
    } catch (IOException exception) {
      throw FileSystemDisk.createFailure("read the size of", path, exception);
    }
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    try {
      for (int written = 0; written < length; ) {
        var chunk =
            ByteBuffer.wrap(
                source, offset + written, Math.min(length - written, MAX_TRANSFER_BYTES));
        written += channel.write(chunk, position + written);
      }
    } catch (IOException exception) {
      throw FileSystemDisk.createFailure("write", path, exception);
    }
  }

  @Override
  public byte[] read(long position, int length) {
    byte[] content = new byte[Math.clamp(getSizeBytes() - position, 0, length)];
    try {
      for (int filled = 0; filled < content.length; ) {
        var chunk =
            ByteBuffer.wrap(content, filled, Math.min(content.length - filled, MAX_TRANSFER_BYTES));
        int byteCount = channel.read(chunk, position + filled);
        if (byteCount < 0) {
          return Arrays.copyOf(content, filled);
        }
        filled += byteCount;
      }
      return content;
    } catch (IOException exception) {
      throw FileSystemDisk.createFailure("read", path, exception);
    }
  }

  @Override
  public void sync() {
    try {
      channel.force(/* metaData= */ false);
    } catch (IOException exception) {
      throw FileSystemDisk.createFailure("sync", path, exception);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException exception) {
      throw FileSystemDisk.createFailure("close", path, exception);
    }
  }
}
