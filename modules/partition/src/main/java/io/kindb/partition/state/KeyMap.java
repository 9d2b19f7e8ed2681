package io.kindb.partition.state;

import io.kindb.catalog.Keys;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;

/** Creates hash maps whose keys are byte arrays. */
public final class KeyMap {
  /** {@code Arrays.hashCode} maps consecutive big-endian numbers to few values. */
  private static final Hash.Strategy<byte[]> STRATEGY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] key) {
          return (int) Keys.computeHash(key);
        }

        @Override
        public boolean equals(byte[] first, byte[] second) {
          return Arrays.equals(first, second);
        }
      };

  private KeyMap() {}

  /** Like {@link #createLookupMap()}, for keys without values. */
  public static Set<byte[]> createLookupSet() {
    return new ObjectOpenCustomHashSet<>(4, STRATEGY);
  }

  /**
   * Returns an empty map that compares keys by content, for lookups only: its order is arbitrary.
   */
  public static <V> Map<byte[], V> createLookupMap() {
    return createLookupMap(4);
  }

  /** As {@link #createLookupMap()}, with room for {@code expectedSize} keys. */
  public static <V> Map<byte[], V> createLookupMap(int expectedSize) {
    return new Object2ObjectOpenCustomHashMap<>(expectedSize, STRATEGY);
  }

  /** Returns an empty map that compares keys by content and iterates in insertion order. */
  public static <V> Map<byte[], V> createMap() {
    return new Object2ObjectLinkedOpenCustomHashMap<>(4, STRATEGY);
  }
}
