package io.kindb.sql.expression;

import io.kindb.sql.expression.Casts.Cast;
import io.kindb.sql.type.Floats;
import io.kindb.sql.type.Integers;
import io.kindb.sql.type.Numerics;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.sql.type.TypeErrors;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The casts among numbers, OIDs and booleans. */
final class NumericCasts {
  /** Each type converts implicitly to those after it. */
  private static final List<SqlType> WIDENING_ORDER =
      List.of(
          SqlType.SMALLINT,
          SqlType.INTEGER,
          SqlType.BIGINT,
          SqlType.NUMERIC,
          SqlType.REAL,
          SqlType.DOUBLE);

  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private NumericCasts() {}

  static @Nullable Cast findCast(SqlType source, SqlType target) {
    int sourceRank = WIDENING_ORDER.indexOf(source);
    int targetRank = WIDENING_ORDER.indexOf(target);
    if (sourceRank >= 0 && targetRank >= 0) {
      return new Cast(
          sourceRank < targetRank ? CastContext.IMPLICIT : CastContext.ASSIGNMENT,
          createConversion(source, target));
    }
    if (target == SqlType.OID && (source.isInteger() || source.isObjectReference())) {
      return new Cast(
          CastContext.IMPLICIT,
          (value, _) -> {
            // Only the types of 32 bits or fewer wrap around.
            if (source == SqlType.BIGINT && (Long) value < 0) {
              throw TypeErrors.createOutOfRange(target);
            }
            return Integers.checkRange(target, getOid(value));
          });
    }
    if ((source == SqlType.OID || source.isObjectReference())
        && (target == SqlType.INTEGER || target == SqlType.BIGINT)) {
      return new Cast(
          CastContext.ASSIGNMENT,
          (value, _) -> target == SqlType.INTEGER ? (long) (int) getOid(value) : getOid(value));
    }
    if (source == SqlType.BOOLEAN && target == SqlType.INTEGER) {
      return new Cast(CastContext.EXPLICIT, (value, _) -> (Boolean) value ? 1L : 0L);
    }
    if (source == SqlType.INTEGER && target == SqlType.BOOLEAN) {
      return new Cast(CastContext.EXPLICIT, (value, _) -> (Long) value != 0);
    }
    return null;
  }

  private static Conversion createConversion(SqlType source, SqlType target) {
    if (target.isInteger()) {
      return source.isInteger() && source.getLength() < target.getLength()
          ? Casts.IDENTITY
          : (value, _) -> Integers.checkRange(target, roundToLong(value, target));
    }
    if (target == SqlType.NUMERIC) {
      return (value, _) ->
          value instanceof Double number
              ? convertToNumeric(number, source)
              : BigDecimal.valueOf((Long) value);
    }
    return (value, _) -> convertToFloat(value, target);
  }

  /** Rounds ties of a float to even and of a numeric away from zero. */
  private static long roundToLong(Object value, SqlType target) {
    if (value instanceof Long number) {
      return number;
    }
    if (value instanceof Double number && !Double.isFinite(number)) {
      throw TypeErrors.createOutOfRange(target);
    }
    BigDecimal rounded =
        value instanceof Double number
            ? new BigDecimal(Math.rint(number))
            : ((BigDecimal) value).setScale(0, RoundingMode.HALF_UP);
    if (rounded.toBigInteger().bitLength() >= Long.SIZE) {
      throw TypeErrors.createOutOfRange(target);
    }
    return rounded.longValue();
  }

  private static BigDecimal convertToNumeric(double number, SqlType source) {
    if (!Double.isFinite(number)) {
      throw Numerics.createNonFiniteError();
    }
    return Numerics.checkRange(
        new BigDecimal(number, source == SqlType.REAL ? REAL_DIGITS : DOUBLE_DIGITS)
            .stripTrailingZeros());
  }

  private static Object convertToFloat(Object value, SqlType target) {
    return switch (value) {
      case Long number ->
          target == SqlType.REAL ? (double) number.floatValue() : number.doubleValue();
      case Double number ->
          Floats.checkRange(target, number, Double.isInfinite(number), number == 0);
      default -> TypeCodec.of(target).parseText(value.toString(), ZoneOffset.UTC);
    };
  }

  private static long getOid(Object value) {
    return value instanceof ObjectReference reference ? reference.oid() : (Long) value;
  }
}
