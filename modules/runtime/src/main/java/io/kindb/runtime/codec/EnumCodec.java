package io.kindb.runtime.codec;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Tag;
import java.lang.reflect.Field;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Tag} of a constant. */
final class EnumCodec implements Codec<Enum<?>> {
  private final Class<?> type;
  private final int[] tagsByOrdinal;
  private final int[] firstVersionsByOrdinal;
  private final @Nullable Enum<?>[] constantsByTag;

  EnumCodec(Class<?> type, SortedMap<Integer, Field> fieldsByTag) throws IllegalAccessException {
    this.type = type;
    tagsByOrdinal = new int[fieldsByTag.size()];
    firstVersionsByOrdinal = new int[fieldsByTag.size()];
    constantsByTag = new Enum<?>[fieldsByTag.lastKey() + 1];
    for (var entry : fieldsByTag.entrySet()) {
      Field field = entry.getValue();
      field.setAccessible(true);
      var constant = (Enum<?>) field.get(null);
      tagsByOrdinal[constant.ordinal()] = entry.getKey();
      firstVersionsByOrdinal[constant.ordinal()] = CodecDerivation.getFirstVersion(field);
      constantsByTag[entry.getKey()] = constant;
    }
  }

  boolean hasTag(int tag) {
    return tag >= 0 && tag < constantsByTag.length && constantsByTag[tag] != null;
  }

  @Override
  public void write(ByteWriter writer, Enum<?> value) {
    writer.requireFormatVersion(firstVersionsByOrdinal[value.ordinal()], value);
    writer.writeVarInt(tagsByOrdinal[value.ordinal()]);
  }

  @Override
  public Enum<?> read(ByteReader reader) {
    int tag = reader.readVarInt();
    Enum<?> constant = hasTag(tag) ? constantsByTag[tag] : null;
    if (constant == null) {
      throw new IllegalArgumentException("unknown tag=%d for %s".formatted(tag, type));
    }
    return constant;
  }
}
