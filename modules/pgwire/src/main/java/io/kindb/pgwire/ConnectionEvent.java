package io.kindb.pgwire;

/** The events that other threads fire through a connection's pipeline. */
enum ConnectionEvent {
  /** Close the connection once it is idle. */
  DRAIN
}
