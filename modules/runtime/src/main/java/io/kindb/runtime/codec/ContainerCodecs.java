package io.kindb.runtime.codec;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Codecs that write an element count, then the elements. */
final class ContainerCodecs {
  private ContainerCodecs() {}

  record SetCodec(Codec<Object> elementCodec, @Nullable Comparator<Object> order)
      implements Codec<SortedSet<Object>> {
    @Override
    public void write(ByteWriter writer, SortedSet<Object> elements) {
      writer.writeVarInt(elements.size());
      for (Object element : elements) {
        elementCodec.write(writer, element);
      }
    }

    @Override
    public SortedSet<Object> read(ByteReader reader) {
      var elements = new TreeSet<Object>(order);
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        elements.add(elementCodec.read(reader));
      }
      return elements;
    }
  }

  record MapCodec(
      Codec<Object> keyCodec, Codec<Object> valueCodec, @Nullable Comparator<Object> order)
      implements Codec<SortedMap<Object, Object>> {
    @Override
    public void write(ByteWriter writer, SortedMap<Object, Object> map) {
      writer.writeVarInt(map.size());
      for (Map.Entry<Object, Object> entry : map.entrySet()) {
        keyCodec.write(writer, entry.getKey());
        valueCodec.write(writer, entry.getValue());
      }
    }

    @Override
    public SortedMap<Object, Object> read(ByteReader reader) {
      var map = new TreeMap<Object, Object>(order);
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        map.put(keyCodec.read(reader), valueCodec.read(reader));
      }
      return map;
    }
  }

  record IntArrayCodec() implements Codec<int[]> {
    @Override
    public void write(ByteWriter writer, int[] elements) {
      writer.writeVarInt(elements.length);
      for (int element : elements) {
        writer.writeVarInt(element);
      }
    }

    @Override
    public int[] read(ByteReader reader) {
      int[] elements = new int[reader.readCount()];
      for (int i = 0; i < elements.length; i++) {
        elements[i] = reader.readVarInt();
      }
      return elements;
    }
  }

  record LongArrayCodec() implements Codec<long[]> {
    @Override
    public void write(ByteWriter writer, long[] elements) {
      writer.writeVarInt(elements.length);
      for (long element : elements) {
        writer.writeVarLong(element);
      }
    }

    @Override
    public long[] read(ByteReader reader) {
      long[] elements = new long[reader.readCount()];
      for (int i = 0; i < elements.length; i++) {
        elements[i] = reader.readVarLong();
      }
      return elements;
    }
  }
}
