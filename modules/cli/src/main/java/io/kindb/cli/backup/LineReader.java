package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines of UTF-8 text, which gzip may have compressed. Only LF ends a line, since a
 * quoted string may contain a CR.
 */
final class LineReader implements Closeable {
  private static final int BUFFER_SIZE = 1 << 16;

  private final InputStream input;
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
  private final byte[] buffer = new byte[BUFFER_SIZE];
  private int bufferOffset;
  private int bufferLength;
  private long lineNumber;
  private boolean isLineTerminated;

  LineReader(InputStream source) throws IOException {
    var buffered = new BufferedInputStream(source);
    buffered.mark(2);
    int magicNumber = buffered.read() | (buffered.read() << Byte.SIZE);
    buffered.reset();
    input =
        magicNumber == GZIPInputStream.GZIP_MAGIC
            ? new GZIPInputStream(buffered, BUFFER_SIZE)
            : buffered;
  }

  /** Returns the number of the line that was read last. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns the next line without its LF, or null at the end. */
  @Nullable String readLine() throws IOException {
    if (!fillBuffer()) {
      return null;
    }
    lineNumber++;
    var line = new ByteArrayOutputStream();
    do {
      int endOffset = bufferOffset;
      while (endOffset < bufferLength && buffer[endOffset] != '\n') {
        if (buffer[endOffset++] == 0) {
          throw createFormatError();
        }
      }
      line.write(buffer, bufferOffset, endOffset - bufferOffset);
      isLineTerminated = endOffset < bufferLength;
      bufferOffset = isLineTerminated ? endOffset + 1 : endOffset;
    } while (!isLineTerminated && fillBuffer());
    try {
      return decoder.decode(ByteBuffer.wrap(line.toByteArray())).toString();
    } catch (CharacterCodingException _) {
      throw createFormatError();
    }
  }

  /** Reads up to the first LF that no CR precedes. Returns false if there is none. */
  boolean findBareLineFeed() throws IOException {
    for (String line = readLine(); line != null; line = readLine()) {
      if (isLineTerminated && !line.endsWith("\r")) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private boolean fillBuffer() throws IOException {
    if (bufferOffset == bufferLength) {
      bufferOffset = 0;
      try {
        bufferLength = Math.max(0, input.read(buffer));
      } catch (EOFException _) {
        throw new CommandException("the gzip file is truncated after line %d", lineNumber);
      }
    }
    return bufferOffset < bufferLength;
  }

  private CommandException createFormatError() {
    return new CommandException(
        "nothing was restored, because line %d is not UTF-8 text. Convert a custom or tar archive of pg_dump with pg_restore --file dump.sql, and another encoding with iconv -t UTF-8. Of the compressed formats, only gzip is read",
        lineNumber);
  }
}
