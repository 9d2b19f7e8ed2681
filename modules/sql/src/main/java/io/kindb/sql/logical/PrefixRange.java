package io.kindb.sql.logical;

import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.expression.ScalarFunction;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.expression.Volatility;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The range of strings that a LIKE pattern or a call of {@code starts_with} can match. */
public final class PrefixRange {
  private static final ScalarFunction PREFIX =
      defineFunction("pattern_prefix", PrefixRange::extractPrefix);
  private static final ScalarFunction PREFIX_END =
      defineFunction("prefix_end", PrefixRange::findPrefixEnd);

  private PrefixRange() {}

  /** Returns the comparisons that {@code call} implies, of which there may be none. */
  public static List<BoundComparison> deriveBounds(BoundCall call, Guards guards) {
    String name = call.function().signature().name();
    if (!(name.equals("~~") || name.equals("starts_with"))
        || call.operands().getFirst().type() == SqlType.CHAR
        || call.operands().getLast().type() != SqlType.TEXT) {
      return List.of();
    }
    BoundExpression text = call.operands().getFirst();
    BoundExpression pattern = call.operands().getLast();
    BoundExpression start =
        name.equals("~~") ? new BoundCall(PREFIX, List.of(pattern), SqlType.TEXT) : pattern;
    BoundExpression end = new BoundCall(PREFIX_END, List.of(start), SqlType.TEXT);
    return guards.getOutcome(new BoundNullTest(end, true)) != Guards.Outcome.TRUE
        ? List.of()
        : List.of(
            new BoundComparison(ComparisonOperator.GREATER_OR_EQUAL, text, start),
            new BoundComparison(ComparisonOperator.LESS, text, end));
  }

  private static ScalarFunction defineFunction(
      String name, Function<String, @Nullable String> body) {
    return new ScalarFunction(
        Signature.of(name, SqlType.TEXT, SqlType.TEXT),
        Volatility.IMMUTABLE,
        /* isStrict= */ true,
        arguments -> body.apply(arguments.getText(0)));
  }

  private static String extractPrefix(String pattern) {
    var prefix = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      if (character == '%'
          || character == '_'
          || (character == '\\' && ++index == pattern.length())) {
        break;
      }
      prefix.append(pattern.charAt(index));
    }
    return prefix.toString();
  }

  /** Returns the least string, in code point order, above all that start with {@code prefix}. */
  private static @Nullable String findPrefixEnd(String prefix) {
    for (int end = prefix.length(); end > 0; ) {
      int last = prefix.codePointBefore(end);
      end -= Character.charCount(last);
      if (last < Character.MAX_CODE_POINT) {
        int next = last + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : last + 1;
        return prefix.substring(0, end) + Character.toString(next);
      }
    }
    return null;
  }
}
