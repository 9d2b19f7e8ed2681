package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.DATE;
import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.INTERVAL;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TIMESTAMP;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TimeZones;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.ToLongFunction;

/** The current time, and arithmetic on dates, timestamps and intervals. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static void register(FunctionRegistry registry) {
    registerCurrentTime(registry);
    registerDateArithmetic(registry);
    registerTimestampArithmetic(registry, TIMESTAMP);
    registerTimestampArithmetic(registry, TIMESTAMPTZ);
    registerIntervalArithmetic(registry);
    registry.addImmutable(
        Signature.of("timezone", TIMESTAMP, TEXT, TIMESTAMPTZ),
        arguments -> TimeZones.convertToLocal(arguments.getLong(1), arguments.getText(0)));
    registry.addImmutable(
        Signature.of("timezone", TIMESTAMPTZ, TEXT, TIMESTAMP),
        arguments -> TimeZones.convertToInstant(arguments.getLong(1), arguments.getText(0)));
    registry.addImmutable(
        Signature.of("to_timestamp", TIMESTAMPTZ, DOUBLE),
        arguments -> convertUnixSeconds(arguments.getDouble(0)));
    registry.addImmutable(
        Signature.of("make_date", DATE, INTEGER, INTEGER, INTEGER),
        arguments -> createDate(arguments.getInt(0), arguments.getInt(1), arguments.getInt(2)));
  }

  /** Returns the zone in which a timestamp argument has its calendar fields. */
  static ZoneId getZone(Arguments arguments, int index) {
    return arguments.getType(index) == TIMESTAMPTZ ? arguments.getTimeZone() : ZoneOffset.UTC;
  }

  private static void registerCurrentTime(FunctionRegistry registry) {
    ToLongFunction<Arguments> getNow =
        arguments -> DateTimes.fromUnixMicros(arguments.getContext().getTransactionStartMicros());
    ToLongFunction<Arguments> getLocalNow =
        arguments ->
            DateTimes.convertToLocal(getNow.applyAsLong(arguments), arguments.getTimeZone());
    for (String name : List.of("now", "current_timestamp", "transaction_timestamp")) {
      registry.addStable(Signature.of(name, TIMESTAMPTZ), getNow::applyAsLong);
    }
    registry.addStable(
        Signature.of("current_timestamp", TIMESTAMPTZ, INTEGER),
        arguments ->
            new ModifiedType(TIMESTAMPTZ, Math.min(arguments.getInt(0), 6))
                .applyModifier(getNow.applyAsLong(arguments), false));
    registry.addStable(Signature.of("localtimestamp", TIMESTAMP), getLocalNow::applyAsLong);
    registry.addStable(
        Signature.of("localtime", SqlType.TIME),
        arguments -> TimeFunctions.wrapTime(getLocalNow.applyAsLong(arguments)));
    registry.addStable(
        Signature.of("current_date", DATE),
        arguments -> DateTimes.convertTimestampToDate(getLocalNow.applyAsLong(arguments)));
    registry.addStable(
        Signature.of("statement_timestamp", TIMESTAMPTZ),
        arguments -> DateTimes.fromUnixMicros(arguments.getContext().getStatementStartMicros()));
    registry.addVolatile(
        Signature.of("clock_timestamp", TIMESTAMPTZ),
        arguments -> DateTimes.fromUnixMicros(arguments.getContext().getWallClockMicros()));
  }

  private static void registerDateArithmetic(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("+", DATE, DATE, INTEGER),
        arguments -> addDays(arguments.getLong(0), arguments.getLong(1)));
    registry.addImmutable(
        Signature.of("+", DATE, INTEGER, DATE),
        arguments -> addDays(arguments.getLong(1), arguments.getLong(0)));
    registry.addImmutable(
        Signature.of("-", DATE, DATE, INTEGER),
        arguments -> addDays(arguments.getLong(0), -arguments.getLong(1)));
    registry.addImmutable(
        Signature.of("-", INTEGER, DATE, DATE),
        arguments -> {
          checkFinite(
              DateTimes.isFiniteDate(arguments.getLong(0))
                  && DateTimes.isFiniteDate(arguments.getLong(1)));
          return arguments.getLong(0) - arguments.getLong(1);
        });
    registry.addImmutable(
        Signature.of("+", TIMESTAMP, DATE, INTERVAL),
        arguments -> addInterval(arguments, 0, arguments.getInterval(1)));
    registry.addImmutable(
        Signature.of("+", TIMESTAMP, INTERVAL, DATE),
        arguments -> addInterval(arguments, 1, arguments.getInterval(0)));
    registry.addImmutable(
        Signature.of("-", TIMESTAMP, DATE, INTERVAL),
        arguments -> addInterval(arguments, 0, arguments.getInterval(1).negate()));
  }

  private static void registerTimestampArithmetic(FunctionRegistry registry, SqlType type) {
    registry.addTemporal(
        Signature.of("+", type, type, INTERVAL),
        arguments -> addInterval(arguments, 0, arguments.getInterval(1)));
    registry.addTemporal(
        Signature.of("+", type, INTERVAL, type),
        arguments -> addInterval(arguments, 1, arguments.getInterval(0)));
    registry.addTemporal(
        Signature.of("-", type, type, INTERVAL),
        arguments -> addInterval(arguments, 0, arguments.getInterval(1).negate()));
    registry.addImmutable(
        Signature.of("-", INTERVAL, type, type),
        arguments -> {
          checkFinite(
              DateTimes.isFiniteTimestamp(arguments.getLong(0))
                  && DateTimes.isFiniteTimestamp(arguments.getLong(1)));
          long micros =
              new Interval(0, 0, arguments.getLong(0))
                  .add(new Interval(0, 0, -arguments.getLong(1)))
                  .micros();
          return new Interval(
              0, (int) (micros / DateTimes.MICROS_PER_DAY), micros % DateTimes.MICROS_PER_DAY);
        });
  }

  private static void registerIntervalArithmetic(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("-", INTERVAL, INTERVAL), arguments -> arguments.getInterval(0).negate());
    registry.addImmutable(
        Signature.of("+", INTERVAL, INTERVAL, INTERVAL),
        arguments -> arguments.getInterval(0).add(arguments.getInterval(1)));
    registry.addImmutable(
        Signature.of("-", INTERVAL, INTERVAL, INTERVAL),
        arguments -> arguments.getInterval(0).add(arguments.getInterval(1).negate()));
    registry.addImmutable(
        Signature.of("*", INTERVAL, INTERVAL, DOUBLE),
        arguments -> arguments.getInterval(0).multiply(arguments.getDouble(1)));
    registry.addImmutable(
        Signature.of("*", INTERVAL, DOUBLE, INTERVAL),
        arguments -> arguments.getInterval(1).multiply(arguments.getDouble(0)));
    registry.addImmutable(
        Signature.of("/", INTERVAL, INTERVAL, DOUBLE),
        arguments -> arguments.getInterval(0).divide(arguments.getDouble(1)));
  }

  private static long addDays(long date, long dayCount) {
    return DateTimes.isFiniteDate(date) ? DateTimes.checkDate(date + dayCount) : date;
  }

  private static long addInterval(Arguments arguments, int index, Interval interval) {
    long value = arguments.getLong(index);
    return DateTimes.addInterval(
        arguments.getType(index) == DATE ? DateTimes.convertDateToTimestamp(value) : value,
        interval,
        getZone(arguments, index));
  }

  private static void checkFinite(boolean areFinite) {
    if (!areFinite) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates or timestamps");
    }
  }

  private static long convertUnixSeconds(double seconds) {
    if (Double.isNaN(seconds)) {
      throw DateTimes.createTimestampRangeError();
    }
    long timestamp = (long) Math.rint((seconds - (double) DateTimes.EPOCH_UNIX_SECONDS) * 1e6);
    return Double.isInfinite(seconds) ? timestamp : DateTimes.checkTimestamp(timestamp);
  }

  /** A negative {@code year} is before the common era. */
  private static long createDate(int year, int month, int day) {
    var error =
        new SqlException(
            SqlState.DATETIME_FIELD_OVERFLOW,
            "date field value out of range: " + year + "-" + month + "-" + day);
    if (year == 0) {
      throw error;
    }
    try {
      return DateTimes.checkDate(
          DateTimes.fromLocalDate(LocalDate.of(year < 0 ? year + 1 : year, month, day)));
    } catch (DateTimeException _) {
      throw error;
    }
  }
}
