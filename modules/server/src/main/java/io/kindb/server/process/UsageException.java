package io.kindb.server.process;

/** The arguments or the environment are invalid, so repeating the command cannot succeed. */
public final class UsageException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public UsageException(String message) {
    super(message);
  }
}
