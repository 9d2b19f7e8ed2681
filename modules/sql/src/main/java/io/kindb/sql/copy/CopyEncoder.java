package io.kindb.sql.copy;

import io.kindb.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes rows of text fields as lines of COPY TO data. */
public final class CopyEncoder {
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\u000B";
  private static final String CONTROL_ESCAPES = "bfnrtv";

  private final CopyFormat format;
  private final byte[] nullBytes;
  private ByteWriter line = new ByteWriter();

  public CopyEncoder(CopyFormat format) {
    this.format = format;
    nullBytes = format.nullText().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the header line, which is valid until the next call. */
  public ByteWriter encodeHeader(List<String> columnNames) {
    return encodeLine(columnNames.toArray(new String[0]), new BitSet());
  }

  /** Returns the line for {@code fields}, which is valid until the next call. */
  public ByteWriter encodeRow(@Nullable String[] fields) {
    return encodeLine(fields, format.forceQuote());
  }

  private ByteWriter encodeLine(@Nullable String[] fields, BitSet forceQuote) {
    startLine(fields);
    for (int index = 0; index < fields.length; index++) {
      if (index > 0) {
        line.writeByte(format.delimiter());
      }
      String text = fields[index];
      if (text == null) {
        line.writeRaw(nullBytes);
      } else if (format.csv()) {
        boolean resemblesEndMarker = fields.length == 1 && text.equals("\\.");
        writeCsvField(text, forceQuote.get(index) || resemblesEndMarker);
      } else {
        writeTextField(text);
      }
    }
    line.writeByte('\n');
    return line;
  }

  /** Doubling the buffer of a long line would need three times its size in contiguous memory. */
  private void startLine(@Nullable String[] fields) {
    long characterCount = fields.length;
    for (String text : fields) {
      characterCount += text == null ? nullBytes.length : text.length();
    }
    if (characterCount > line.getBuffer().length) {
      line = new ByteWriter(Math.toIntExact(characterCount + characterCount / 16));
    }
    line.truncate(0);
  }

  private void writeTextField(String text) {
    for (byte current : text.getBytes(StandardCharsets.UTF_8)) {
      int controlIndex = current < ' ' ? CONTROL_CHARACTERS.indexOf(current) : -1;
      if (controlIndex >= 0 || current == '\\' || current == format.delimiter()) {
        line.writeByte('\\');
      }
      line.writeByte(controlIndex >= 0 ? CONTROL_ESCAPES.charAt(controlIndex) : current);
    }
  }

  private void writeCsvField(String text, boolean forceQuote) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (!forceQuote && !needsQuotes(bytes)) {
      line.writeRaw(bytes);
      return;
    }
    line.writeByte(format.quote());
    for (byte current : bytes) {
      if (current == format.quote() || current == format.escape()) {
        line.writeByte(format.escape());
      }
      line.writeByte(current);
    }
    line.writeByte(format.quote());
  }

  private boolean needsQuotes(byte[] bytes) {
    for (byte current : bytes) {
      if (current == format.delimiter()
          || current == format.quote()
          || current == '\n'
          || current == '\r') {
        return true;
      }
    }
    return Arrays.equals(bytes, nullBytes);
  }
}
