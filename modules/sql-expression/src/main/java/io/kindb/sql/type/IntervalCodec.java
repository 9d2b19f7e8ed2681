package io.kindb.sql.type;

import io.kindb.catalog.Interval;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.math.BigDecimal;
import java.time.ZoneId;

/** The formats of {@code interval}. */
record IntervalCodec(IntervalStyle style) implements TypeCodec {
  @Override
  public Object parseText(String text, ZoneId zone) {
    return new IntervalParser(text).parseInterval();
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return switch (style) {
      case POSTGRES -> formatPostgres((Interval) value);
      case ISO_8601 -> formatIso((Interval) value);
    };
  }

  @Override
  public TypeCodec withIntervalStyle(IntervalStyle newStyle) {
    return new IntervalCodec(newStyle);
  }

  private static String formatIso(Interval interval) {
    long micros = interval.micros();
    String date =
        formatIsoField(BigDecimal.valueOf(interval.months() / 12), 'Y')
            + formatIsoField(BigDecimal.valueOf(interval.months() % 12), 'M')
            + formatIsoField(BigDecimal.valueOf(interval.days()), 'D');
    if (micros == 0) {
      return date.isEmpty() ? "PT0S" : "P" + date;
    }
    return "P"
        + date
        + "T"
        + formatIsoField(BigDecimal.valueOf(micros / DateTimes.MICROS_PER_HOUR), 'H')
        + formatIsoField(BigDecimal.valueOf(micros / DateTimes.MICROS_PER_MINUTE % 60), 'M')
        + formatIsoField(BigDecimal.valueOf(micros % DateTimes.MICROS_PER_MINUTE, 6), 'S');
  }

  private static String formatIsoField(BigDecimal amount, char designator) {
    return amount.signum() == 0 ? "" : amount.stripTrailingZeros().toPlainString() + designator;
  }

  private static String formatPostgres(Interval interval) {
    var output = new StringBuilder();
    int previous = appendField(output, interval.months() / 12, "year", 0);
    previous = appendField(output, interval.months() % 12, "mon", previous);
    previous = appendField(output, interval.days(), "day", previous);
    if (interval.micros() != 0 || output.isEmpty()) {
      appendSeparator(output, interval.micros(), previous);
      DateTimeCodec.appendTime(output.append(interval.micros() < 0 ? "-" : ""), interval.micros());
    }
    return output.toString();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    long micros = reader.readLong();
    int days = reader.readInt();
    return new Interval(reader.readInt(), days, micros);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    var interval = (Interval) value;
    writer.writeLong(interval.micros());
    writer.writeInt(interval.days());
    writer.writeInt(interval.months());
  }

  /** Appends a field unless it is zero, and returns the last amount that was appended. */
  private static int appendField(
      StringBuilder output, int amount, String unit, int previousAmount) {
    if (amount == 0) {
      return previousAmount;
    }
    appendSeparator(output, amount, previousAmount);
    output.append(amount).append(' ').append(unit).append(amount == 1 ? "" : "s");
    return amount;
  }

  /** A positive amount has an explicit sign after a negative one. */
  private static void appendSeparator(StringBuilder output, long amount, int previousAmount) {
    output.append(output.isEmpty() ? "" : " ").append(previousAmount < 0 && amount > 0 ? "+" : "");
  }
}
