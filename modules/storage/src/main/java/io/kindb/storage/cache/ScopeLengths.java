package io.kindb.storage.cache;

import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * A cached range is stored under its <i>scope</i>, a prefix of all its keys. This class chooses the
 * scopes and remembers their lengths by relation, so that a write finds every range with its key.
 */
final class ScopeLengths {
  /** A group id and a relation id. */
  static final int RELATION_PREFIX_LENGTH = 6;

  /** Each length costs every write of the relation one lookup. */
  private static final int MAX_LENGTH_COUNT = 4;

  private static final int[] NO_LENGTHS = {};

  private final Int2ObjectMap<int[]> lengthsByRelationId = new Int2ObjectOpenHashMap<>();

  /** Returns the lengths of all scopes that have been chosen in the relation of {@code key}. */
  int[] getLengths(byte[] key) {
    return key.length < RELATION_PREFIX_LENGTH
        ? NO_LENGTHS
        : lengthsByRelationId.getOrDefault(getRelationId(key), NO_LENGTHS);
  }

  /** Returns the length of the scope of a range that is not empty, or 0 if it spans relations. */
  int chooseLength(byte[] startKey, byte[] endKey) {
    int maxLength = Storage.computeSharedLength(startKey, endKey);
    if (maxLength < RELATION_PREFIX_LENGTH) {
      return 0;
    }
    int[] lengths = getLengths(startKey);
    int minLength =
        maxLength < Storage.FILTER_PREFIX_LENGTH
            ? RELATION_PREFIX_LENGTH
            : Storage.FILTER_PREFIX_LENGTH;
    if (maxLength == startKey.length && lengths.length < MAX_LENGTH_COUNT) {
      minLength = maxLength;
    }
    int knownLength = 0;
    for (int length : lengths) {
      knownLength = length <= maxLength ? Math.max(knownLength, length) : knownLength;
    }
    if (knownLength >= minLength) {
      return knownLength;
    }
    int[] extendedLengths = Arrays.copyOf(lengths, lengths.length + 1);
    extendedLengths[lengths.length] = minLength;
    lengthsByRelationId.put(getRelationId(startKey), extendedLengths);
    return minLength;
  }

  private static int getRelationId(byte[] key) {
    return Bytes.getInt(key, RELATION_PREFIX_LENGTH - Integer.BYTES);
  }
}
