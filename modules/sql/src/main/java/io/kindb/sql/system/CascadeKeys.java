package io.kindb.sql.system;

import io.kindb.cascade.RunningCascade;
import io.kindb.catalog.Column;
import io.kindb.catalog.Table;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** Formats the keys that identify running cascades. */
public final class CascadeKeys {
  private CascadeKeys() {}

  /** Formats the deleted row's key as its values in parentheses. */
  public static String formatKey(RunningCascade cascade, ZoneId timeZone) {
    return formatKey(cascade.table(), cascade.keyValues(), timeZone);
  }

  static String formatKey(Table table, List<Object> keyValues, ZoneId timeZone) {
    List<String> values = new ArrayList<>();
    for (int index = 0; index < keyValues.size(); index++) {
      Column column = table.columns().get(table.primaryKeyColumnIds().get(index));
      values.add(
          TypeCodec.of(SqlType.of(column.type())).formatText(keyValues.get(index), timeZone));
    }
    return "(" + String.join(", ", values) + ")";
  }
}
