package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.ANY;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.sql.type.TypeErrors;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One call of {@code format}. */
final class FormatFunction {
  private static final Pattern SPECIFIER =
      Pattern.compile(
          "%%|%(?:(?<position>\\d++)\\$)?(?<flags>-*+)(?:(?<width>\\d++)|(?<star>\\*)(?:(?<widthPosition>\\d++)\\$)?)?(?<type>[sIL]?)");

  private final Arguments arguments;
  private int lastIndex;

  private FormatFunction(Arguments arguments) {
    this.arguments = arguments;
  }

  static void register(FunctionRegistry registry) {
    for (Signature signature :
        List.of(
            Signature.of("format", TEXT, TEXT), Signature.ofVariadic("format", TEXT, TEXT, ANY))) {
      registry.addNullAccepting(
          signature,
          arguments ->
              arguments.findValue(0) instanceof String template
                  ? new FormatFunction(arguments).fillTemplate(template)
                  : null);
    }
  }

  static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private String fillTemplate(String template) {
    var result = new StringBuilder();
    Matcher specifier = SPECIFIER.matcher(template);
    int endIndex = 0;
    while (specifier.find()) {
      result.append(template, endIndex, specifier.start());
      result.append(specifier.group("type") == null ? "%" : formatArgument(specifier));
      ValueLimits.checkLength(result.length());
      endIndex = specifier.end();
    }
    return result.append(template, endIndex, template.length()).toString();
  }

  private String formatArgument(Matcher specifier) {
    if (specifier.group("type").isEmpty()) {
      throw TypeErrors.createInvalidParameter(
          "unrecognized or unterminated format() type specifier");
    }
    long width = specifier.group("width") == null ? 0 : parseInteger(specifier.group("width"));
    if (specifier.group("star") != null) {
      width =
          parseInteger(
              Objects.requireNonNullElse(readArgument(specifier.group("widthPosition")), "0"));
    }
    String value = readArgument(specifier.group("position"));
    String text =
        switch (specifier.group("type")) {
          case "s" -> value == null ? "" : value;
          case "L" -> value == null ? "NULL" : quoteLiteral(value);
          default -> {
            if (value == null) {
              throw new SqlException(
                  SqlState.NULL_VALUE_NOT_ALLOWED,
                  "null values cannot be formatted as an SQL identifier");
            }
            yield Identifiers.quoteIdentifier(value);
          }
        };
    long paddingLength = Math.max(0, Math.abs(width) - Strings.countCharacters(text));
    ValueLimits.reserveText(paddingLength + text.length(), arguments.getContext());
    String padding = " ".repeat((int) paddingLength);
    return width < 0 || !specifier.group("flags").isEmpty() ? text + padding : padding + text;
  }

  /** Returns the text of the argument at {@code position}, or of the next one if that is null. */
  private @Nullable String readArgument(@Nullable String position) {
    lastIndex = position == null ? lastIndex + 1 : parseInteger(position);
    if (lastIndex == 0 || lastIndex >= arguments.getCount()) {
      throw TypeErrors.createInvalidParameter("format() has no argument " + lastIndex);
    }
    Object value = arguments.findValue(lastIndex);
    return value == null
        ? null
        : arguments.getOutputStyle().formatValue(arguments.getType(lastIndex), value);
  }

  private static int parseInteger(String text) {
    return ((Long) TypeCodec.of(SqlType.INTEGER).parseText(text, ZoneOffset.UTC)).intValue();
  }
}
