package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.CHAR;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.kindb.catalog.SqlException;
import io.kindb.sql.regex.Regex;
import io.kindb.sql.regex.RegexMatcher;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** The operators and functions of regular expressions. */
final class RegexFunctions {
  private record Source(String pattern, boolean ignoresCase) {}

  /** In the units of {@link Regex#getSize}, which take about 100 bytes each. */
  private static final int CACHE_CAPACITY = 100_000;

  private static final LoadingCache<Source, Regex> COMPILED_PATTERNS =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_CAPACITY)
          .weigher((Source source, Regex regex) -> source.pattern.length() + regex.getSize())
          .executor(Runnable::run)
          .build(source -> Regex.compilePattern(source.pattern, source.ignoresCase));

  private RegexFunctions() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TEXT, CHAR)) {
      for (String operator : List.of("~", "!~", "~*", "!~*")) {
        registry.addImmutable(
            Signature.of(operator, BOOLEAN, type, TEXT),
            LongCall.limitSteps(
                (arguments, steps) ->
                    createMatcher(arguments, operator.endsWith("*"), steps).containsMatch()
                        != operator.startsWith("!")));
      }
    }
    registry.addImmutable(
        Signature.of("substring", TEXT, TEXT, TEXT),
        LongCall.limitSteps(
            (arguments, steps) -> {
              RegexMatcher matcher = createMatcher(arguments, false, steps);
              return matcher.findNextMatch()
                  ? matcher.findGroup(Math.min(1, matcher.getGroupCount()))
                  : null;
            }));
    registry.addImmutable(
        Signature.of("regexp_match", TEXT_ARRAY, TEXT, TEXT),
        LongCall.limitSteps(
            (arguments, steps) -> {
              RegexMatcher matcher = createMatcher(arguments, false, steps);
              return matcher.findNextMatch()
                  ? IntStream.rangeClosed(
                          Math.min(1, matcher.getGroupCount()), matcher.getGroupCount())
                      .mapToObj(matcher::findGroup)
                      .toList()
                  : null;
            }));
    registry.addImmutable(
        Signature.of("regexp_replace", TEXT, TEXT, TEXT, TEXT),
        LongCall.limitSteps(RegexFunctions::replaceMatches));
    registry.addImmutable(
        Signature.of("regexp_replace", TEXT, TEXT, TEXT, TEXT, TEXT),
        LongCall.limitSteps(RegexFunctions::replaceMatches));
  }

  private static RegexMatcher createMatcher(
      Arguments arguments, boolean ignoresCase, StepCounter steps) {
    return COMPILED_PATTERNS
        .get(new Source(arguments.getText(1), ignoresCase))
        .createMatcher(arguments.getText(0), steps::addSteps);
  }

  private static String replaceMatches(Arguments arguments, StepCounter steps) {
    String text = arguments.getText(0);
    String flags = arguments.getOptionalText(3, "");
    if (!Strings.trim(flags, "gi", true, true).isEmpty()) {
      throw SqlException.createUnsupported("the regular expression flags \"" + flags + "\"");
    }
    RegexMatcher matcher = createMatcher(arguments, flags.contains("i"), steps);
    var output = new StringBuilder();
    int copiedEnd = 0;
    for (boolean isMatch = matcher.findNextMatch();
        isMatch;
        isMatch = flags.contains("g") && matcher.findNextMatch()) {
      steps.addSteps(arguments.getText(2).length());
      appendReplacement(
          output.append(text, copiedEnd, matcher.getStart()), arguments.getText(2), matcher);
      copiedEnd = matcher.getEnd();
    }
    return output.append(text, copiedEnd, text.length()).toString();
  }

  /** Expands {@code \1} to {@code \9}, {@code \&} and a doubled backslash. */
  private static void appendReplacement(
      StringBuilder output, String replacement, RegexMatcher match) {
    int index = 0;
    while (index < replacement.length()) {
      boolean hasEscape = replacement.charAt(index) == '\\' && index + 1 < replacement.length();
      int group = hasEscape ? "&123456789".indexOf(replacement.charAt(index + 1)) : -1;
      if (group < 0) {
        output.append(replacement.charAt(index));
      } else if (group <= match.getGroupCount()) {
        output.append(Objects.requireNonNullElse(match.findGroup(group), ""));
      }
      index += (group >= 0 || replacement.startsWith("\\\\", index)) ? 2 : 1;
      ValueLimits.checkLength(output.length());
    }
  }
}
