package io.kindb.sql.type;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.UnaryOperator;

/**
 * Conversions and arithmetic on dates (days since 2000-01-01) and timestamps (microseconds since
 * then). The extreme values of {@code int} and {@code long} stand for the infinities, which every
 * operation here preserves.
 */
public final class DateTimes {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  /** The Unix time of 2000-01-01. */
  public static final long EPOCH_UNIX_SECONDS = 946_684_800;

  private static final long EPOCH_UNIX_DAYS = 10_957;
  private static final long MIN_DATE = fromLocalDate(LocalDate.of(-4713, 11, 24));
  private static final long MAX_DATE = fromLocalDate(LocalDate.of(5_874_897, 12, 31));
  private static final long END_TIMESTAMP_DATE = fromLocalDate(LocalDate.of(294_277, 1, 1));

  /** The first timestamp above the range. */
  static final long END_TIMESTAMP = END_TIMESTAMP_DATE * MICROS_PER_DAY;

  private DateTimes() {}

  public static boolean isFiniteDate(long date) {
    return date != Integer.MIN_VALUE && date != Integer.MAX_VALUE;
  }

  public static boolean isFiniteTimestamp(long timestamp) {
    return timestamp != Long.MIN_VALUE && timestamp != Long.MAX_VALUE;
  }

  /** Returns {@code date} if it is finite and in range. Throws 22008 otherwise. */
  public static long checkDate(long date) {
    if (date < MIN_DATE || date > MAX_DATE) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range");
    }
    return date;
  }

  /** Returns {@code timestamp} if it is finite and in range. Throws 22008 otherwise. */
  public static long checkTimestamp(long timestamp) {
    if (timestamp < MIN_DATE * MICROS_PER_DAY || timestamp >= END_TIMESTAMP) {
      throw createTimestampRangeError();
    }
    return timestamp;
  }

  public static long fromUnixMicros(long unixMicros) {
    return unixMicros - EPOCH_UNIX_SECONDS * MICROS_PER_SECOND;
  }

  public static long fromLocalDate(LocalDate date) {
    return date.toEpochDay() - EPOCH_UNIX_DAYS;
  }

  public static LocalDate toLocalDate(long date) {
    return LocalDate.ofEpochDay(date + EPOCH_UNIX_DAYS);
  }

  public static long fromLocalDateTime(LocalDateTime dateTime) {
    return convertDateToTimestamp(checkDate(fromLocalDate(dateTime.toLocalDate())))
        + dateTime.toLocalTime().toNanoOfDay() / 1000;
  }

  public static LocalDateTime toLocalDateTime(long timestamp) {
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(timestamp, MICROS_PER_SECOND) + EPOCH_UNIX_SECONDS,
        (int) Math.floorMod(timestamp, MICROS_PER_SECOND) * 1000,
        ZoneOffset.UTC);
  }

  public static long convertDateToTimestamp(long date) {
    if (!isFiniteDate(date)) {
      return date < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    if (date >= END_TIMESTAMP_DATE) {
      throw createTimestampRangeError();
    }
    return date * MICROS_PER_DAY;
  }

  public static long convertTimestampToDate(long timestamp) {
    if (!isFiniteTimestamp(timestamp)) {
      return timestamp < 0 ? Integer.MIN_VALUE : Integer.MAX_VALUE;
    }
    return Math.floorDiv(timestamp, MICROS_PER_DAY);
  }

  /** Returns the offset from UTC that {@code zone} has at the finite {@code instant}. */
  public static int getOffsetSeconds(long instant, ZoneId zone) {
    long unixSeconds = Math.floorDiv(instant, MICROS_PER_SECOND) + EPOCH_UNIX_SECONDS;
    return zone.getRules().getOffset(Instant.ofEpochSecond(unixSeconds)).getTotalSeconds();
  }

  /** Converts a {@code timestamptz} to the local {@code timestamp} in {@code zone}. */
  public static long convertToLocal(long instant, ZoneId zone) {
    return isFiniteTimestamp(instant)
        ? instant + getOffsetSeconds(instant, zone) * MICROS_PER_SECOND
        : instant;
  }

  /**
   * Converts a local {@code timestamp} to a {@code timestamptz}. As in PostgreSQL, a repeated local
   * time takes the offset after the transition and a skipped one the offset before it.
   */
  public static long convertToInstant(long local, ZoneId zone) {
    if (!isFiniteTimestamp(local)) {
      return local;
    }
    var zoned = toLocalDateTime(local).atZone(zone).withLaterOffsetAtOverlap();
    return checkTimestamp(
        (zoned.toEpochSecond() - EPOCH_UNIX_SECONDS) * MICROS_PER_SECOND
            + Math.floorMod(local, MICROS_PER_SECOND));
  }

  /** Adds the months and then the days in the local time of {@code zone}, then the rest. */
  public static long addInterval(long timestamp, Interval interval, ZoneId zone) {
    if (!isFiniteTimestamp(timestamp)) {
      return timestamp;
    }
    try {
      long result = timestamp;
      if (interval.months() != 0) {
        result = adjustLocalTime(result, zone, local -> local.plusMonths(interval.months()));
      }
      if (interval.days() != 0) {
        result = adjustLocalTime(result, zone, local -> local.plusDays(interval.days()));
      }
      return checkTimestamp(Math.addExact(result, interval.micros()));
    } catch (ArithmeticException | DateTimeException _) {
      throw createTimestampRangeError();
    }
  }

  /** Applies {@code adjustment} to the local time of the finite {@code instant} in {@code zone}. */
  public static long adjustLocalTime(
      long instant, ZoneId zone, UnaryOperator<LocalDateTime> adjustment) {
    LocalDateTime local = toLocalDateTime(convertToLocal(instant, zone));
    return convertToInstant(fromLocalDateTime(adjustment.apply(local)), zone);
  }

  public static SqlException createTimestampRangeError() {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
  }
}
