package io.kindb.runtime;

/** Stored data failed its checksum. The node must discard its store and join under a new id. */
public final class CorruptDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String message) {
    super(message);
  }
}
