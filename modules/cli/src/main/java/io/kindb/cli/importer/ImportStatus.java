package io.kindb.cli.importer;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * @param lagMillis the age of the oldest change of the source that may be missing, or null if
 *     unknown
 * @param detail the progress within {@code phase}
 * @param error why the import has stopped until an operator acts, or null
 */
public record ImportStatus(
    Phase phase, @Nullable Long lagMillis, String detail, @Nullable String error) {
  /**
   * An import passes through these in order, and can reach {@link #ABORTED} from any before {@link
   * #DRAINED}.
   */
  public enum Phase {
    /** The database has no import, or it has been finished or aborted. */
    NONE,
    COPYING,
    /** The tables are brought to one LSN, and their foreign keys are validated. */
    VALIDATING,
    FOLLOWING,
    /** All rows and sequence values have arrived. Only the lock remains to be removed. */
    DRAINED,
    /** The copy remains to be removed. */
    ABORTED;

    boolean isFinal() {
      return this == DRAINED || this == ABORTED;
    }
  }

  static final ImportStatus NONE = new ImportStatus(Phase.NONE, null, "", null);

  public String getStateName() {
    return error != null ? "failed" : phase.name().toLowerCase(Locale.ROOT);
  }

  public String formatLine() {
    return getStateName()
        + (lagMillis == null ? "" : ", %,d ms behind".formatted(lagMillis))
        + (error != null ? ": " + error : detail.isEmpty() ? "" : ": " + detail);
  }
}
