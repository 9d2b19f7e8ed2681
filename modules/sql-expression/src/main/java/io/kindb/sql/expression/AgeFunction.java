package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.INTERVAL;
import static io.kindb.sql.type.SqlType.TIMESTAMP;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.SqlType;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** {@code age}: the difference of two local times, field by field. */
final class AgeFunction {
  private AgeFunction() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.addTemporal(
          Signature.of("age", INTERVAL, type, type),
          arguments -> computeAge(getLocalTime(arguments, 0), getLocalTime(arguments, 1)));
      registry.addStable(
          Signature.of("age", INTERVAL, type),
          arguments -> {
            long now = DateTimes.fromUnixMicros(arguments.getContext().getTransactionStartMicros());
            LocalDateTime local =
                DateTimes.toLocalDateTime(DateTimes.convertToLocal(now, arguments.getTimeZone()));
            return computeAge(local.truncatedTo(ChronoUnit.DAYS), getLocalTime(arguments, 0));
          });
    }
  }

  private static LocalDateTime getLocalTime(Arguments arguments, int index) {
    long value = arguments.getLong(index);
    if (!DateTimes.isFiniteTimestamp(value)) {
      throw SqlException.createUnsupported("the age of an infinite timestamp");
    }
    return DateTimes.toLocalDateTime(
        arguments.getType(index) == TIMESTAMP
            ? value
            : DateTimes.convertToLocal(value, arguments.getTimeZone()));
  }

  /** Unlike {@link java.time.Period}, it borrows the days of the earlier time's month. */
  private static Interval computeAge(LocalDateTime end, LocalDateTime start) {
    if (end.isBefore(start)) {
      Interval reversed = computeAge(/* end= */ start, /* start= */ end);
      return new Interval(-reversed.months(), -reversed.days(), -reversed.micros());
    }
    long micros = ChronoUnit.MICROS.between(start.toLocalTime(), end.toLocalTime());
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        12 * (end.getYear() - start.getYear()) + end.getMonthValue() - start.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + start.toLocalDate().lengthOfMonth() : days,
        Math.floorMod(micros, DateTimes.MICROS_PER_DAY));
  }
}
