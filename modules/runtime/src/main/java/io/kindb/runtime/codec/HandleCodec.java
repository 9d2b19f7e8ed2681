package io.kindb.runtime.codec;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import java.lang.invoke.MethodHandle;

/**
 * Invokes {@link Handles}. The JVM compiles a frequently invoked handle into one method. The
 * handles are set after construction, so that a recursive type can refer to its own codec.
 */
@SuppressWarnings("NullAway.Init")
final class HandleCodec implements Codec<Object> {
  private MethodHandle writerHandle;
  private MethodHandle readerHandle;

  void setHandles(Handles handles) {
    Handles erased = handles.cast(Object.class);
    writerHandle = erased.writer();
    readerHandle = erased.reader();
  }

  @Override
  public void write(ByteWriter writer, Object value) {
    try {
      writerHandle.invokeExact(writer, value);
    } catch (Throwable failure) {
      throw convertToUnchecked(failure);
    }
  }

  @Override
  public Object read(ByteReader reader) {
    try {
      return (Object) readerHandle.invokeExact(reader);
    } catch (Throwable failure) {
      throw convertToUnchecked(failure);
    }
  }

  private static RuntimeException convertToUnchecked(Throwable failure) {
    return switch (failure) {
      case Error error -> throw error;
      case RuntimeException exception -> exception;
      default -> new IllegalStateException(failure);
    };
  }
}
