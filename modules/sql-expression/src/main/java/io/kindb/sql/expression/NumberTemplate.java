package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NUMERIC;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.SqlException;
import io.kindb.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} of an exact number, for templates of digits, commas and a decimal point. */
final class NumberTemplate {
  private static final int MAX_TEMPLATE_LENGTH = 200;
  private static final Pattern TEMPLATE =
      Pattern.compile("(?<fill>FM|fm)?(?<whole>[09]++(?:,[09]++)*+)(?:\\.(?<fraction>[09]++))?");

  private NumberTemplate() {}

  static void register(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("to_char", TEXT, NUMERIC, TEXT),
        arguments -> formatNumber(arguments.getNumeric(0), arguments.getText(1)));
    for (SqlType type : List.of(SMALLINT, INTEGER, BIGINT)) {
      registry.addStable(
          Signature.of("to_char", TEXT, type, TEXT),
          arguments ->
              formatNumber(BigDecimal.valueOf(arguments.getLong(0)), arguments.getText(1)));
    }
  }

  private static String formatNumber(BigDecimal value, String template) {
    Matcher parts = TEMPLATE.matcher(template);
    if (template.length() > MAX_TEMPLATE_LENGTH || !parts.matches()) {
      throw SqlException.createUnsupported(
          "to_char of a number with other than FM, 0, 9, commas and a decimal point");
    }
    boolean isPadded = parts.group("fill") == null;
    String whole = parts.group("whole");
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "");
    BigDecimal rounded = value.setScale(fraction.length(), RoundingMode.HALF_UP);
    String sign = rounded.signum() < 0 ? "-" : "";
    String digits = rounded.abs().toBigInteger().toString();
    String text;
    if (digits.length() > whole.replace(",", "").length()) {
      text = sign + template.substring(parts.start("whole")).replaceAll("[09]", "#");
    } else if (fraction.isEmpty()) {
      text = sign + formatWholePart(digits, whole);
    } else {
      String decimals = rounded.abs().toPlainString().substring(digits.length() + 1);
      int decimalCount =
          isPadded
              ? decimals.length()
              : Math.max(fraction.lastIndexOf('0') + 1, decimals.replaceAll("0+$", "").length());
      boolean omitsZero = digits.equals("0") && decimalCount > 0;
      text =
          sign
              + formatWholePart(omitsZero ? "" : digits, whole)
              + "."
              + decimals.substring(0, decimalCount);
    }
    return isPadded ? " ".repeat(template.length() + 1 - text.length()) + text : text;
  }

  /** Fills {@code template} from its end, until the digits are used and its first 0 is passed. */
  private static String formatWholePart(String digits, String template) {
    int firstZeroIndex = template.contains("0") ? template.indexOf('0') : template.length();
    var reversed = new StringBuilder();
    int digitCount = digits.length();
    for (int index = template.length() - 1; digitCount > 0 || index >= firstZeroIndex; index--) {
      reversed.append(
          template.charAt(index) == ',' ? ',' : digitCount > 0 ? digits.charAt(--digitCount) : '0');
    }
    return reversed.reverse().toString();
  }
}
