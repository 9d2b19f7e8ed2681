package io.kindb.cli.importer;

import io.kindb.catalog.RowCodec;
import io.kindb.cli.client.CommandException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;

/**
 * Refuses a large message of the source at its header. The driver would allocate up to 1 GB for one
 * row, which ends a node, and has no setting that limits COPY data.
 */
final class MessageSizeLimit extends FilterInputStream {
  /**
   * Allows an old and a new row of the largest size in hexadecimal, if the heap has room for its
   * copies.
   */
  static final long MAX_MESSAGE_BYTES =
      Math.min(5L * RowCodec.MAX_PAYLOAD_LENGTH, Runtime.getRuntime().maxMemory() / 16);

  private static final int HEADER_LENGTH = 1 + Integer.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  private final ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH);
  private int remainingBodyBytes;

  private MessageSizeLimit(InputStream input) {
    super(input);
  }

  /**
   * Inserts the limit above TLS, for which the driver has no interface. {@code connection} must be
   * idle.
   */
  static Connection limitConnection(Connection connection) throws SQLException {
    try {
      Field streamField = QueryExecutorBase.class.getDeclaredField("pgStream");
      streamField.setAccessible(true);
      var stream =
          (PGStream) streamField.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
      Field inputField = PGStream.class.getDeclaredField("pgInput");
      inputField.setAccessible(true);
      inputField.set(
          stream,
          new VisibleBufferedInputStream(
              new MessageSizeLimit(stream.getSocket().getInputStream()), BUFFER_BYTES));
      return connection;
    } catch (ReflectiveOperationException | IOException exception) {
      connection.close();
      throw new SQLException("cannot limit the size of the source's messages", exception);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = in.read(buffer, offset, length);
    for (int index = 0; index < byteCount; ) {
      int bodyBytes = Math.min(remainingBodyBytes, byteCount - index);
      remainingBodyBytes -= bodyBytes;
      index += bodyBytes;
      if (index < byteCount && !header.put(buffer[offset + index++]).hasRemaining()) {
        remainingBodyBytes = header.clear().getInt(1) - Integer.BYTES;
        if (remainingBodyBytes < 0 || remainingBodyBytes > MAX_MESSAGE_BYTES) {
          throw new CommandException(
              "a row of the source has %,d bytes of text, but the limit of this node is %,d",
              remainingBodyBytes, MAX_MESSAGE_BYTES);
        }
      }
    }
    return byteCount;
  }
}
