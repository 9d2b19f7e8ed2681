package io.kindb.runtime.codec;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Codecs that write which of several alternatives a value is. */
final class ChoiceCodecs {
  private static final ClassValue<Integer> TAGS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          Tag tag = type.getAnnotation(Tag.class);
          if (tag == null) {
            throw new IllegalArgumentException(type + " has no @Tag");
          }
          return tag.value();
        }
      };

  private ChoiceCodecs() {}

  static int getTag(Class<?> type) {
    return TAGS.get(type);
  }

  record SealedCodec(Class<?> type, List<@Nullable Codec<Object>> codecsByTag)
      implements Codec<Object> {
    @Override
    public void write(ByteWriter writer, Object value) {
      int tag = getTag(value.getClass());
      writer.writeByte(tag);
      getCodec(tag).write(writer, value);
    }

    @Override
    public Object read(ByteReader reader) {
      return getCodec(reader.readByte()).read(reader);
    }

    private Codec<Object> getCodec(int tag) {
      Codec<Object> codec = codecsByTag.get(tag);
      if (codec == null) {
        throw new IllegalArgumentException("unknown tag=%d for %s".formatted(tag, type));
      }
      return codec;
    }
  }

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

  /** Accepts and returns null, which only a derived codec ever observes. */
  @SuppressWarnings("NullAway")
  record NullableCodec(Codec<Object> valueCodec) implements Codec<Object> {
    @Override
    public void write(ByteWriter writer, @Nullable Object value) {
      writer.writeBoolean(value != null);
      if (value != null) {
        valueCodec.write(writer, value);
      }
    }

    @Override
    public @Nullable Object read(ByteReader reader) {
      return reader.readBoolean() ? valueCodec.read(reader) : null;
    }
  }
}
