package io.kindb.runtime.core;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.Objects;

/**
 * A received message whose payload has not been decoded.
 *
 * @param id the id of the topic or service
 * @param replyTag the source shard of a one-way message, or the call id of the other kinds
 */
record Envelope(Kind kind, int id, int shard, long replyTag, ByteReader payload) {
  enum Kind {
    @Tag(0)
    MESSAGE,
    @Tag(1)
    REQUEST,
    @Tag(2)
    RESPONSE,
    @Tag(3)
    FAILURE
  }

  static final Codec<Kind> KIND_CODEC = RecordCodec.create(Kind.class);

  /** Reads what {@link OutgoingEnvelope#write} wrote after the format version. */
  static Envelope read(ByteReader reader) {
    Kind kind = KIND_CODEC.read(reader);
    int id = reader.readVarInt();
    int shard = Objects.checkIndex(reader.readVarInt(), Integer.MAX_VALUE);
    long replyTag = reader.readVarLong();
    int length = reader.readInt();
    var payload = new ByteReader(reader.getBuffer(), reader.skip(length), length);
    payload.setFormatVersion(reader.getFormatVersion());
    return new Envelope(kind, id, shard, replyTag, payload);
  }
}
