package io.kindb.sql.logical;

import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The range of strings that a LIKE pattern or a call of {@code starts_with} can match. */
public final class PrefixRange {
  private PrefixRange() {}

  /** Returns the comparisons that {@code call} implies, of which there may be none. */
  public static List<BoundComparison> deriveBounds(BoundCall call) {
    String name = call.function().signature().name();
    if (!(name.equals("~~") || name.equals("starts_with"))
        || call.operands().getFirst().type() == SqlType.CHAR
        || !(call.operands().getLast() instanceof BoundConstant(String pattern, _, _))) {
      return List.of();
    }
    String prefix = name.equals("~~") ? extractPrefix(pattern) : pattern;
    String end = findPrefixEnd(prefix);
    BoundExpression text = call.operands().getFirst();
    return end == null
        ? List.of()
        : List.of(
            new BoundComparison(
                ComparisonOperator.GREATER_OR_EQUAL, text, new BoundConstant(prefix, SqlType.TEXT)),
            new BoundComparison(
                ComparisonOperator.LESS, text, new BoundConstant(end, SqlType.TEXT)));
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
