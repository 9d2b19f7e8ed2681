package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.text.Utf8;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the body of one message. Malformed content raises a {@link SqlException}. */
record MessageParser(ByteReader body) {
  private static final int PROTOCOL_MAJOR_VERSION = 3;
  private static final int CANCEL_REQUEST_CODE = 80_877_102;
  private static final int SSL_REQUEST_CODE = 80_877_103;
  private static final int GSS_ENCRYPTION_REQUEST_CODE = 80_877_104;

  /** Consumes the next {@code length} bytes of {@code input}. */
  MessageParser(ByteBuf input, int length) {
    this(new ByteReader(ByteBufUtil.getBytes(input, input.readerIndex(), length)));
    input.skipBytes(length);
  }

  /** Parses one of the messages that have no type code. */
  FrontendMessage parseInitialMessage() {
    int code = readInt();
    return checkEnd(
        switch (code) {
          case SSL_REQUEST_CODE -> new FrontendMessage.SslRequest();
          case GSS_ENCRYPTION_REQUEST_CODE -> new FrontendMessage.GssEncryptionRequest();
          case CANCEL_REQUEST_CODE ->
              new FrontendMessage.CancelRequest(new CancelKey(readInt(), readInt()));
          default -> parseStartup(code >>> Short.SIZE, code & 0xFFFF);
        });
  }

  FrontendMessage parseTypedMessage(char type) {
    return checkEnd(
        switch (type) {
          case 'Q' -> new FrontendMessage.Query(readStringBytes());
          case 'P' -> new FrontendMessage.Parse(readString(), readStringBytes(), readOids());
          case 'B' ->
              new FrontendMessage.Bind(
                  readString(), readString(), readFormats(), readParameters(), readFormats());
          case 'D' -> new FrontendMessage.Describe(readIsPortal(), readString());
          case 'E' -> new FrontendMessage.Execute(readString(), Math.max(0, readInt()));
          case 'C' -> new FrontendMessage.Close(readIsPortal(), readString());
          case 'S' -> new FrontendMessage.Sync();
          case 'H' -> new FrontendMessage.Flush();
          case 'd' -> new FrontendMessage.CopyData(readWholeBody());
          case 'c' -> new FrontendMessage.CopyDone();
          case 'f' -> new FrontendMessage.CopyFail(readString());
          case 'X' -> new FrontendMessage.Terminate();
          case 'p' -> new FrontendMessage.SaslResponse(readWholeBody());
          default -> throw SqlException.createUnsupported("the FunctionCall message");
        });
  }

  private FrontendMessage parseStartup(int majorVersion, int minorVersion) {
    if (majorVersion != PROTOCOL_MAJOR_VERSION) {
      throw SqlException.createUnsupported(
          "frontend protocol " + majorVersion + "." + minorVersion);
    }
    var parameters = new LinkedHashMap<String, String>();
    for (String name = readString(); !name.isEmpty(); name = readString()) {
      parameters.put(name, readString());
    }
    return new FrontendMessage.Startup(minorVersion, parameters);
  }

  private int[] readOids() {
    var oids = new int[readCount(Integer.BYTES)];
    Arrays.setAll(oids, _ -> body.readInt());
    return oids;
  }

  private short[] readFormats() {
    var formats = new short[readCount(Short.BYTES)];
    for (int index = 0; index < formats.length; index++) {
      formats[index] = (short) body.readShort();
      FormatCodes.checkCode(formats[index]);
    }
    return formats;
  }

  private List<byte @Nullable []> readParameters() {
    int parameterCount = readCount(Integer.BYTES);
    var parameters = new ArrayList<byte @Nullable []>(parameterCount);
    for (int index = 0; index < parameterCount; index++) {
      int length = readInt();
      parameters.add(length == -1 ? null : readBytes(length));
    }
    return parameters;
  }

  private boolean readIsPortal() {
    int kind = requireBytes(1).readByte();
    if (kind != 'P' && kind != 'S') {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message subtype " + kind);
    }
    return kind == 'P';
  }

  /** Reads an element count, and checks that the body can hold that many elements. */
  private int readCount(int minElementBytes) {
    int count = requireBytes(Short.BYTES).readShort();
    requireBytes(count * minElementBytes);
    return count;
  }

  private String readString() {
    byte[] bytes = readStringBytes();
    return bytes.length == 0 ? "" : Utf8.decode(bytes);
  }

  /** An earlier message may yet change the encoding of a statement's text. */
  private byte[] readStringBytes() {
    byte[] bytes = body.getBuffer();
    int start = bytes.length - body.getRemaining();
    int end = start;
    while (end < bytes.length && bytes[end] != 0) {
      end++;
    }
    requireBytes(end + 1 - start).skip(end + 1 - start);
    return Arrays.copyOfRange(bytes, start, end);
  }

  private int readInt() {
    return requireBytes(Integer.BYTES).readInt();
  }

  private byte[] readBytes(int length) {
    return requireBytes(length).readRaw(length);
  }

  private byte[] readWholeBody() {
    body.skip(body.getRemaining());
    return body.getBuffer();
  }

  private ByteReader requireBytes(int byteCount) {
    if (byteCount < 0 || byteCount > body.getRemaining()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    return body;
  }

  private FrontendMessage checkEnd(FrontendMessage message) {
    if (body.getRemaining() > 0) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message format");
    }
    return message;
  }
}
