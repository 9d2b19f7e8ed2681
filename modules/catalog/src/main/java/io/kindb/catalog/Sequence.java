package io.kindb.catalog;

import io.kindb.runtime.Since;

/**
 * A sequence definition. Its counter is stored in a partition.
 *
 * @param cacheSize how many values a node takes at a time; data of format version 1 has none
 */
public record Sequence(
    int id,
    String name,
    DataType dataType,
    long start,
    long increment,
    long minimum,
    long maximum,
    @Since(2) long cacheSize) {
  public Sequence {
    cacheSize = Math.max(cacheSize, 1);
  }
}
