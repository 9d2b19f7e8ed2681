package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.REAL;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;
import static java.util.Objects.requireNonNull;

import io.kindb.sql.search.Trigrams;
import io.kindb.sql.search.WordSimilarity;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The functions and operators of {@code pg_trgm}. */
final class TrigramFunctions {
  /**
   * A measure of similarity. Each operator that follows another has the opposite order of operands.
   */
  enum Measure {
    SIMILARITY(List.of("%"), List.of("<->")),
    WORD_SIMILARITY(List.of("<%", "%>"), List.of("<<->", "<->>")),
    STRICT_WORD_SIMILARITY(List.of("<<%", "%>>"), List.of("<<<->", "<->>>"));

    @SuppressWarnings("ImmutableEnumChecker") // The lists are immutable.
    final List<String> thresholdOperators;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> distanceOperators;

    Measure(List<String> thresholdOperators, List<String> distanceOperators) {

      this.thresholdOperators = thresholdOperators;
      this.distanceOperators = distanceOperators;
    }

    String getFunctionName() {
      return name().toLowerCase(Locale.ROOT);
    }

    String getSettingName() {
      return "pg_trgm." + getFunctionName() + "_threshold";
    }

    double getThreshold(EvaluationContext context) {
      return Double.parseDouble(requireNonNull(context.findSetting(getSettingName())));
    }

    private float computeSimilarity(Arguments arguments, int patternIndex) {
      String pattern = arguments.getText(patternIndex);
      String text = arguments.getText(1 - patternIndex);
      return (Float)
          requireNonNull(
              LongCall.limitSteps(
                      (_, steps) -> {
                        steps.addSteps(4L * (pattern.length() + text.length()));
                        return this == SIMILARITY
                            ? Trigrams.computeSimilarity(pattern, text)
                            : WordSimilarity.computeSimilarity(
                                pattern, text, this == STRICT_WORD_SIMILARITY, steps::addSteps);
                      })
                  .invoke(arguments));
    }
  }

  private TrigramFunctions() {}

  /** {@code operator} is one of the {@link Measure#thresholdOperators}. */
  static double getThreshold(String operator, EvaluationContext context) {
    return Stream.of(Measure.values())
        .filter(measure -> measure.thresholdOperators.contains(operator))
        .findFirst()
        .orElseThrow()
        .getThreshold(context);
  }

  static void register(FunctionRegistry registry) {
    for (Measure measure : Measure.values()) {
      registry.addImmutable(
          Signature.of(measure.getFunctionName(), REAL, TEXT, TEXT),
          arguments -> (double) measure.computeSimilarity(arguments, 0));
      for (int index = 0; index < measure.thresholdOperators.size(); index++) {
        int patternIndex = index;
        registry.addStable(
            Signature.of(measure.thresholdOperators.get(index), BOOLEAN, TEXT, TEXT),
            arguments ->
                measure.computeSimilarity(arguments, patternIndex)
                    >= measure.getThreshold(arguments.getContext()));
        registry.addImmutable(
            Signature.of(measure.distanceOperators.get(index), REAL, TEXT, TEXT),
            arguments -> (double) (1 - measure.computeSimilarity(arguments, patternIndex)));
      }
    }
    registry.addStable(
        Signature.of("show_limit", REAL),
        arguments -> (double) (float) Measure.SIMILARITY.getThreshold(arguments.getContext()));
    registry.addImmutable(
        Signature.of("show_trgm", TEXT_ARRAY, TEXT),
        arguments ->
            Arrays.asList(
                LongStream.of(Trigrams.collectTrigrams(arguments.getText(0)))
                    .mapToObj(Trigrams::formatTrigram)
                    .toArray()));
  }
}
