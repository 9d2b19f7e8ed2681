package io.kindb.txn;

/** When one event loop last heard from a node, whichever partition answered. */
final class NodeActivity {
  long lastResponseMillis = Long.MIN_VALUE;
  long nextPingMillis = Long.MIN_VALUE;
}
