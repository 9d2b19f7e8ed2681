package io.kindb.simulator.runtime;

import io.kindb.runtime.Promise;

/** Sees every call that a node serves, local ones included. It must not affect the simulation. */
public interface CallObserver {
  /** {@code response} never completes if {@code server} stops first. */
  void observeCall(SimulatedNode server, int sourceNodeId, Object request, Promise<?> response);
}
