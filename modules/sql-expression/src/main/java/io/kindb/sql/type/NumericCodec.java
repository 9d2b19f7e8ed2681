package io.kindb.sql.type;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;

/**
 * The formats of {@code numeric}. The binary form is a count of base-10000 digit groups, the weight
 * of the first group, a sign, the display scale and the groups.
 */
final class NumericCodec implements TypeCodec {
  private static final int POSITIVE_SIGN = 0;
  private static final int NEGATIVE_SIGN = 0x4000;
  private static final int NON_FINITE_SIGN_MASK = 0xC000;
  private static final int GROUP_BASE = 10_000;

  @Override
  public Object parseText(String text, ZoneId zone) {
    return Numerics.parse(text);
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return ((BigDecimal) value).toPlainString();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    int groupCount = reader.readShort();
    int weight = (short) reader.readShort();
    int sign = reader.readShort();
    int scale = reader.readShort();
    if ((sign & NON_FINITE_SIGN_MASK) == NON_FINITE_SIGN_MASK) {
      throw Numerics.createNonFiniteError();
    }
    if ((sign != POSITIVE_SIGN && sign != NEGATIVE_SIGN) || scale > Numerics.MAX_SCALE) {
      throw TypeErrors.createInvalidBinary(SqlType.NUMERIC);
    }
    var digits = new StringBuilder(sign == NEGATIVE_SIGN ? "-0" : "0");
    for (int index = 0; index < groupCount; index++) {
      int group = reader.readShort();
      if (group >= GROUP_BASE) {
        throw TypeErrors.createInvalidBinary(SqlType.NUMERIC);
      }
      digits.append(Integer.toString(GROUP_BASE + group), 1, 1 + Numerics.DIGITS_PER_GROUP);
    }
    return new BigDecimal(digits.toString())
        .scaleByPowerOfTen((weight + 1 - groupCount) * Numerics.DIGITS_PER_GROUP)
        .setScale(scale, RoundingMode.DOWN);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    var number = (BigDecimal) value;
    String digits = formatWholeGroups(number);
    writer.writeShort(digits.length() / Numerics.DIGITS_PER_GROUP);
    writer.writeShort(Numerics.getWeight(number));
    writer.writeShort(number.signum() < 0 ? NEGATIVE_SIGN : POSITIVE_SIGN);
    writer.writeShort(number.scale());
    for (int start = 0; start < digits.length(); start += Numerics.DIGITS_PER_GROUP) {
      writer.writeShort(Integer.parseInt(digits, start, start + Numerics.DIGITS_PER_GROUP, 10));
    }
  }

  /** Returns the digits from the first to the last non-zero group. */
  private static String formatWholeGroups(BigDecimal number) {
    if (number.signum() == 0) {
      return "";
    }
    BigDecimal stripped = Numerics.stripTrailingZeros(number.abs());
    int groupScale =
        Math.ceilDiv(stripped.scale(), Numerics.DIGITS_PER_GROUP) * Numerics.DIGITS_PER_GROUP;
    String digits =
        stripped.setScale(groupScale, RoundingMode.UNNECESSARY).unscaledValue().toString();
    return "0".repeat(Math.floorMod(-digits.length(), Numerics.DIGITS_PER_GROUP)) + digits;
  }
}
