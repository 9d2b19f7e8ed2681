package io.kindb.cli.client;

import org.jspecify.annotations.Nullable;

/** A failure whose message tells the operator what is wrong. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandException(String format, @Nullable Object... arguments) {
    super(format.formatted(arguments));
  }
}
