package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BYTEA;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.SqlException;
import io.kindb.sql.text.Utf8;
import io.kindb.sql.type.TypeCodec;
import io.kindb.sql.type.TypeErrors;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** The functions on {@code bytea} and {@code uuid}, and the digests. */
final class BinaryFunctions {
  private static final int BASE64_LINE_LENGTH = 76;

  private BinaryFunctions() {}

  static void register(FunctionRegistry registry) {
    for (String name : List.of("length", "octet_length")) {
      registry.addImmutable(
          Signature.of(name, INTEGER, BYTEA), arguments -> (long) arguments.getBytes(0).length);
    }
    registry.addImmutable(
        Signature.of("||", BYTEA, BYTEA, BYTEA),
        arguments -> {
          int length = arguments.getBytes(0).length + arguments.getBytes(1).length;
          ValueLimits.checkLength(length);
          return ByteBuffer.allocate(length)
              .put(arguments.getBytes(0))
              .put(arguments.getBytes(1))
              .array();
        });
    registry.addImmutable(
        Signature.of("md5", TEXT, TEXT),
        arguments ->
            HexFormat.of()
                .formatHex(
                    computeDigest("MD5", arguments.getText(0).getBytes(StandardCharsets.UTF_8))));
    registry.addImmutable(
        Signature.of("md5", TEXT, BYTEA),
        arguments -> HexFormat.of().formatHex(computeDigest("MD5", arguments.getBytes(0))));
    for (int bitCount : List.of(224, 256, 384, 512)) {
      registry.addImmutable(
          Signature.of("sha" + bitCount, BYTEA, BYTEA),
          arguments -> computeDigest("SHA-" + bitCount, arguments.getBytes(0)));
    }
    registry.addImmutable(
        Signature.of("encode", TEXT, BYTEA, TEXT),
        arguments -> encodeBytes(arguments.getBytes(0), arguments.getText(1)));
    registry.addImmutable(
        Signature.of("decode", BYTEA, TEXT, TEXT),
        arguments -> decodeBytes(arguments.getText(0), arguments.getText(1)));
    registry.addImmutable(
        Signature.of("convert_to", BYTEA, TEXT, NAME),
        arguments -> {
          checkEncoding(arguments.getText(1));
          return arguments.getText(0).getBytes(StandardCharsets.UTF_8);
        });
    registry.addImmutable(
        Signature.of("convert_from", TEXT, BYTEA, NAME),
        arguments -> {
          checkEncoding(arguments.getText(1));
          return Utf8.decode(arguments.getBytes(0));
        });
  }

  static byte[] computeDigest(String algorithm, byte[] bytes) {
    try {
      return MessageDigest.getInstance(algorithm).digest(bytes);
    } catch (NoSuchAlgorithmException _) {
      throw SqlException.createUnsupported("the digest " + algorithm);
    }
  }

  private static String encodeBytes(byte[] bytes, String format) {
    ValueLimits.checkLength(2L * bytes.length);
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" ->
          Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
              + (bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0 ? "\n" : "");
      default -> throw createFormatError(format);
    };
  }

  private static Object decodeBytes(String text, String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> TypeCodec.of(BYTEA).parseText("\\x" + text, ZoneOffset.UTC);
      case "base64" -> {
        String digits = text.replaceAll("[ \t\n\r]", "");
        if (digits.length() % 4 != 0) {
          throw TypeErrors.createInvalidParameter("invalid base64 end sequence");
        }
        try {
          yield Base64.getDecoder().decode(digits);
        } catch (IllegalArgumentException _) {
          throw TypeErrors.createInvalidParameter("invalid base64 sequence");
        }
      }
      default -> throw createFormatError(format);
    };
  }

  private static SqlException createFormatError(String format) {
    return format.equalsIgnoreCase("escape")
        ? SqlException.createUnsupported("the encoding \"escape\"")
        : TypeErrors.createInvalidParameter("unrecognized encoding: \"" + format + "\"");
  }

  private static void checkEncoding(String encoding) {
    if (!encoding.replace("-", "").equalsIgnoreCase("utf8")) {
      throw SqlException.createUnsupported("the encoding \"" + encoding + "\"");
    }
  }
}
