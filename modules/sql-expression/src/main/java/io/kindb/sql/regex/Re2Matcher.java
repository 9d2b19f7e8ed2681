package io.kindb.sql.regex;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The regular expressions of cluster version 3, for the checks and indexes that it stored. Its
 * results must never change, also where they differ from PostgreSQL's.
 */
public final class Re2Matcher implements TextMatcher {
  private record Source(String pattern, boolean ignoresCase) {}

  /** Counts the matcher's steps: for each character that it reads, one for each instruction. */
  private record CountedText(String text, int programSize, LongConsumer steps)
      implements CharSequence {
    @Override
    public char charAt(int index) {
      steps.accept(programSize);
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
  private static final Pattern REPETITION = Pattern.compile("(\\)|\\\\E)?\\{(?:\\d*,)?(\\d+),?\\}");
  private static final int MAX_EXPANDED_LENGTH = 50_000;

  /** Each thread of the matcher holds the bounds of every group. */
  private static final int MAX_CAPTURE_COUNT = 1_000_000;

  private static final Pattern IGNORE_CASE_OPTION = Pattern.compile("^\\(\\?s*i");
  private static final Pattern CHARACTER =
      Pattern.compile("(?s)\\\\x\\{0*([[:xdigit:]]{1,6})\\}|\\\\?(.)");

  /** RE2/J never finishes following the case variants of the code points in this range. */
  private static final int FIRST_UNFOLDABLE_CODE_POINT = 0x1c80;

  private static final int LAST_UNFOLDABLE_CODE_POINT = 0x1c88;

  /** In instructions and pattern characters. */
  private static final int CACHE_CAPACITY = 100_000;

  private static final LoadingCache<Source, Optional<Pattern>> COMPILED_PATTERNS =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_CAPACITY)
          .weigher(
              (Source source, Optional<Pattern> pattern) ->
                  source.pattern.length() + pattern.map(Pattern::programSize).orElse(0))
          .executor(Runnable::run)
          .build(Re2Matcher::compilePattern);

  private final Matcher matcher;

  private Re2Matcher(Pattern pattern, String text, LongConsumer steps) {
    matcher = pattern.matcher(new CountedText(text, pattern.programSize(), steps));
  }

  /** Returns null if RE2/J may never finish compiling {@code pattern}, or exhaust the heap. */
  public static @Nullable TextMatcher tryCreateMatcher(
      String pattern, boolean ignoresCase, String text, LongConsumer steps) {
    return COMPILED_PATTERNS
        .get(new Source(pattern, ignoresCase))
        .map(compiled -> new Re2Matcher(compiled, text, steps))
        .orElse(null);
  }

  @Override
  public boolean containsMatch() {
    return matcher.find();
  }

  @Override
  public boolean findNextMatch() {
    return matcher.find();
  }

  @Override
  public int getStart() {
    return matcher.start();
  }

  @Override
  public int getEnd() {
    return matcher.end();
  }

  @Override
  public int getGroupCount() {
    return matcher.groupCount();
  }

  @Override
  public @Nullable String findGroup(int number) {
    return matcher.group(number);
  }

  private static Optional<Pattern> compilePattern(Source source) {
    // An escaped backslash is respelled first, so that it cannot appear to escape what follows.
    String pattern = source.pattern.replace("\\\\", "\\x5c");
    checkComplexity(pattern);
    if (UNSUPPORTED_SYNTAX
        .matcher(source.pattern.replaceAll("^\\(\\?[is]+\\)|\\\\[\\\\(\\[]", "_"))
        .find()) {
      throw SqlException.createUnsupported(
          "a back reference, lookaround, embedded option, collating element or this escape in a regular expression");
    }
    if (exceedsMemoryLimit(pattern)
        || ((source.ignoresCase || IGNORE_CASE_OPTION.matcher(pattern).find())
            && hasUnfoldableCodePoint(pattern))) {
      return Optional.empty();
    }
    int flags =
        Pattern.DOTALL
            | (source.ignoresCase ? Pattern.CASE_INSENSITIVE : 0)
            | (LAZY_QUANTIFIER.matcher(pattern).find() ? 0 : Pattern.LONGEST_MATCH);
    try {
      return Optional.of(
          Pattern.compile(pattern.replace("\\y", "\\b").replace("\\Y", "\\B"), flags));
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

  /** Uses an upper bound of the length of {@code pattern} with its repetitions written out. */
  private static boolean exceedsMemoryLimit(String pattern) {
    double length = pattern.length();
    double groupProduct = 1;
    for (Matcher repetition = REPETITION.matcher(pattern); repetition.find(); ) {
      double count = Math.max(1, Double.parseDouble(repetition.group(2)));
      if (repetition.group(1) == null) {
        length += count;
      } else {
        groupProduct *= count;
      }
    }
    long groupCount = pattern.chars().filter(character -> character == '(').count();
    return length * groupProduct > MAX_EXPANDED_LENGTH
        || length * groupProduct * groupCount > MAX_CAPTURE_COUNT;
  }

  /** Tests each character of {@code pattern}, and each range that follows a bracket. */
  private static boolean hasUnfoldableCodePoint(String pattern) {
    boolean followsBracket = false;
    int previous = 0;
    int beforePrevious = 0;
    for (Matcher character = CHARACTER.matcher(pattern); character.find(); ) {
      String digits = character.group(1);
      int last = digits == null ? character.group(2).codePointAt(0) : Integer.parseInt(digits, 16);
      int first = followsBracket && previous == '-' ? Math.min(beforePrevious, last) : last;
      if (first <= LAST_UNFOLDABLE_CODE_POINT && last >= FIRST_UNFOLDABLE_CODE_POINT) {
        return true;
      }
      followsBracket |= last == '[';
      beforePrevious = previous;
      previous = last;
    }
    return false;
  }
}
