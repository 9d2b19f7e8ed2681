package io.kindb.runtime;

/**
 * A message or request that no client may be waiting for. Where frames are costly, a deferrable one
 * waits for the next frame to its destination, for {@link #MAX_DELAY_MILLIS} at most. So does the
 * response to a deferrable request. The order of messages on a connection does not change.
 */
public interface Deferrable {
  long MAX_DELAY_MILLIS = 40;

  boolean isDeferrable();

  static boolean isDeferrable(Object payload) {
    return payload instanceof Deferrable deferrable && deferrable.isDeferrable();
  }
}
