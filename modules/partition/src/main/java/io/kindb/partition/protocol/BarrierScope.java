package io.kindb.partition.protocol;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/** How many of the partitions a barrier has. Only 0.5.0 sends another value than GLOBAL. */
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
