package io.kindb.runtime;

/** Converts values of one type to and from bytes. Implementations are thread-safe. */
public interface Codec<T> {
  void write(ByteWriter writer, T value);

  T read(ByteReader reader);

  default byte[] encode(T value) {
    var writer = new ByteWriter(256);
    write(writer, value);
    return writer.toByteArray();
  }

  default T decode(byte[] bytes) {
    return readToEnd(new ByteReader(bytes));
  }

  /** Reads a value that must occupy all remaining bytes. */
  default T readToEnd(ByteReader reader) {
    T value = read(reader);
    if (reader.getRemaining() != 0) {
      throw new IllegalArgumentException(
          "%d bytes follow a value of %s".formatted(reader.getRemaining(), value.getClass()));
    }
    return value;
  }
}
