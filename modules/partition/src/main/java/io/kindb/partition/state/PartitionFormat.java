package io.kindb.partition.state;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import java.util.function.Consumer;

/** The stored form of a log entry: its format version, then its effects. */
public final class PartitionFormat {
  static final int STAMP_TAG = 40;

  private static final int INITIAL_ENTRY_BYTES = 160;
  private static final int SMALL_EFFECT_BYTES = 32;
  private static final Codec<Effect> EFFECT_CODEC = RecordCodec.create(Effect.class);

  private PartitionFormat() {}

  public static byte[] encodeEffects(ClusterVersion version, List<Effect> effects) {
    // A buffer that doubles would hold a large entry three times.
    long capacityBytes = INITIAL_ENTRY_BYTES;
    for (Effect effect : effects) {
      capacityBytes += estimateContentBytes(effect);
    }
    ByteWriter writer = version.createWriter(Math.toIntExact(capacityBytes));
    for (Effect effect : effects) {
      EFFECT_CODEC.write(writer, effect);
    }
    return writer.toByteArray();
  }

  private static long estimateContentBytes(Effect effect) {
    return switch (effect) {
      case Effect.Commit commit -> commit.mutation().estimateEncodedBytes();
      case Effect.Prepare prepare -> prepare.content().estimateEncodedBytes();
      case Effect.Mutate mutate -> mutate.mutation().estimateEncodedBytes();
      case Effect.StageDeletePage stage -> stage.page().content().length;
      default -> SMALL_EFFECT_BYTES;
    };
  }

  /** Returns the timestamp of the {@link Effect.Stamp} of {@code entry}, or 0 if it has none. */
  static long readStamp(byte[] entry) {
    var reader = new ByteReader(entry);
    reader.readFormatVersion();
    boolean hasStamp = entry[entry.length - reader.getRemaining()] == STAMP_TAG;
    return hasStamp ? ((Effect.Stamp) EFFECT_CODEC.read(reader)).timestamp() : 0;
  }

  public static void decodeEffects(
      ClusterVersion version, byte[] entry, Consumer<Effect> consumer) {
    decodeEffects(version, new ByteReader(entry), consumer);
  }

  /** {@code reader} has one whole entry. */
  public static void decodeEffects(
      ClusterVersion version, ByteReader reader, Consumer<Effect> consumer) {
    version.observeVersion(reader.readFormatVersion(), "a log entry of a partition");
    while (reader.getRemaining() > 0) {
      consumer.accept(EFFECT_CODEC.read(reader));
    }
  }
}
