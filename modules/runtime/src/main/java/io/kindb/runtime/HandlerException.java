package io.kindb.runtime;

/**
 * A call reached its handler, which failed with a defect. The destination has reported the defect,
 * and is not at fault as a node. The request may have had a part of its effect.
 */
public final class HandlerException extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  public HandlerException(String message) {
    super(message, null, false, false);
  }
}
