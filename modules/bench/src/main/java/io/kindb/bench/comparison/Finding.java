package io.kindb.bench.comparison;

import java.sql.SQLException;

/**
 * An unexplained difference, or a case that could not be run.
 *
 * @param signature a short text that is equal for differences of the same kind
 * @param script the SQL that reproduces it, with both responses in comments
 */
public record Finding(long seed, String signature, String script) {
  /** Reports that a statement around the case failed, such as its setup or a scan of its rows. */
  public static Finding createFrom(long seed, SQLException exception) {
    String message = String.valueOf(exception.getMessage()).replace('\n', ' ');
    return new Finding(seed, "setup or scan failed", "-- Seed " + seed + ". " + message + "\n");
  }
}
