package io.kindb.control;

import io.kindb.runtime.OperationalFailure;

/** Ends a statement outside a block, before any effect, so that it runs in a block of its own. */
public final class BlockRequiredException extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  public BlockRequiredException() {
    super(null, null, false, false);
  }
}
