package io.kindb.backup.protocol;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/**
 * What a node knows about its cluster's right to the backup. A later constant overrides an earlier.
 */
@Since(6)
public enum Ownership {
  /** The store was created empty, and no coordinator has reached it yet. */
  @Tag(1)
  UNKNOWN,

  /** The store may be a copy, or has joined a cluster that consists of copies. */
  @Tag(2)
  COPY,

  /** The store has belonged to the owner, and has been neither copied nor moved since. */
  @Tag(3)
  OWNER
}
