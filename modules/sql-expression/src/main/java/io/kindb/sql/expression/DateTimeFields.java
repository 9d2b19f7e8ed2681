package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.DATE;
import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.INTERVAL;
import static io.kindb.sql.type.SqlType.NUMERIC;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TIMESTAMP;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TimeField;
import io.kindb.sql.type.TimeZones;
import io.kindb.sql.type.TypeErrors;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;

/** {@code extract}, {@code date_part} and {@code date_trunc}. */
final class DateTimeFields {
  private static final long SECONDS_PER_DAY = 86_400;
  private static final long SECONDS_PER_JULIAN_YEAR = 31_557_600;

  private DateTimeFields() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(DATE, SqlType.TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      registry.addTemporal(
          Signature.of("extract", NUMERIC, TEXT, type),
          arguments -> extractField(arguments, type == DATE));
      registry.addTemporal(
          Signature.of("date_part", DOUBLE, TEXT, type),
          arguments -> extractField(arguments, false).doubleValue());
    }
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.addTemporal(
          Signature.of("date_trunc", type, TEXT, type),
          arguments ->
              truncateTimestamp(
                  getField(arguments),
                  arguments.getLong(1),
                  DateTimeFunctions.getZone(arguments, 1)));
    }
    registry.addImmutable(
        Signature.of("date_trunc", TIMESTAMPTZ, TEXT, TIMESTAMPTZ, TEXT),
        arguments ->
            truncateTimestamp(
                getField(arguments),
                arguments.getLong(1),
                TimeZones.getZone(arguments.getText(2))));
  }

  private static TimeField getField(Arguments arguments) {
    TimeField field = TimeField.findByName(arguments.getText(0));
    if (field == null && arguments.getText(0).matches("(?i)julian|timezone_[hm].*")) {
      throw SqlException.createUnsupported("the unit " + arguments.getText(0));
    }
    if (field == null) {
      throw TypeErrors.createInvalidParameter(
          "unit \""
              + arguments.getText(0)
              + "\" not recognized for type "
              + arguments.getType(1).getSqlName());
    }
    return field;
  }

  private static BigDecimal extractField(Arguments arguments, boolean hasOnlyDateFields) {
    TimeField field = getField(arguments);
    SqlType type = arguments.getType(1);
    if (type == INTERVAL) {
      return extractFromInterval(field, arguments.getInterval(1));
    }
    if (type == SqlType.TIME) {
      return field == TimeField.EPOCH
          ? BigDecimal.valueOf(arguments.getLong(1), 6)
          : extractFromTime(field, arguments.getLong(1));
    }
    boolean isTimeField = field.compareTo(TimeField.HOUR) <= 0;
    if ((hasOnlyDateFields && isTimeField)
        || (field == TimeField.TIMEZONE && type != TIMESTAMPTZ)) {
      throw createUnitError(field);
    }
    long timestamp =
        type == DATE
            ? DateTimes.convertDateToTimestamp(arguments.getLong(1))
            : arguments.getLong(1);
    if (!DateTimes.isFiniteTimestamp(timestamp)) {
      throw SqlException.createUnsupported("extracting a field from an infinite value");
    }
    ZoneId zone = DateTimeFunctions.getZone(arguments, 1);
    long local = DateTimes.convertToLocal(timestamp, zone);
    if (field == TimeField.EPOCH) {
      BigDecimal seconds =
          type == DATE
              ? BigDecimal.valueOf(timestamp / DateTimes.MICROS_PER_SECOND)
              : BigDecimal.valueOf(timestamp, 6);
      return seconds.add(BigDecimal.valueOf(DateTimes.EPOCH_UNIX_SECONDS));
    }
    if (isTimeField) {
      return extractFromTime(field, Math.floorMod(local, DateTimes.MICROS_PER_DAY));
    }
    return BigDecimal.valueOf(
        field == TimeField.TIMEZONE
            ? DateTimes.getOffsetSeconds(timestamp, zone)
            : extractFromDate(field, DateTimes.toLocalDateTime(local).toLocalDate()));
  }

  private static BigDecimal extractFromTime(TimeField field, long micros) {
    long microsOfMinute = micros % DateTimes.MICROS_PER_MINUTE;
    return switch (field) {
      case MICROSECOND -> BigDecimal.valueOf(microsOfMinute);
      case MILLISECOND -> BigDecimal.valueOf(microsOfMinute, 3);
      case SECOND -> BigDecimal.valueOf(microsOfMinute, 6);
      case MINUTE -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_MINUTE % 60);
      case HOUR -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_HOUR);
      default -> throw createUnitError(field);
    };
  }

  private static int extractFromDate(TimeField field, LocalDate date) {
    return switch (field) {
      case DAY -> date.getDayOfMonth();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
      case YEAR -> skipZero(date.getYear());
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1000));
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      default -> throw createUnitError(field);
    };
  }

  /** There is no year, century or millennium 0. */
  private static int skipZero(int number) {
    return number > 0 ? number : number - 1;
  }

  private static BigDecimal extractFromInterval(TimeField field, Interval interval) {
    int years = interval.months() / 12;
    int months = interval.months() % 12;
    return switch (field) {
      case DAY -> BigDecimal.valueOf(interval.days());
      case MONTH -> BigDecimal.valueOf(months);
      case YEAR -> BigDecimal.valueOf(years);
      case EPOCH ->
          BigDecimal.valueOf(interval.micros(), 6)
              .add(
                  BigDecimal.valueOf(
                      years * SECONDS_PER_JULIAN_YEAR
                          + ((long) months * Interval.DAYS_PER_MONTH + interval.days())
                              * SECONDS_PER_DAY));
      default -> extractFromTime(field, interval.micros());
    };
  }

  private static long truncateTimestamp(TimeField field, long timestamp, ZoneId zone) {
    if (!DateTimes.isFiniteTimestamp(timestamp)) {
      return timestamp;
    }
    long local = DateTimes.convertToLocal(timestamp, zone);
    return switch (field) {
      case MICROSECOND -> timestamp;
      case MILLISECOND -> timestamp - Math.floorMod(local, 1000);
      case SECOND -> timestamp - Math.floorMod(local, DateTimes.MICROS_PER_SECOND);
      case MINUTE -> timestamp - Math.floorMod(local, DateTimes.MICROS_PER_MINUTE);
      case HOUR -> timestamp - Math.floorMod(local, DateTimes.MICROS_PER_HOUR);
      default ->
          DateTimes.adjustLocalTime(
              timestamp, zone, dateTime -> truncateDate(field, dateTime).atStartOfDay());
    };
  }

  private static LocalDate truncateDate(TimeField field, LocalDateTime dateTime) {
    LocalDate date = dateTime.toLocalDate();
    return switch (field) {
      case DAY -> date;
      case WEEK -> date.with(DayOfWeek.MONDAY);
      case MONTH -> date.withDayOfMonth(1);
      case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
      case YEAR -> date.withDayOfYear(1);
      case DECADE -> LocalDate.ofYearDay(Math.floorDiv(date.getYear(), 10) * 10, 1);
      case CENTURY -> LocalDate.ofYearDay(Math.ceilDiv(date.getYear(), 100) * 100 - 99, 1);
      case MILLENNIUM -> LocalDate.ofYearDay(Math.ceilDiv(date.getYear(), 1000) * 1000 - 999, 1);
      default -> throw createUnitError(field);
    };
  }

  private static SqlException createUnitError(TimeField field) {
    return SqlException.createUnsupported(
        "unit \"" + field.name().toLowerCase(Locale.ROOT) + "\" for this type");
  }
}
