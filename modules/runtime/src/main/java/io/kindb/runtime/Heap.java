package io.kindb.runtime;

/** The heap of a process, as its garbage collector reports it. */
public interface Heap {
  long getMaxBytes();

  /** Returns what the latest collection has left, which may include garbage. */
  long getRetainedBytes();

  /** Runs a full collection, and returns the size of the live objects. */
  long measureLiveBytes();
}
