package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.CHAR;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Regular expressions. RE2/J finds one match in at most the product of the lengths of the text and
 * the pattern in steps. Back references and lookaround constraints, which need backtracking, are
 * refused.
 */
final class RegexFunctions {
  private record Source(String pattern, boolean ignoresCase) {}

  /** Counts the matcher's steps: for each character that it reads, one for each instruction. */
  private record CountedText(String text, int programSize, StepCounter steps)
      implements CharSequence {
    @Override
    public char charAt(int index) {
      steps.addSteps(programSize);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private static final int MAX_PATTERN_LENGTH = 1000;
  private static final int MAX_REPETITION_PRODUCT = 10_000;
  private static final Pattern UNSUPPORTED_SYNTAX =
      Pattern.compile(
          "\\\\[1-9mMZbBuUec]|\\\\x[[:xdigit:]](?:$|[^[:xdigit:]]|[[:xdigit:]]{2})|\\(\\?[^:]|^\\*\\*\\*|\\[\\[(?:[.=]|:[<>])");
  private static final Pattern LAZY_QUANTIFIER = Pattern.compile("[*+?}]\\?");
  private static final Pattern GROUP_REPETITION = Pattern.compile("\\)\\{(?:\\d*,)?(\\d+),?\\}");
  private static final LoadingCache<Source, Pattern> COMPILED_PATTERNS =
      Caffeine.newBuilder()
          .maximumSize(64)
          .executor(Runnable::run)
          .build(RegexFunctions::compilePattern);

  private RegexFunctions() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TEXT, CHAR)) {
      for (String operator : List.of("~", "!~", "~*", "!~*")) {
        registry.addImmutable(
            Signature.of(operator, BOOLEAN, type, TEXT),
            LongCall.limitSteps(
                (arguments, steps) ->
                    createMatcher(arguments, operator.endsWith("*"), steps).find()
                        != operator.startsWith("!")));
      }
    }
    registry.addImmutable(
        Signature.of("substring", TEXT, TEXT, TEXT),
        LongCall.limitSteps(
            (arguments, steps) -> {
              Matcher matcher = createMatcher(arguments, false, steps);
              return matcher.find() ? matcher.group(Math.min(1, matcher.groupCount())) : null;
            }));
    registry.addImmutable(
        Signature.of("regexp_match", TEXT_ARRAY, TEXT, TEXT),
        LongCall.limitSteps(
            (arguments, steps) -> {
              Matcher matcher = createMatcher(arguments, false, steps);
              return matcher.find()
                  ? IntStream.rangeClosed(Math.min(1, matcher.groupCount()), matcher.groupCount())
                      .mapToObj(matcher::group)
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

  private static Matcher createMatcher(
      Arguments arguments, boolean ignoresCase, StepCounter steps) {
    Pattern pattern = COMPILED_PATTERNS.get(new Source(arguments.getText(1), ignoresCase));
    return pattern.matcher(new CountedText(arguments.getText(0), pattern.programSize(), steps));
  }

  private static Pattern compilePattern(Source source) {
    // An escaped backslash is respelled first, so that it cannot appear to escape what follows.
    String pattern = source.pattern.replace("\\\\", "\\x5c");
    checkComplexity(pattern);
    if (UNSUPPORTED_SYNTAX
        .matcher(source.pattern.replaceAll("^\\(\\?[is]+\\)|\\\\[\\\\(\\[]", "_"))
        .find()) {
      throw SqlException.createUnsupported(
          "a back reference, lookaround, embedded option, collating element or this escape in a regular expression");
    }
    int flags =
        Pattern.DOTALL
            | (source.ignoresCase ? Pattern.CASE_INSENSITIVE : 0)
            | (LAZY_QUANTIFIER.matcher(pattern).find() ? 0 : Pattern.LONGEST_MATCH);
    try {
      return Pattern.compile(pattern.replace("\\y", "\\b").replace("\\Y", "\\B"), flags);
    } catch (PatternSyntaxException exception) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: " + exception.getDescription());
    }
  }

  /** Compilation expands counted repetitions, so nested ones multiply the program's size. */
  private static void checkComplexity(String pattern) {
    double repetitionProduct = 1;
    for (Matcher repetition = GROUP_REPETITION.matcher(pattern); repetition.find(); ) {
      repetitionProduct *= Math.max(1, Double.parseDouble(repetition.group(1)));
    }
    if (pattern.length() > MAX_PATTERN_LENGTH
        || repetitionProduct * pattern.length() > MAX_REPETITION_PRODUCT) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: regular expression is too complex");
    }
  }

  private static String replaceMatches(Arguments arguments, StepCounter steps) {
    String text = arguments.getText(0);
    String flags = arguments.getOptionalText(3, "");
    if (!Strings.trim(flags, "gi", true, true).isEmpty()) {
      throw SqlException.createUnsupported("the regular expression flags \"" + flags + "\"");
    }
    Matcher matcher = createMatcher(arguments, flags.contains("i"), steps);
    var output = new StringBuilder();
    int copiedEnd = 0;
    for (boolean isMatch = matcher.find();
        isMatch;
        isMatch = flags.contains("g") && matcher.find()) {
      steps.addSteps(arguments.getText(2).length());
      appendReplacement(
          output.append(text, copiedEnd, matcher.start()), arguments.getText(2), matcher);
      copiedEnd = matcher.end();
    }
    return output.append(text, copiedEnd, text.length()).toString();
  }

  /** Expands {@code \1} to {@code \9}, {@code \&} and a doubled backslash. */
  private static void appendReplacement(StringBuilder output, String replacement, Matcher match) {
    int index = 0;
    while (index < replacement.length()) {
      boolean hasEscape = replacement.charAt(index) == '\\' && index + 1 < replacement.length();
      int group = hasEscape ? "&123456789".indexOf(replacement.charAt(index + 1)) : -1;
      if (group < 0) {
        output.append(replacement.charAt(index));
      } else if (group <= match.groupCount() && match.start(group) >= 0) {
        output.append(match.group(group));
      }
      index += (group >= 0 || replacement.startsWith("\\\\", index)) ? 2 : 1;
      ValueLimits.checkLength(output.length());
    }
  }
}
