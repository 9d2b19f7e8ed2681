package io.kindb.replication;

import io.kindb.runtime.Tag;

/** How much free space a node's disk has. The constants are in order of severity. */
public enum DiskState {
  @Tag(0)
  SUFFICIENT,
  /** The node receives no replica, and sheds some of its own if other nodes have space. */
  @Tag(1)
  LOW,
  /** In addition, the partitions that the node holds accept no new data. */
  @Tag(2)
  FULL
}
