package io.kindb.replication;

import io.kindb.runtime.Tag;

/**
 * Whether a node's process wants work. In every phase its replicas vote and follow their leaders.
 */
public enum NodePhase {
  @Tag(0)
  RUNNING,
  /** It is compiling its code, and accepts no clients yet. */
  @Tag(1)
  WARMING_UP,
  /** It is about to exit, and would lose the messages that it is forwarding then. */
  @Tag(2)
  STOPPING
}
