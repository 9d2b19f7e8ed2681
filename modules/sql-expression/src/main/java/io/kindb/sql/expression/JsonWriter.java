package io.kindb.sql.expression;

import io.kindb.sql.type.JsonText;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeErrors;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds JSON text from SQL values, with the spacing of PostgreSQL's {@code json} functions. */
final class JsonWriter {
  private static final Pattern HOUR_OFFSET = Pattern.compile("T.*[+-]\\d\\d(?=$| )");

  private final StringBuilder output = new StringBuilder();
  private final OutputStyle style;

  JsonWriter(OutputStyle style) {
    this.style = style;
  }

  int getLength() {
    return output.length();
  }

  JsonWriter appendText(String text) {
    ValueLimits.checkLength((long) output.length() + text.length());
    output.append(text);
    return this;
  }

  JsonWriter appendValue(SqlType type, @Nullable Object value) {
    return switch (value) {
      case null -> appendText("null");
      case List<?> elements -> appendArray(type.getElementType(), elements);
      case Object[] fields -> appendRow(type, fields);
      default -> {
        String text = formatScalar(type, value);
        yield isUnquoted(type, value) ? appendText(text) : appendString(text);
      }
    };
  }

  /** {@code value} is not null. */
  JsonWriter appendKey(SqlType type, Object value) {
    if (type.isArray() || type.isRow() || type == SqlType.JSON || type == SqlType.JSONB) {
      throw TypeErrors.createInvalidParameter(
          "key value must be scalar, not array, composite, or json");
    }
    return appendString(formatScalar(type, value));
  }

  /** Returns the text so far, followed by {@code suffix}, as a value of {@code resultType}. */
  String buildValue(SqlType resultType, String suffix) {
    String text = output + suffix;
    return resultType == SqlType.JSON ? text : JsonFunctions.formatResult(JsonText.parse(text));
  }

  private JsonWriter appendString(String text) {
    JsonText.appendString(output, text);
    ValueLimits.checkLength(output.length());
    return this;
  }

  private JsonWriter appendArray(SqlType elementType, List<?> elements) {
    appendText("[");
    for (int index = 0; index < elements.size(); index++) {
      appendText(index == 0 ? "" : ",").appendValue(elementType, elements.get(index));
    }
    return appendText("]");
  }

  private JsonWriter appendRow(SqlType type, @Nullable Object[] values) {
    appendText("{");
    for (int index = 0; index < values.length; index++) {
      SqlType.Field field = type.getFields().get(index);
      appendText(index == 0 ? "" : ",")
          .appendString(field.name())
          .appendText(":")
          .appendValue(field.type(), values[index]);
    }
    return appendText("}");
  }

  private String formatScalar(SqlType type, Object value) {
    if (value instanceof Boolean) {
      return value.toString();
    }
    String text = style.formatValue(type, value);
    if (type != SqlType.TIMESTAMP && type != SqlType.TIMESTAMPTZ) {
      return text;
    }
    return HOUR_OFFSET.matcher(text.replaceFirst(" ", "T")).replaceFirst("$0:00");
  }

  private static boolean isUnquoted(SqlType type, Object value) {
    return switch (type.getKind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB -> true;
      case REAL, DOUBLE -> Double.isFinite((Double) value);
      default -> false;
    };
  }
}
