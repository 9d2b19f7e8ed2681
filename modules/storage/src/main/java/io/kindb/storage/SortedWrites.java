package io.kindb.storage;

import org.jspecify.annotations.Nullable;

/** Immutable puts and deletes of one group, whose keys are distinct and ascending. */
public interface SortedWrites {
  int getCount();

  byte[] getKey(int index);

  /** Returns null for a delete. */
  byte @Nullable [] getValue(int index);

  /** Returns the heap that the writes retain. */
  long getHeapBytes();
}
