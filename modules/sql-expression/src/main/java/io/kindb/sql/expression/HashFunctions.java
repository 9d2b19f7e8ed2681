package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kindb.sql.type.SqlType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Function;

/**
 * {@code hashtext} and its relatives, from which applications derive the keys of advisory locks.
 * They have the values of a little-endian PostgreSQL, which uses a variant of Bob Jenkins' lookup3.
 */
final class HashFunctions {
  private static final int INITIAL_STATE = 0x9e3779b9 + 3923095;
  private static final int BLOCK_BYTES = 3 * Integer.BYTES;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private HashFunctions() {}

  static void register(FunctionRegistry registry) {
    addFunctions(registry, "hashtext", TEXT, arguments -> arguments.getText(0).getBytes(UTF_8));
    addFunctions(registry, "hashint4", INTEGER, HashFunctions::encodeInteger);
    addFunctions(registry, "hashint8", BIGINT, HashFunctions::encodeInteger);
  }

  private static void addFunctions(
      FunctionRegistry registry, String name, SqlType type, Function<Arguments, byte[]> encoder) {
    registry.addImmutable(
        Signature.of(name, INTEGER, type),
        arguments -> (long) (int) computeHash(encoder.apply(arguments), 0));
    registry.addImmutable(
        Signature.of(name + "extended", BIGINT, type, BIGINT),
        arguments -> computeHash(encoder.apply(arguments), arguments.getLong(1)));
  }

  /** Equal integers of both widths have the same four bytes. */
  private static byte[] encodeInteger(Arguments arguments) {
    long value = arguments.getLong(0);
    int highBits = (int) (value >> Integer.SIZE);
    return ByteBuffer.allocate(Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt((int) value ^ (value < 0 ? ~highBits : highBits))
        .array();
  }

  private static long computeHash(byte[] bytes, long seed) {
    int initial = INITIAL_STATE + bytes.length;
    int[] state = {initial, initial, initial};
    if (seed != 0) {
      state[0] += (int) (seed >>> Integer.SIZE);
      state[1] += (int) seed;
      mixState(state);
    }
    int tailStart = bytes.length - bytes.length % BLOCK_BYTES;
    for (int index = 0; index < bytes.length; index++) {
      int offset = index % BLOCK_BYTES;
      // The last word of an incomplete block leaves its lowest byte free.
      int shiftedOffset = index >= tailStart && offset >= 2 * Integer.BYTES ? offset + 1 : offset;
      state[shiftedOffset / Integer.BYTES] +=
          Byte.toUnsignedInt(bytes[index]) << (Byte.SIZE * (shiftedOffset % Integer.BYTES));
      if (offset == BLOCK_BYTES - 1) {
        mixState(state);
      }
    }
    for (int round = 0; round < FINAL_ROTATIONS.length; round++) {
      int source = state[(round + 1) % 3];
      int target = (round + 2) % 3;
      state[target] = (state[target] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[round]);
    }
    return (long) state[1] << Integer.SIZE | Integer.toUnsignedLong(state[2]);
  }

  private static void mixState(int[] state) {
    for (int round = 0; round < MIX_ROTATIONS.length; round++) {
      int target = round % 3;
      int source = (round + 2) % 3;
      state[target] =
          (state[target] - state[source]) ^ Integer.rotateLeft(state[source], MIX_ROTATIONS[round]);
      state[source] += state[(round + 1) % 3];
    }
  }
}
