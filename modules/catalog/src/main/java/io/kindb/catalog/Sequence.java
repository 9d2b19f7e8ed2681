package io.kindb.catalog;

import io.kindb.runtime.Since;

/**
 * A sequence definition. Its counter is stored in a partition.
 *
 * @param cacheSize how many values a node takes at a time; data of format version 1 has none
 * @param originalId the id before the first restart, which gives a sequence a new id
 */
public record Sequence(
    int id,
    String name,
    DataType dataType,
    long start,
    long increment,
    long minimum,
    long maximum,
    @Since(2) long cacheSize,
    @Since(2) int originalId) {
  public Sequence {
    cacheSize = Math.max(cacheSize, 1);
    originalId = originalId == 0 ? id : originalId;
  }
}
