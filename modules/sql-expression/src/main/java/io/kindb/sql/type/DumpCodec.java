package io.kindb.sql.type;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.io.IOException;
import java.time.ZoneId;
import java.util.regex.Pattern;

/**
 * The formats of a JSON or timestamp type in a dump. Input includes the text of values that are
 * beyond the type's limits, which cluster version 3 could store.
 */
record DumpCodec(SqlType type) implements TypeCodec {
  /** Bounds the memory of the parser. PostgreSQL's default stack allows fewer levels. */
  private static final int MAX_NESTING_DEPTH = 100_000;

  private static final JsonFactory FACTORY =
      JsonText.createFactory(MAX_NESTING_DEPTH, Long.MAX_VALUE);
  private static final Pattern NORMALIZED_NUMBER =
      Pattern.compile(
          "(?!-[0.]++$)-?\\d{1,%d}+(\\.\\d{1,%d}+)?"
              .formatted(Numerics.MAX_INTEGER_DIGITS, Numerics.MAX_SCALE));

  @Override
  public Object parseText(String text, ZoneId zone) {
    try {
      return type.getCodec().parseText(text, zone);
    } catch (SqlException error) {
      if (type.getCategory() == TypeCategory.DATETIME
          && text.equals(formatText(DateTimes.END_TIMESTAMP, zone))) {
        return DateTimes.END_TIMESTAMP;
      }
      if (error.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw error;
      }
      return parseLargeJson(text);
    }
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return type.getCodec().formatText(value, zone);
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return type.getCodec().readBinary(reader);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    type.getCodec().writeBinary(writer, value);
  }

  /** Normalizing needs the value in memory, so it keeps the limits on levels and tokens. */
  private String parseLargeJson(String text) {
    if (type == SqlType.JSON) {
      JsonText.readDocument(FACTORY, text, JsonParser::skipChildren);
      return text;
    }
    return JsonText.readDocument(FACTORY, text, parser -> isNormalized(parser, text))
        ? text
        : JsonNormalizer.normalizeText(text, new DigitCounter(/* limitsOnlyLength= */ true));
  }

  private static boolean isNormalized(JsonParser parser, String text) throws IOException {
    var output = new StringBuilder(text.length());
    boolean hasNormalizedTokens = true;
    String separator = "";
    do {
      JsonToken token = parser.currentToken();
      output.append(token.isStructEnd() ? "" : separator);
      if (token == JsonToken.FIELD_NAME || token == JsonToken.VALUE_STRING) {
        JsonText.appendString(output, JsonText.readString(parser));
      } else {
        output.append(parser.getText());
      }
      if (token == JsonToken.FIELD_NAME) {
        JsonStreamContext object = parser.getParsingContext();
        hasNormalizedTokens &=
            !(object.getCurrentValue() instanceof String previousKey)
                || JsonValue.KEY_ORDER.compare(previousKey, parser.getText()) < 0;
        object.setCurrentValue(parser.getText());
      } else if (token.isNumeric()) {
        hasNormalizedTokens &= NORMALIZED_NUMBER.matcher(parser.getText()).matches();
      }
      separator = token == JsonToken.FIELD_NAME ? ": " : token.isStructStart() ? "" : ", ";
    } while (!parser.getParsingContext().inRoot() && parser.nextToken() != null);
    return hasNormalizedTokens && text.contentEquals(output);
  }
}
