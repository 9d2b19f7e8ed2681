package io.kindb.partition.protocol;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/** How many of the partitions a barrier has. It decides the barrier's share of their time. */
@Since(6)
public enum BarrierScope {
  /** Any partial barrier that is not narrow, and every barrier before cluster version 6. */
  @Tag(0)
  WIDE,
  /** At most an eighth of the partitions. */
  @Tag(1)
  NARROW,
  @Tag(2)
  GLOBAL
}
