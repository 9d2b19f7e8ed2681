package io.kindb.sql.type;

import java.time.ZoneId;

/** The settings that decide the text of a value which a session sees. */
public record OutputStyle(ZoneId zone, IntervalStyle intervalStyle, boolean hasOlderSemantics) {
  public OutputStyle(ZoneId zone, IntervalStyle intervalStyle) {
    this(zone, intervalStyle, false);
  }

  /** As {@link TypeCodec#withOlderSemantics}. */
  public OutputStyle withOlderSemantics(boolean isOlder) {
    return isOlder ? new OutputStyle(zone, intervalStyle, true) : this;
  }

  public TypeCodec getCodec(SqlType type) {
    TypeCodec codec = TypeCodec.of(type).withOlderSemantics(hasOlderSemantics);
    return intervalStyle == IntervalStyle.POSTGRES ? codec : codec.withIntervalStyle(intervalStyle);
  }

  public String formatValue(SqlType type, Object value) {
    return getCodec(type).formatText(value, zone);
  }
}
