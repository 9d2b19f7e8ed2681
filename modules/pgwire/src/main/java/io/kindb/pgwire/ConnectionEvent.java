package io.kindb.pgwire;

import io.kindb.catalog.SqlException;

/** The events that other threads fire through a connection's pipeline. */
sealed interface ConnectionEvent {
  /** Close the connection once it is idle. */
  record Drain() implements ConnectionEvent {}

  /** Close the connection now, with {@code error}. */
  record Termination(SqlException error) implements ConnectionEvent {}
}
