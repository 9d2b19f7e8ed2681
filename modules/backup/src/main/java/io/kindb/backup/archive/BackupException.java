package io.kindb.backup.archive;

import io.kindb.runtime.OperationalFailure;
import org.jspecify.annotations.Nullable;

/** A backup cannot be read or written, or does not have what was asked for. */
public sealed class BackupException extends RuntimeException implements OperationalFailure {
  private static final long serialVersionUID = 1;

  /** The destination has answered, but an object is missing or corrupt. */
  public static final class Damage extends BackupException {
    private static final long serialVersionUID = 1;

    Damage(String format, @Nullable Object... values) {
      super(format, values);
    }
  }

  public BackupException(String format, @Nullable Object... values) {
    super(format.formatted(values), null, false, false);
  }
}
