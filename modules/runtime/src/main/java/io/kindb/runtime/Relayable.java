package io.kindb.runtime;

/**
 * A request that may pass through a third node, and so may its response. Where frames are costly,
 * two hops over links that have frequent frames are faster than one over a link that has few. The
 * request is sent again, directly, if its response is late or the relay's link is silent.
 */
public interface Relayable {
  boolean isRelayable();

  static boolean isRelayable(Object request) {
    return request instanceof Relayable relayable && relayable.isRelayable();
  }
}
