package io.kindb.sql.type;

import io.kindb.sql.text.ClientEncoding;
import java.time.ZoneId;

/** The settings that decide the text of a value which a session sees. */
public record OutputStyle(ZoneId zone, IntervalStyle intervalStyle, ClientEncoding encoding) {
  public OutputStyle(ZoneId zone, IntervalStyle intervalStyle) {
    this(zone, intervalStyle, ClientEncoding.UTF8);
  }

  public TypeCodec getCodec(SqlType type) {
    TypeCodec codec = TypeCodec.of(type);
    return intervalStyle == IntervalStyle.POSTGRES ? codec : codec.withIntervalStyle(intervalStyle);
  }

  public String formatValue(SqlType type, Object value) {
    return getCodec(type).formatText(value, zone);
  }
}
