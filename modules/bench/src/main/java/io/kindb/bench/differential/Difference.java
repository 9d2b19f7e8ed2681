package io.kindb.bench.differential;

import io.kindb.bench.comparison.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement on which the two systems disagree.
 *
 * @param transaction the earlier statements since BEGIN; empty outside a transaction
 * @param contentsBefore the reference's rows before the statement
 */
record Difference(
    TestStatement statement,
    List<TestStatement> transaction,
    Contents contentsBefore,
    Effect reference,
    Effect subject) {
  /**
   * What a statement did on one system.
   *
   * @param contents the rows afterwards; null if they were not read
   * @param schemaObjects the schema afterwards; null if it was not read
   */
  record Effect(
      Outcome outcome, @Nullable Contents contents, @Nullable List<String> schemaObjects) {
    Effect(Outcome outcome, @Nullable Contents contents) {
      this(outcome, contents, null);
    }

    boolean matchesEffect(Effect other) {
      return outcome.matchesOutcome(other.outcome)
          && (contents == null || other.contents == null || contents.equals(other.contents))
          && matchesSchema(other);
    }

    boolean matchesSchema(Effect other) {
      return schemaObjects == null
          || other.schemaObjects == null
          || schemaObjects.equals(other.schemaObjects);
    }

    boolean hasFailed() {
      return outcome instanceof Outcome.Failure;
    }

    /** Returns the SQLSTATE, or "ok". */
    String getStatus() {
      return outcome.getStatus();
    }
  }

  /** Returns a short text that is equal for differences of the same kind. */
  String getSignature() {
    return "%s: reference %s, subject %s%s"
        .formatted(
            statement.sql().split("[ :]", 2)[0],
            reference.getStatus(),
            subject.getStatus(),
            reference.matchesSchema(subject) ? "" : ", another schema");
  }

  List<String> describeLines() {
    var lines =
        new ArrayList<>(
            List.of("reference: " + reference.outcome(), "subject:   " + subject.outcome()));
    List<String> expectedObjects = reference.schemaObjects();
    List<String> actualObjects = subject.schemaObjects();
    if (expectedObjects != null && actualObjects != null) {
      expectedObjects.stream()
          .filter(line -> !actualObjects.contains(line))
          .forEach(line -> lines.add("only in the reference: " + line));
      actualObjects.stream()
          .filter(line -> !expectedObjects.contains(line))
          .forEach(line -> lines.add("only in the subject:   " + line));
    }
    Contents expected = reference.contents();
    Contents actual = subject.contents();
    if (expected != null && actual != null && !expected.equals(actual)) {
      lines.add("rows only in the reference: " + expected.describeRowsMissingFrom(actual));
      lines.add("rows only in the subject:   " + actual.describeRowsMissingFrom(expected));
    }
    return lines;
  }
}
