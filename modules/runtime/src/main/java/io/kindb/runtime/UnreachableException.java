package io.kindb.runtime;

/** A call timed out or lost its connection. The request may or may not have been handled. */
public final class UnreachableException extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  public UnreachableException(String message) {
    super(message, null, false, false);
  }
}
