package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.search.SearchConfiguration;
import io.kindb.sql.text.Utf8;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;

/** The formats of the types whose values are strings. Their binary form is their text in UTF-8. */
record StringCodec(SqlType type) implements TypeCodec {
  private static final int JSONB_FORMAT_VERSION = 1;
  private static final int MAX_NAME_BYTES = 63;

  @Override
  public Object parseText(String text, ZoneId zone) {
    return normalize(text);
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return (String) value;
  }

  @Override
  public TypeCodec withDumpLimits() {
    return type == SqlType.JSON || type == SqlType.JSONB ? new DumpCodec(type) : this;
  }

  @Override
  public Object readBinary(ByteReader reader) {
    refuseBinaryConfiguration();
    if (type == SqlType.JSONB && reader.readByte() != JSONB_FORMAT_VERSION) {
      throw TypeErrors.createInvalidBinary(type);
    }
    return normalize(Utf8.decode(reader.readRaw(reader.getRemaining())));
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    refuseBinaryConfiguration();
    var text = (String) value;
    if (type == SqlType.JSONB) {
      writer.writeByte(JSONB_FORMAT_VERSION);
    } else if (type == SqlType.INTERNAL_CHAR && text.isEmpty()) {
      writer.writeByte(0);
    }
    writer.writeRaw(text.getBytes(StandardCharsets.UTF_8));
  }

  /** PostgreSQL's format is an OID, which differs between its releases. */
  private void refuseBinaryConfiguration() {
    if (type == SqlType.REGCONFIG) {
      throw SqlException.createUnsupported("the binary format of regconfig");
    }
  }

  private String normalize(String text) {
    return switch (type.getKind()) {
      case JSONB -> JsonNormalizer.normalizeText(text, new DigitCounter());
      case JSON -> {
        JsonSource.validate(text);
        yield text;
      }
      case NAME -> Utf8.truncateText(text, MAX_NAME_BYTES);
      case INTERNAL_CHAR ->
          text.matches("\\\\[0-3][0-7]{2}") ? decodeOctalEscape(text) : Utf8.truncateText(text, 1);
      case VOID -> "";
      case REGCONFIG -> SearchConfiguration.parseName(text).getSqlName();

      default -> text;
    };
  }

  private static String decodeOctalEscape(String escape) {
    String character = escape.translateEscapes();
    if (character.charAt(0) > Byte.MAX_VALUE) {
      throw SqlException.createUnsupported("a \"char\" value outside ASCII");
    }
    return character.equals("\0") ? "" : character;
  }
}
