package io.kindb.bench.mix;

import io.kindb.bench.model.ViolationLog;
import java.util.List;
import java.util.Locale;

/**
 * The verdict on a run.
 *
 * @param rowCount the rows that the final check read; 0 if it was skipped
 * @param violations the descriptions of the first violations
 */
public record Verification(long rowCount, long violationCount, List<String> violations) {
  public static Verification createFrom(long rowCount, ViolationLog log) {
    return new Verification(rowCount, log.getCount(), log.getDescriptions());
  }

  public boolean hasPassed() {
    return violationCount == 0;
  }

  public String formatText() {
    if (hasPassed() && rowCount == 0) {
      return "No wrong answer. The tables were not compared with the model."
          + System.lineSeparator();
    }
    if (hasPassed()) {
      return String.format(
          Locale.ROOT,
          "Model check passed: no wrong answer, and all %,d rows are as expected.%n",
          rowCount);
    }
    var text =
        new StringBuilder(
            String.format(
                Locale.ROOT, "Model check FAILED with %,d violations:%n", violationCount));
    violations.forEach(
        violation -> text.append("  ").append(violation).append(System.lineSeparator()));
    return text.toString();
  }
}
