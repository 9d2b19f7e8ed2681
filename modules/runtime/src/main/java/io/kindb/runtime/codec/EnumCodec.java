package io.kindb.runtime.codec;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;

/** Writes the ordinal of a constant. */
record EnumCodec(Object[] constants) implements Codec<Enum<?>> {
  @Override
  public void write(ByteWriter writer, Enum<?> value) {
    writer.writeVarInt(value.ordinal());
  }

  @Override
  public Enum<?> read(ByteReader reader) {
    return (Enum<?>) constants[reader.readVarInt()];
  }
}
