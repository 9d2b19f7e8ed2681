package io.kindb.replication.snapshot;

import io.kindb.replication.DiskUsage;
import io.kindb.storage.StorageSize;

/**
 * What the store and the file system report.
 *
 * @param freeBytes the space that can be allocated now
 * @param baseReserveBytes as in {@link DiskUsage}
 */
public record DiskMeasurement(StorageSize storageSize, long freeBytes, long baseReserveBytes) {
  /** {@code reclaimableBytes} is the size of the files outside the store that count as free. */
  DiskUsage computeUsage(long reclaimableBytes) {
    return new DiskUsage(
        storageSize.dataBytes(),
        freeBytes + storageSize.fileBytes() - storageSize.dataBytes() + reclaimableBytes,
        baseReserveBytes);
  }
}
