package io.kindb.replication;

/**
 * The store is corrupt or has been rolled back. The node must discard it and join under a new id.
 */
public final class InvalidStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidStoreException(String message) {
    super(message);
  }
}
