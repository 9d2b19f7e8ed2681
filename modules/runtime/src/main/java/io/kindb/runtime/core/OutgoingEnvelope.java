package io.kindb.runtime.core;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Topic;

/** What is about to be sent: the unencoded form of an {@link Envelope}. */
record OutgoingEnvelope<T>(
    Envelope.Kind kind,
    int id,
    int shard,
    long replyTag,
    Codec<T> codec,
    T payload,
    boolean isDeferrable) {
  static <M> OutgoingEnvelope<M> createMessage(
      Topic<M> topic, int shard, int sourceShard, M message) {
    return new OutgoingEnvelope<>(
        Envelope.Kind.MESSAGE,
        topic.id(),
        shard,
        sourceShard,
        topic.codec(),
        message,
        Deferrable.isDeferrable(message));
  }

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
