package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.DATE;
import static io.kindb.sql.type.SqlType.INTERVAL;
import static io.kindb.sql.type.SqlType.TIME;
import static io.kindb.sql.type.SqlType.TIMESTAMP;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.Interval;
import io.kindb.sql.expression.Casts.Cast;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.SqlType;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The arithmetic and casts of {@code time}, which wrap around at midnight. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("+", TIME, TIME, INTERVAL),
        arguments -> wrapTime(arguments.getLong(0) + wrapTime(arguments.getInterval(1).micros())));
    registry.addImmutable(
        Signature.of("+", TIME, INTERVAL, TIME),
        arguments -> wrapTime(arguments.getLong(1) + wrapTime(arguments.getInterval(0).micros())));
    registry.addImmutable(
        Signature.of("-", TIME, TIME, INTERVAL),
        arguments -> wrapTime(arguments.getLong(0) - wrapTime(arguments.getInterval(1).micros())));
    registry.addImmutable(
        Signature.of("-", INTERVAL, TIME, TIME),
        arguments -> new Interval(0, 0, arguments.getLong(0) - arguments.getLong(1)));
    registry.addImmutable(
        Signature.of("+", TIMESTAMP, DATE, TIME),
        arguments -> createTimestamp(arguments.getLong(0), arguments.getLong(1)));
    registry.addImmutable(
        Signature.of("+", TIMESTAMP, TIME, DATE),
        arguments -> createTimestamp(arguments.getLong(1), arguments.getLong(0)));
  }

  /** One of the types is {@code time}, and the other is no string. */
  static @Nullable Cast findCast(SqlType source, SqlType target) {
    if (target == INTERVAL) {
      return new Cast(CastContext.IMPLICIT, (value, _) -> new Interval(0, 0, (Long) value));
    }
    if (source == INTERVAL) {
      return new Cast(CastContext.ASSIGNMENT, (value, _) -> wrapTime(((Interval) value).micros()));
    }
    if (source != TIMESTAMP && source != TIMESTAMPTZ) {
      return null;
    }
    return new Cast(
        CastContext.ASSIGNMENT,
        (value, context) ->
            DateTimes.isFiniteTimestamp((Long) value)
                ? wrapTime(
                    DateTimes.convertToLocal(
                        (Long) value, source == TIMESTAMP ? ZoneOffset.UTC : context.getTimeZone()))
                : null);
  }

  static long wrapTime(long micros) {
    return Math.floorMod(micros, DateTimes.MICROS_PER_DAY);
  }

  private static long createTimestamp(long date, long time) {
    return DateTimes.addInterval(
        DateTimes.convertDateToTimestamp(date), new Interval(0, 0, time), ZoneOffset.UTC);
  }
}
