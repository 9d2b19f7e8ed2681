package io.kindb.backup.archive;

import io.kindb.runtime.OperationalFailure;
import org.jspecify.annotations.Nullable;

/** A backup cannot be read or written, or does not have what was asked for. */
public final class BackupException extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  public BackupException(String format, @Nullable Object... values) {
    super(format.formatted(values), null, false, false);
  }
}
