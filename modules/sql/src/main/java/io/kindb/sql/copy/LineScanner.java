package io.kindb.sql.copy;

import io.kindb.catalog.RowCodec;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/**
 * Finds the lines in a stream of COPY data that arrives in arbitrary chunks.
 *
 * <p>The first line fixes the line terminator (LF, CR or CRLF), and any other unescaped terminator
 * is an error. A line ends neither inside CSV quotes nor after a backslash in text format. The
 * marker {@code \.} ends the data. Each byte is scanned once.
 */
final class LineScanner {
  /**
   * The limit on what remains of a line after its cuts. An array element's backslash takes four
   * bytes.
   */
  static final int MAX_LINE_BYTES = 4 * RowCodec.MAX_PAYLOAD_LENGTH;

  /** The longest sequence that one step inspects: the end marker with CRLF. */
  private static final int LOOKAHEAD_BYTES = 4;

  private enum Terminator {
    UNKNOWN,
    LF,
    CR,
    CRLF
  }

  private final CopyFormat format;
  private byte[] buffer = new byte[0];
  private int limit;
  private int position;
  private int lineStart;
  private int lineEnd;
  private int nextLineStart;
  private long completedLineCount;
  private long lineNumber = 1;
  private Terminator terminator = Terminator.UNKNOWN;
  private boolean quoted;
  private boolean inputEnded;
  private boolean endMarkerFound;

  LineScanner(CopyFormat format) {
    this.format = format;
  }

  /** Appends {@code chunk}, which invalidates the current line. An empty chunk ends the input. */
  void append(byte[] chunk) {
    inputEnded = chunk.length == 0;
    if (endMarkerFound) {
      return;
    }
    if (limit + chunk.length > buffer.length) {
      int capacity = (limit - nextLineStart) * 5 / 4 + chunk.length;
      compactBuffer(capacity > buffer.length ? new byte[capacity] : buffer);
    }
    System.arraycopy(chunk, 0, buffer, limit, chunk.length);
    limit += chunk.length;
  }

  /** Shrinks the buffer and returns true, if it is mostly unused. */
  boolean trimBuffer() {
    int pendingBytes = endMarkerFound ? 0 : limit - nextLineStart;
    if (buffer.length <= 2 * pendingBytes + RowDecoder.MAX_SPARE_BYTES) {
      return false;
    }
    limit = nextLineStart + pendingBytes;
    compactBuffer(new byte[pendingBytes]);
    return true;
  }

  private void compactBuffer(byte[] target) {
    int pendingBytes = limit - nextLineStart;
    System.arraycopy(buffer, nextLineStart, target, 0, pendingBytes);
    buffer = target;
    position -= nextLineStart;
    limit = pendingBytes;
    nextLineStart = 0;
  }

  /** Advances to the next line, or returns false if the input so far holds no complete line. */
  boolean findNextLine() {
    if (endMarkerFound) {
      return false;
    }
    lineStart = nextLineStart;
    lineNumber = completedLineCount + 1;
    int scanLimit = inputEnded ? limit : limit - LOOKAHEAD_BYTES + 1;
    while (position < scanLimit) {
      byte current = buffer[position];
      if (current == '\\' && isEndMarker()) {
        endMarkerFound = true;
        return position > lineStart && endLine(0);
      }
      if (current == '\r' || current == '\n') {
        if (!quoted) {
          return endLine(measureTerminator(current));
        }
        countQuotedLineBreak(current);
      }
      position += format.csv() ? stepCsv(current) : current == '\\' ? 2 : 1;
    }
    checkLineLength();
    position = Math.min(position, limit);
    return inputEnded && position > lineStart && endLine(0);
  }

  /** Returns the end of the scanned part of a line that {@link #findNextLine} found incomplete. */
  int getScannedEnd() {
    return endMarkerFound ? lineStart : position;
  }

  /** Discards the bytes of the incomplete line that precede {@code restStart}. */
  void discardLinePrefix(int restStart) {
    lineEnd = restStart;
    nextLineStart = restStart;
  }

  private int stepCsv(byte current) {
    if (quoted && current == format.escape() && current != format.quote()) {
      int next = peek(1);
      return next == format.quote() || next == format.escape() ? 2 : 1;
    }
    quoted ^= current == format.quote();
    return 1;
  }

  private void countQuotedLineBreak(byte current) {
    if (current == (terminator == Terminator.LF ? '\n' : '\r')) {
      lineNumber = ++completedLineCount + 1;
    }
  }

  private boolean endLine(int terminatorLength) {
    checkLineLength();
    lineEnd = position;
    position += terminatorLength;
    nextLineStart = position;
    completedLineCount++;
    return true;
  }

  private void checkLineLength() {
    if (position - lineStart > MAX_LINE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "COPY line exceeds the limit of " + MAX_LINE_BYTES + " bytes");
    }
  }

  private int measureTerminator(byte current) {
    Terminator found = classifyTerminator(0);
    if (terminator == Terminator.UNKNOWN) {
      terminator = found;
    }
    if (found != terminator) {
      throw createStrayTerminatorError(current);
    }
    return found == Terminator.CRLF ? 2 : 1;
  }

  private Terminator classifyTerminator(int offset) {
    return switch (peek(offset)) {
      case '\n' -> Terminator.LF;
      case '\r' ->
          terminator != Terminator.CR && peek(offset + 1) == '\n' ? Terminator.CRLF : Terminator.CR;
      default -> Terminator.UNKNOWN;
    };
  }

  private boolean isEndMarker() {
    if (peek(1) != '.' || (format.csv() && position != lineStart)) {
      return false;
    }
    Terminator found = classifyTerminator(2);
    if (found == Terminator.UNKNOWN) {
      if (format.csv()) {
        return false;
      }
      throw createFormatError("end-of-copy marker corrupt");
    }
    if (terminator != Terminator.UNKNOWN && found != terminator) {
      throw createFormatError("end-of-copy marker does not match previous newline style");
    }
    return true;
  }

  private int peek(int offset) {
    return position + offset < limit ? buffer[position + offset] : -1;
  }

  private SqlException createStrayTerminatorError(byte current) {
    String name = current == '\r' ? "carriage return" : "newline";
    String escape = current == '\r' ? "\"\\r\"" : "\"\\n\"";
    return createFormatError((format.csv() ? "unquoted " : "literal ") + name + " found in data")
        .withField(
            SqlException.Field.HINT,
            "Use %s to represent %s.".formatted(format.csv() ? "quoted CSV field" : escape, name));
  }

  static SqlException createFormatError(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }

  boolean isInputEnded() {
    return inputEnded;
  }

  byte[] getBuffer() {
    return buffer;
  }

  int getLineStart() {
    return lineStart;
  }

  int getLineEnd() {
    return lineEnd;
  }

  /** Returns the number, from 1, of the last physical line of the current line. */
  long getLineNumber() {
    return lineNumber;
  }
}
