package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The casts between {@code bit} and {@code integer} or {@code bigint}, in two's complement. */
final class BitCasts {
  private BitCasts() {}

  static boolean isCastableInteger(SqlType type) {
    return type == SqlType.INTEGER || type == SqlType.BIGINT;
  }

  /** Returns the conversion of an integer to its lowest {@code bitCount} bits. */
  static Conversion createConversion(int bitCount) {
    return (value, _) -> {
      var bits = new StringBuilder(bitCount);
      for (int shift = bitCount - 1; shift >= 0; shift--) {
        bits.append((Long) value >> Math.min(shift, Long.SIZE - 1) & 1);
      }
      return bits.toString();
    };
  }

  static Casts.@Nullable Cast findCastFromBit(SqlType target) {
    if (!isCastableInteger(target)) {
      return null;
    }
    return new Casts.Cast(
        CastContext.EXPLICIT,
        (value, _) -> {
          String bits = (String) value;
          if (bits.length() > Byte.SIZE * target.getLength()) {
            throw new SqlException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE, target.getSqlName() + " out of range");
          }
          long number = bits.isEmpty() ? 0 : Long.parseUnsignedLong(bits, 2);
          return target == SqlType.INTEGER ? (long) (int) number : number;
        });
  }
}
