package io.kindb.backup.archive;

import java.util.List;

/**
 * An object with data of the partitions from {@code firstPartitionId} to {@code lastPartitionId}.
 *
 * @param sizeBytes its size before compression
 */
public record DataObject(String name, int firstPartitionId, int lastPartitionId, int sizeBytes) {
  /** An object ends with the pair or page at which it reaches this size. */
  public static final int TARGET_BYTES = 4 << 20;

  public static long sumSizes(List<DataObject> objects) {
    return objects.stream().mapToLong(DataObject::sizeBytes).sum();
  }
}
