package io.kindb.runtime.core;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Codec;
import java.util.Objects;

/**
 * A received message whose payload has not been decoded.
 *
 * @param id the id of the topic or service
 * @param replyTag the source shard of a one-way message, or the call id of the other kinds
 */
record Envelope(Kind kind, int id, int shard, long replyTag, ByteReader payload) {
  /** The ordinals are part of the wire format. */
  enum Kind {
    MESSAGE,
    REQUEST,
    RESPONSE,
    FAILURE
  }

  private static final Kind[] KINDS = Kind.values();

  static <T> void write(
      ByteWriter writer, Kind kind, int id, int shard, long replyTag, Codec<T> codec, T payload) {
    writer.writeByte(kind.ordinal());
    writer.writeVarInt(id);
    writer.writeVarInt(shard);
    writer.writeVarLong(replyTag);
    writer.writeInt(0);
    int payloadOffset = writer.getSize();
    codec.write(writer, payload);
    Bytes.setInt(
        writer.getBuffer(), payloadOffset - Integer.BYTES, writer.getSize() - payloadOffset);
  }

  /** Reads the next envelope from {@code reader}, which reads {@code frame}. */
  static Envelope read(ByteReader reader, byte[] frame) {
    Kind kind = KINDS[reader.readByte()];
    int id = reader.readVarInt();
    int shard = Objects.checkIndex(reader.readVarInt(), Integer.MAX_VALUE);
    long replyTag = reader.readVarLong();
    int length = reader.readInt();
    return new Envelope(
        kind, id, shard, replyTag, new ByteReader(frame, reader.skip(length), length));
  }
}
