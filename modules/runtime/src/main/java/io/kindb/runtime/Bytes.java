package io.kindb.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;

/** Operations on byte arrays that are ordered as unsigned strings. */
public final class Bytes {
  public static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Bytes() {}

  public static int getInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  public static void setInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  public static long sumLengths(Iterable<byte[]> arrays) {
    long byteCount = 0;
    for (byte[] array : arrays) {
      byteCount += array.length;
    }
    return byteCount;
  }

  /** Returns the smallest array that is greater than {@code key}. */
  public static byte[] computeSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /**
   * Returns the smallest array that is greater than every array that starts with {@code prefix}.
   */
  public static byte[] computePrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }

  public static String formatHex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
