package io.kindb.runtime;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An append-only list that stores its elements encoded in one array, and decodes an element on each
 * access. The garbage collector copies two arrays instead of several objects for each element.
 */
public final class EncodedList<T> extends AbstractList<T> implements RandomAccess {
  private static final int INITIAL_ELEMENT_COUNT = 4;
  private static final int INITIAL_BYTES_PER_ELEMENT = 40;

  private final Codec<T> codec;
  private final ByteWriter content;
  private int[] offsets;
  private int size;

  public EncodedList(Codec<T> codec) {
    this(codec, INITIAL_ELEMENT_COUNT);
  }

  public EncodedList(Codec<T> codec, int expectedSize) {
    this.codec = codec;
    content = new ByteWriter(expectedSize * INITIAL_BYTES_PER_ELEMENT);
    offsets = new int[expectedSize];
  }

  @Override
  public int size() {
    return size;
  }

  public int getEncodedBytes() {
    return content.getSize();
  }

  /** Appends the elements as the codec would write them, if they have the writer's format. */
  boolean tryCopyElements(ByteWriter writer) {
    boolean hasSameFormat = writer.getFormatVersion() == content.getFormatVersion();
    if (hasSameFormat) {
      writer.writeRaw(content.getBuffer(), 0, content.getSize());
    }
    return hasSameFormat;
  }

  @Override
  public T get(int index) {
    int offset = offsets[Objects.checkIndex(index, size)];
    return codec.read(new ByteReader(content.getBuffer(), offset, content.getSize() - offset));
  }

  @Override
  public boolean add(T element) {
    if (size == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size + 1);
    }
    offsets[size++] = content.getSize();
    codec.write(content, element);
    return true;
  }

  @Override
  public void sort(Comparator<? super T> order) {
    var elements = new ArrayList<T>(this);
    elements.sort(order);
    size = 0;
    content.truncate(0);
    addAll(elements);
  }
}
