package io.kindb.catalog;

import io.kindb.runtime.Bytes;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The entries that one write of a row removes from an index, and those that it adds. */
public record EntryChanges(List<byte[]> removedKeys, List<byte[]> addedKeys) {
  private static final EntryChanges NONE = new EntryChanges(List.of(), List.of());

  /** Both lists must be in {@link Bytes#ORDER}. */
  static EntryChanges compare(List<byte[]> oldKeys, List<byte[]> newKeys) {
    if (oldKeys.size() == 1
        && newKeys.size() == 1
        && Arrays.equals(oldKeys.getFirst(), newKeys.getFirst())) {
      return NONE;
    }
    return oldKeys.size() <= 1 && newKeys.size() <= 1
        ? new EntryChanges(oldKeys, newKeys)
        : new EntryChanges(subtractKeys(oldKeys, newKeys), subtractKeys(newKeys, oldKeys));
  }

  public boolean isEmpty() {
    return removedKeys.isEmpty() && addedKeys.isEmpty();
  }

  private static List<byte[]> subtractKeys(List<byte[]> keys, List<byte[]> excludedKeys) {
    return keys.stream()
        .filter(key -> Collections.binarySearch(excludedKeys, key, Bytes.ORDER) < 0)
        .toList();
  }
}
