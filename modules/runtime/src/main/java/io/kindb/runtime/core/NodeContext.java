package io.kindb.runtime.core;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import java.util.List;

/** What the event loops of one node share. Thread-safe. */
public interface NodeContext extends NodeRuntime {
  int LOOPS_PER_IO_LOOP = 3;

  @Override
  AddressBook getNetwork();

  Transport getTransport();

  /**
   * Returns the loops that send and receive frames: those of {@link #countIoLoops}, whose indexes
   * follow those of {@link #getEventLoops}, or else the only event loop.
   */
  List<EventLoop> getIoLoops();

  /**
   * Returns the number of further loops that own the connections. A single loop owns them itself.
   */
  static int countIoLoops(int loopCount) {
    return loopCount == 1 || Tuning.io == 0 ? 0 : Math.ceilDiv(loopCount, LOOPS_PER_IO_LOOP);
  }

  /** Returns the messenger of the I/O loop that owns the connections with {@code nodeId}. */
  default LoopMessenger getIoMessenger(int nodeId) {
    List<EventLoop> ioLoops = getIoLoops();
    return ((AbstractEventLoop) ioLoops.get(Math.floorMod(nodeId, ioLoops.size())))
        .getLoopMessenger();
  }

  /** Returns whether every loop delays frames as if it were busy with many peers. For tests. */
  default boolean isPacingForced() {
    return false;
  }

  /** Returns the messenger of the loop that owns {@code shard}. */
  default LoopMessenger getMessenger(int shard) {
    return ((AbstractEventLoop) getEventLoop(shard)).getLoopMessenger();
  }
}
