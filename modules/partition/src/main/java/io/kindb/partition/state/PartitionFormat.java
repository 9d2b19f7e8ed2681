package io.kindb.partition.state;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.RecordCodec;
import java.util.List;
import java.util.function.Consumer;

/** The stored forms: a format version, then the effects of a log entry or a checkpoint's image. */
public final class PartitionFormat {
  private static final int VERSION = 1;

  private static final int INITIAL_ENTRY_BYTES = 384;
  private static final Codec<Effect> EFFECT_CODEC = RecordCodec.create(Effect.class);
  static final Codec<PartitionState.Image> IMAGE_CODEC =
      addVersion(RecordCodec.create(PartitionState.Image.class));

  private PartitionFormat() {}

  public static byte[] encodeEffects(List<Effect> effects) {
    int contentBytes =
        effects.getLast() instanceof Effect.Prepare prepare
            ? prepare.content().estimateEncodedBytes()
            : 0;
    var writer = new ByteWriter(INITIAL_ENTRY_BYTES + contentBytes);
    writer.writeByte(VERSION);
    for (Effect effect : effects) {
      EFFECT_CODEC.write(writer, effect);
    }
    return writer.toByteArray();
  }

  public static void decodeEffects(byte[] entry, Consumer<Effect> consumer) {
    var reader = new ByteReader(entry);
    checkVersion(reader);
    while (reader.getRemaining() > 0) {
      consumer.accept(EFFECT_CODEC.read(reader));
    }
  }

  private static void checkVersion(ByteReader reader) {
    int version = reader.readByte();
    checkInvariant(version == VERSION, "partition data has unknown format version=%d", version);
  }

  private static <T> Codec<T> addVersion(Codec<T> codec) {
    return new Codec<>() {
      @Override
      public void write(ByteWriter writer, T value) {
        writer.writeByte(VERSION);
        codec.write(writer, value);
      }

      @Override
      public T read(ByteReader reader) {
        checkVersion(reader);
        return codec.read(reader);
      }
    };
  }
}
