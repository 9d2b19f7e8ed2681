package io.kindb.partition.state;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.RecordCodec;

/** The stored form of log entries and checkpoints: a format version, then the record. */
public final class PartitionFormat {
  private static final int VERSION = 1;

  public static final Codec<Effect> EFFECT_CODEC = addVersion(RecordCodec.create(Effect.class));
  static final Codec<PartitionState.Image> IMAGE_CODEC =
      addVersion(RecordCodec.create(PartitionState.Image.class));

  private PartitionFormat() {}

  private static <T> Codec<T> addVersion(Codec<T> codec) {
    return new Codec<>() {
      @Override
      public void write(ByteWriter writer, T value) {
        writer.writeByte(VERSION);
        codec.write(writer, value);
      }

      @Override
      public T read(ByteReader reader) {
        int version = reader.readByte();
        checkInvariant(version == VERSION, "partition data has unknown format version=%d", version);
        return codec.read(reader);
      }
    };
  }
}
