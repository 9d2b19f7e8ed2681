package io.kindb.sql.type;

/** The ranges of the integer types, whose values are all held as {@code long}. */
public final class Integers {
  private Integers() {}

  /** Returns whether {@code type} can hold {@code value}. An oid also accepts negative integers. */
  public static boolean isInRange(SqlType type, long value) {
    return switch (type.getKind()) {
      case SMALLINT -> value == (short) value;
      case INTEGER -> value == (int) value;
      case OID -> value >= Integer.MIN_VALUE && value <= 0xFFFF_FFFFL;
      default -> true;
    };
  }

  /** Returns {@code value} as a value of {@code type}, or throws 22003. */
  public static long checkRange(SqlType type, long value) {
    if (!isInRange(type, value)) {
      throw TypeErrors.createOutOfRange(type);
    }
    return type == SqlType.OID ? value & 0xFFFF_FFFFL : value;
  }
}
