package io.kindb.sql.search;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.text.Utf8;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;

/**
 * The text and binary formats of {@code tsvector}. Values are in the encoded form of {@link
 * TsVector}.
 */
public final class TsVectorFormats {
  private TsVectorFormats() {}

  public static byte[] parseText(String text) {
    var reader = new LexemeReader(text, "tsvector");
    var builder = new TsVector.Builder();
    while (reader.skipSpaces()) {
      IntList occurrences =
          builder.addLexeme(reader.readLexeme("").getBytes(StandardCharsets.UTF_8));
      if (reader.acceptText(":")) {
        do {
          occurrences.add(readOccurrence(reader));
        } while (reader.acceptText(","));
        if (!reader.isAtSpaceOrEnd()) {
          throw reader.createSyntaxError();
        }
      }
    }
    return builder.encode();
  }

  private static int readOccurrence(LexemeReader reader) {
    int position = reader.readNumber();
    if (position == 0) {
      throw reader.createSyntaxError();
    }
    int letterIndex = reader.acceptAny("DCBAdcba");
    return TsVector.createOccurrence(
        position, letterIndex >= 0 ? letterIndex % 4 : reader.acceptText("*") ? 3 : 0);
  }

  public static String formatText(byte[] value) {
    var vector = new TsVector(value);
    var text = new StringBuilder();
    for (int index = 0; index < vector.getLexemeCount(); index++) {
      text.append(index == 0 ? "" : " ")
          .append(
              LexemeReader.quoteLexeme(
                  new String(vector.getLexeme(index), StandardCharsets.UTF_8)));
      char separator = ':';
      for (int occurrence : vector.getOccurrences(index)) {
        text.append(separator).append(TsVector.getPosition(occurrence));
        if (TsVector.getWeight(occurrence) > 0) {
          text.append(TsVector.WEIGHT_LETTERS.charAt(TsVector.getWeight(occurrence)));
        }
        separator = ',';
      }
    }
    return text.toString();
  }

  /** Validates and normalizes a client's value. */
  public static byte[] readBinary(ByteReader reader) {
    var builder = new TsVector.Builder();
    for (int lexemeCount = reader.readInt(); lexemeCount > 0; lexemeCount--) {
      IntList occurrences = builder.addLexeme(readLexeme(reader).getBytes(StandardCharsets.UTF_8));
      for (int count = reader.readShort() & 0xFFFF; count > 0; count--) {
        int occurrence = reader.readShort() & 0xFFFF;
        if (TsVector.getPosition(occurrence) == 0) {
          throw new SqlException(
              SqlState.INVALID_BINARY_REPRESENTATION, "a position in a tsvector is 0");
        }
        occurrences.add(occurrence);
      }
    }
    return builder.encode();
  }

  static String readLexeme(ByteReader reader) {
    var lexeme = new ByteWriter();
    for (int next = reader.readByte(); next != 0; next = reader.readByte()) {
      lexeme.writeByte(next);
    }
    if (lexeme.getSize() == 0) {
      throw new SqlException(SqlState.INVALID_BINARY_REPRESENTATION, "a lexeme is empty");
    }
    TsVector.checkLexemeLength(lexeme.getSize());
    return Utf8.decode(lexeme.toByteArray());
  }
}
