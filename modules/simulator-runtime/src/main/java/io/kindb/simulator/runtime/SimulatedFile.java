package io.kindb.simulator.runtime;

import io.kindb.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A file that remembers how to undo its unsynced writes. After a power loss, each of them is
 * independently lost, kept, or kept in part, and the parts that were skipped read as before or,
 * past the former end, as zeros.
 */
final class SimulatedFile implements Disk.DiskFile {
  private record UnsyncedWrite(int position, byte[] previousBytes, byte[] newBytes) {}

  private final SimulatedDisk disk;
  private final long fingerprint;
  private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
  private byte[] content;
  private int size;
  private int syncedSize;

  SimulatedFile(SimulatedDisk disk, byte[] content, long fingerprint) {
    this.disk = disk;
    this.content = content;
    this.size = content.length;
    this.syncedSize = size;
    this.fingerprint = fingerprint;
  }

  @Override
  public long getSizeBytes() {
    return size;
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    disk.countOperation();
    int start = Math.toIntExact(position);
    if (start + length > content.length) {
      content = Arrays.copyOf(content, Math.max(start + length, 2 * content.length));
    }
    var write =
        new UnsyncedWrite(
            start,
            Arrays.copyOfRange(content, start, start + length),
            Arrays.copyOfRange(source, offset, offset + length));
    unsyncedWrites.add(write);
    applyRange(write, 0, length);
  }

  @Override
  public byte[] read(long position, int length) {
    disk.checkAccess();
    return Arrays.copyOfRange(
        content, (int) Math.min(position, size), (int) Math.min(position + length, size));
  }

  @Override
  public void sync() {
    disk.countOperation();
    disk.checkCapacity();
    markSynced();
  }

  @Override
  public void close() {}

  long getFingerprint() {
    return fingerprint;
  }

  void loseUnsyncedWrites(RandomGenerator random) {
    for (UnsyncedWrite write : unsyncedWrites.reversed()) {
      System.arraycopy(
          write.previousBytes(), 0, content, write.position(), write.previousBytes().length);
    }
    size = syncedSize;
    for (UnsyncedWrite write : unsyncedWrites) {
      int length = write.newBytes().length;
      switch (random.nextInt(4)) {
        case 0 -> applyRange(write, 0, length);
        case 1 -> applyRange(write, 0, random.nextInt(length + 1));
        case 2 -> applyRange(write, random.nextInt(length + 1), length);
        default -> {}
      }
    }
    markSynced();
  }

  private void applyRange(UnsyncedWrite write, int start, int end) {
    System.arraycopy(write.newBytes(), start, content, write.position() + start, end - start);
    size = Math.max(size, write.position() + end);
  }

  void markSynced() {
    unsyncedWrites.clear();
    syncedSize = size;
  }
}
