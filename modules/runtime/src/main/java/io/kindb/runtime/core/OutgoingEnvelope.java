package io.kindb.runtime.core;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;

/** What is about to be sent: the unencoded form of an {@link Envelope}. */
record OutgoingEnvelope<T>(
    Envelope.Kind kind,
    int id,
    int shard,
    long replyTag,
    Codec<T> codec,
    T payload,
    boolean isDeferrable) {
  static OutgoingEnvelope<CallFailure> createFailure(long callId, CallFailure failure) {
    return new OutgoingEnvelope<>(
        Envelope.Kind.FAILURE, 0, 0, callId, CallFailure.CODEC, failure, false);
  }

  void write(ByteWriter writer, int formatVersion) {
    writer.writeFormatVersion(formatVersion);
    Envelope.KIND_CODEC.write(writer, kind);
    writer.writeVarInt(id);
    writer.writeVarInt(shard);
    writer.writeVarLong(replyTag);
    int lengthOffset = writer.beginLengthPrefix();
    codec.write(writer, payload);
    writer.finishLengthPrefix(lengthOffset);
  }
}
