package io.kindb.runtime.core;

import io.kindb.runtime.NodeRuntime;

/** What the event loops of one node share. Thread-safe. */
public interface NodeContext extends NodeRuntime {
  @Override
  AddressBook getNetwork();

  Transport getTransport();

  /** Returns the limit on the frames that each loop sends per second, or 0 for none. */
  default int getMaxFramesPerSecond() {
    return 0;
  }

  /** Returns the messenger of the loop that owns {@code shard}. */
  default LoopMessenger getMessenger(int shard) {
    return ((AbstractEventLoop) getEventLoop(shard)).getLoopMessenger();
  }
}
