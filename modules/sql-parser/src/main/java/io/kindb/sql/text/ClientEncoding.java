package io.kindb.sql.text;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;

/**
 * An encoding in which a client or a COPY exchanges text, under PostgreSQL's name. All but UTF-8
 * have one byte for each character, so their input can be converted in arbitrary chunks.
 */
public enum ClientEncoding {
  UTF8("UTF-8"),
  /** Asks for no conversion, so that client uses UTF-8 too. */
  SQL_ASCII("UTF-8"),
  LATIN1("ISO-8859-1"),
  LATIN2("ISO-8859-2"),
  LATIN3("ISO-8859-3"),
  LATIN4("ISO-8859-4"),
  LATIN5("ISO-8859-9"),
  LATIN7("ISO-8859-13"),
  LATIN9("ISO-8859-15"),
  LATIN10("ISO-8859-16"),
  ISO_8859_5("ISO-8859-5"),
  ISO_8859_6("ISO-8859-6"),
  ISO_8859_7("ISO-8859-7"),
  ISO_8859_8("ISO-8859-8"),
  KOI8R("KOI8-R"),
  KOI8U("KOI8-U"),
  WIN866("IBM866"),
  WIN874("x-windows-874"),
  WIN1250("windows-1250"),
  WIN1251("windows-1251"),
  WIN1252("windows-1252"),
  WIN1253("windows-1253"),
  WIN1254("windows-1254"),
  WIN1255("windows-1255"),
  WIN1256("windows-1256"),
  WIN1257("windows-1257"),
  WIN1258("windows-1258");

  private final String charsetName;

  ClientEncoding(String charsetName) {
    this.charsetName = charsetName;
  }

  /** Accepts PostgreSQL's name or the charset's, and ignores case and punctuation. */
  public static ClientEncoding resolveName(String name) {
    String key = normalizeName(name);
    return Arrays.stream(values())
        .filter(
            encoding ->
                key.equals(normalizeName(encoding.name()))
                    || key.equals(normalizeName(encoding.charsetName))
                    || (key.equals("UNICODE") && encoding == UTF8))
        .findFirst()
        .orElseThrow(() -> SqlException.createUnsupported("the encoding \"%s\"".formatted(name)));
  }

  private static String normalizeName(String name) {
    return name.replaceAll("[^a-zA-Z0-9]", "").toUpperCase(Locale.ROOT);
  }

  public boolean isUtf8() {
    return this == UTF8 || this == SQL_ASCII;
  }

  /** Throws 22021 for malformed UTF-8 or a zero byte, and 22P05 for an unassigned byte. */
  public String decode(byte[] bytes) {
    return Utf8.decode(convertToUtf8(bytes));
  }

  public byte[] convertToUtf8(byte[] bytes) {
    if (isUtf8()) {
      return bytes;
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      return getCharset().newDecoder().decode(input).toString().getBytes(StandardCharsets.UTF_8);
    } catch (CharacterCodingException _) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "character with byte sequence 0x%02x in encoding \"%s\" has no equivalent in encoding \"UTF8\""
              .formatted(input.get(), this));
    }
  }

  /** Throws 22P05 for a character that the encoding lacks. */
  public byte[] encode(String text) {
    if (isUtf8()) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
    CharBuffer input = CharBuffer.wrap(text);
    try {
      ByteBuffer output = getCharset().newEncoder().encode(input);
      var bytes = new byte[output.remaining()];
      output.get(bytes);
      return bytes;
    } catch (CharacterCodingException _) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "character U+%04X has no equivalent in encoding \"%s\""
              .formatted(text.codePointAt(input.position()), this));
    }
  }

  public Charset getCharset() {
    return isUtf8() ? StandardCharsets.UTF_8 : Charset.forName(charsetName);
  }
}
