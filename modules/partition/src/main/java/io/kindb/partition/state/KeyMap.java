package io.kindb.partition.state;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.Map;

/** Creates hash maps whose keys are byte arrays. */
public final class KeyMap {
  private KeyMap() {}

  /** Returns an empty map that compares keys by content and iterates in insertion order. */
  public static <V> Map<byte[], V> createMap() {
    return new Object2ObjectLinkedOpenCustomHashMap<>(4, ByteArrays.HASH_STRATEGY);
  }
}
