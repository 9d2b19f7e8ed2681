package io.kindb.sql.pgoutput;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses {@link PgOutputMessage}s. */
public final class PgOutputDecoder {
  private PgOutputDecoder() {}

  public static PgOutputMessage decodeMessage(ByteBuffer buffer) {
    char kind = (char) buffer.get();
    return switch (kind) {
      case 'B' -> new PgOutputMessage.Begin(buffer.getLong(), buffer.getLong(), buffer.getInt());
      case 'C' -> {
        buffer.get(); // No flag is defined.
        yield new PgOutputMessage.Commit(buffer.getLong(), buffer.getLong(), buffer.getLong());
      }
      case 'O' -> new PgOutputMessage.Origin(buffer.getLong(), readString(buffer));
      case 'Y' -> new PgOutputMessage.Type(buffer.getInt(), readString(buffer), readString(buffer));
      case 'R' ->
          new PgOutputMessage.Relation(
              buffer.getInt(),
              readString(buffer),
              readString(buffer),
              (char) buffer.get(),
              readAttributes(buffer));
      case 'I' -> readChange(PgOutputMessage.Operation.INSERT, buffer);
      case 'U' -> readChange(PgOutputMessage.Operation.UPDATE, buffer);
      case 'D' -> readChange(PgOutputMessage.Operation.DELETE, buffer);
      case 'T' -> {
        int relationCount = buffer.getInt();
        yield new PgOutputMessage.Truncate(
            buffer.get(), Stream.generate(buffer::getInt).limit(relationCount).toList());
      }
      default -> throw createProtocolError("message", kind);
    };
  }

  private static List<PgOutputMessage.Attribute> readAttributes(ByteBuffer buffer) {
    var attributes = new ArrayList<PgOutputMessage.Attribute>();
    for (int count = buffer.getShort(); count > 0; count--) {
      attributes.add(
          new PgOutputMessage.Attribute(
              (buffer.get() & 1) != 0, readString(buffer), buffer.getInt(), buffer.getInt()));
    }
    return attributes;
  }

  private static PgOutputMessage readChange(
      PgOutputMessage.Operation operation, ByteBuffer buffer) {
    int relationOid = buffer.getInt();
    char kind = (char) buffer.get();
    @Nullable Object[] firstTuple = readTuple(buffer);
    return kind == 'N'
        ? new PgOutputMessage.Change(operation, relationOid, null, false, firstTuple)
        : new PgOutputMessage.Change(
            operation,
            relationOid,
            firstTuple,
            kind == 'O',
            buffer.hasRemaining() && buffer.get() == 'N' ? readTuple(buffer) : null);
  }

  private static @Nullable Object[] readTuple(ByteBuffer buffer) {
    @Nullable Object[] values = new Object[buffer.getShort()];
    for (int index = 0; index < values.length; index++) {
      char kind = (char) buffer.get();
      values[index] =
          switch (kind) {
            case 'n' -> null;
            case 'u' -> PgOutputMessage.UNCHANGED_VALUE;
            case 't', 'b' -> {
              byte[] bytes = new byte[buffer.getInt()];
              buffer.get(bytes);
              yield kind == 'b' ? bytes : new String(bytes, StandardCharsets.UTF_8);
            }
            default -> throw createProtocolError("value", kind);
          };
    }
    return values;
  }

  private static String readString(ByteBuffer buffer) {
    var writer = new ByteWriter();
    for (byte next = buffer.get(); next != 0; next = buffer.get()) {
      writer.writeByte(next);
    }
    return new String(writer.toByteArray(), StandardCharsets.UTF_8);
  }

  private static SqlException createProtocolError(String subject, char kind) {
    return new SqlException(
        SqlState.PROTOCOL_VIOLATION, "unknown pgoutput %s kind '%c'".formatted(subject, kind));
  }
}
